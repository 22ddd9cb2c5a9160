# A stop cuts a pipeline whose first piece is short

**Found by** the independent test of the clients. It is open.

**How it shows.** A delay of 0.8 s after the first 46 bytes made redis-py debit twice, in four runs of four.

**Cause,** by reading. Having seen under 1 KiB is taken to show that the pipeline is short. redis-py sends all that precedes a long command by itself.

**Not tried.** Give every pipeline the longer patience.

**Test.** The script `sigterm-cuts-pipeline-with-short-head`, which is expected to fail.
