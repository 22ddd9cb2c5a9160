# Retiring a node erased the dropped writes that it kept

**Found by** the independent list of promises, as a contradiction in the manual, and confirmed by reading.

**How it showed.** A node that reports `writes-dropped` keeps those writes for operators to apply again. Once it was drained and retired it erased its disk, and them too, with no word.

**Cause.** `draft retire` asked nodes only about disputed rows.

**Fix.** Heartbeats say whether a node keeps such writes. `draft` and `submit` stop with the slip `kept`, which says how to save them.

**Test.** `writes_that_a_range_went_on_without_are_reported_and_kept_after_it_has_merged_and_split_again` checks the heartbeat, and the test of dropped writes in `verify/faults` the slip.

**Cost.** One more field in heartbeats. A node cannot tell whether its writes were saved, so it always takes `--allow kept`.
