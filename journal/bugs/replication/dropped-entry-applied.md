# An honest copy applied a write in another entry's place

**Found by** `forks` seed 130001241, the only one of about 600. It showed only as a repair that never ended: two honest voters had the same rows and the same log, and could not agree on an image. Their stamps differed by one. Printing each entry's stamp showed that one of them had applied a write at the index of a term's opening.

**Cause.** A follower decodes an entry once, to judge it, and keeps that for working it out. It numbers those entries back from the end of its log. But a copy whose wait over a liar's claim ends in that very call drops the entries that it has just taken. The numbers were then too low. The cut also had it work out all unapplied entries again, and it took the dropped write for one of them. Its hash was right, and its rows could be wrong. With the liar, such a copy is a majority.

**Wrong guesses.** A restart had come just before, so we first read the replay, splits and merges for a stamp that is counted twice.

**Fix.** A cut of the log discards the decoded entries, with all else that was worked out.

**Tests.** `a_write_that_is_dropped_as_it_comes_is_not_applied_in_the_place_of_an_earlier_entry`, and the planted bug `decoded-outlasts-a-cut`. The simulator now compares copies' stamps at every step. That catches the seed after 24 s, and would catch one in which a comparison had mended the copy.
