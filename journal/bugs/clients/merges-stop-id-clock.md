# A range that kept absorbing its neighbours never ticked

**Found by** the independent test of clients (`merges-stop-id-clock`).

**How it showed.** With `keep_once` of ten minutes and a merge every 3 s, an id was still kept after nineteen.

**Cause.** A merge dropped the time that each copy had counted since the last tick.

**Fix.** The copy goes on from where the slower half would have got with a tick just then. Neither half's ids age faster for that. With a snapshot open it still begins anew, since one may just have been renewed, but ticks are then seconds apart.

**Wrong guess.** The lesser of the two counts is safe too, but loses half a tick at each merge.

**Test.** `a_range_that_keeps_absorbing_its_neighbours_loses_no_time`.
