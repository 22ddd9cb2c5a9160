# One duplicate failed most of an add-only user's pipeline

**Found by** the second independent test of the clients.

**How it showed.** Of 30,000 new records of one tag, the 100th existed. It got `NOPERM`, and 27,500 others got `TRYAGAIN` from an idle cluster.

**Cause.** The refused batch was halved until the duplicate was alone, and that size of one was handed down the lane for good. Each later write took a round trip, and 4,096 had been read. A full disk did the same to the deletes behind a refused write.

**Fix.** The size doubles again with each batch that succeeds. That alone would not save a load that is sent again whole, where every record needs its own trip. So each write of a write-once key counts as a round trip when the router decides how far to read ahead.

**Tests.** `records_that_exist_already_fail_no_others_of_a_pipeline` and `a_lane_goes_back_to_full_batches_after_one_was_divided`.

**Cost.** One connection's write-once keys of one tag travel 128 to a round trip, and not 1,024.
