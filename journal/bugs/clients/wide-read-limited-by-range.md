# A read of several tags was limited by what their range held

**Found by** a tester who compared large reads with the last release.

**How it showed.** `EXISTS` of twenty tags with 1 MiB each got "the keys hold too much", and so did `STRLEN`s in an `EXEC`. That limit of 16 MiB is for each tag. No answer was wrong.

**Cause.** A router reads all keys of one range in one request, which the range holds to the limit of one command. So the answer depended on where the ranges' bounds lay.

**Fix.** After that refusal the router reads the tags one by one, as it does when a range has split.

**Test.** `the_limit_on_what_a_read_may_pass_holds_for_each_tag_and_not_for_their_range`.
