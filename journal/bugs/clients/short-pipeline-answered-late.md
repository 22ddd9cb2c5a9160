# A short pipeline of slow listings was answered late, and a deep one of logged transactions refused

**Found by** the independent test of the router's fixes, the first by reading.

**How it showed.** Three slow `DBSIZE`s and a `SET` could take far over 4 s. And with `--log-writes` and syncs of 80 ms, a pipeline of 100 `WATCH` transactions got `NOLOG` and then `TRYAGAIN`.

**Cause.** [The fix for pipelines of purges](pipeline-of-purges-refused.md) excused waiting by the kind of request. But the promise goes by depth: a deep pipeline is slowed, and a short one is answered within 4 s.
And the log was blamed if some write had waited for it at each tick for a second, even if never the same one.

**Fix.** Waiting is excused in any pipeline that has filled what the router reads ahead, and in no other. The log is blamed only if none of the connection's lines has moved for a second.

**Tests.** `a_short_pipeline_of_them_is_answered_in_time_even_after_a_deep_one` and `transactions_that_each_need_a_sync_are_slowed_in_a_deep_pipeline_and_never_blame_the_log`.

**Cost.** In a pipeline of under 256 commands that needs over 4 s, the last ones get `TRYAGAIN` again, in an idle cluster too. It cannot be both served and in time.
