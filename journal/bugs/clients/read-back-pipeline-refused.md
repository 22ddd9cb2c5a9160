# A pipeline that read each key before and after writing it was refused

**Found by** the independent test of the router's fixes.

**How it showed.** In an idle cluster, `GET k`, `SET k`, `GET k` for 1,360 keys of one tag ended in hundreds of `TRYAGAIN` and an `UNKNOWN`, once a round trip took 1.4 ms.

**Cause.** A connection is [paced](deep-pipeline-refused.md) by the round trips that its lane has queued, which were counted from each pair of neighbours. None of these three pairs counted, though each key takes two:
a `SET` never joins a batch of reads, and the `GET` after it leaves with the writes, where the next key's `GET` cannot.

**Fix.** Each entry notes whether it is a read that leaves with writes, so the count follows the kind of the batch and not that of its last command.

**Test.** `a_pipeline_that_reads_each_key_before_and_after_writing_it_is_slowed_too`.

**Cost.** None. An entry is no larger.
