# An unfinished count showed where other users' keys lie

**Found by** reading, in the search for relatives of [the leak through `SCAN`](scan-counts-spell-others-tags.md).

**How it showed.** `INFO keyspace` stops after 200,000 keys, others' included, and gave the number of the user's own among them. So a user with a `{*}` prefix could learn, with no noise, whether a key of its own lay before that point. `DBSIZE` said the same in its error.

**Fix.** Such a user gets a number only from a count that has ended.

**Test.** `an_unfinished_count_among_others_keys_does_not_say_how_far_it_came`.

**What stays open in `SCAN`.** A call must end within 4 s, so enough keys between two of the user's own must put a cursor between them. A fixed bound gives an exact count, and a random one gives it by averaging. Counting only others' keys is worse, since each cursor then marks one. And the time of a call shows the work in any case. Only an index for each prefix, or refusing such users a scan across tags, would end it. `known_issue_a_scan_takes_as_many_calls_beside_thousands_of_others_tags` shows it.

**Cost.** Among over 200,000 keys, such a user gets no estimate from `INFO`, and `DBSIZE` says only "at least 0". That user must count with `SCAN`.
