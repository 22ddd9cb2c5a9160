# `dev` never said that a resumed standby was ready

**Found by** the test of a standby that the release of format 6 had written. Its processes all ran, but `dev` printed "does not serve yet" without end.

**Cause.** `dev` reads one key through each router, and a standby refuses every key. So does an unfinished restore of that key.

**Fix.** That refusal comes from the key's range, and so counts as an answer.

**Test.** `a_standby_goes_on_with_an_archive_that_two_releases_wrote_and_is_promoted`.
