# After an outage, a long pipeline hung on its own refusals

**Found by** the independent attempt to break the router's fixes. A client wrote a million `SET`s before it read, as redis-py does, and the nodes paused for 5 s.
The router stopped reading at 90%, and neither side went on. The release before answered all of them in 15 s.

**Cause.** It was new with [the bars](tryagain-leaves-a-gap.md). A bar ends only when its failure's reply has left, which it cannot while the client writes. So every later
write was refused, with 87 bytes where `OK` takes 5, and the replies reached the 64 MiB at which a session stops reading.

**Fix.** Once 8 MiB of replies wait unread, a refusal bars every tag, and the run of refusals that follows is kept as a count (`Output::push_refusal`). Counting alone
would not do: refusals of one tag alternate with other tags' replies, and make no run.

The first version began a run at every refusal. A later independent test sent 500,000 transactions, whose `OK` and `QUEUED` lie between the refusals, and each run then cost three times its
text. A run now begins only after three refusals in a row. Transactions still make none, so about 650,000 of them behind a failure fill the session: that is a known issue.

**Tests.** `failures::a_client_that_reads_only_after_a_long_pipeline_is_not_stopped_by_its_refusals`, and the script `outage-hangs-long-pipeline`.

**Cost.** Such a pipeline now has nearly all that follows a failure refused, where it used to lose only the commands that met the outage. That is the price of resending in order.
