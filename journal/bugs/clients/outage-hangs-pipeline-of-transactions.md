# A long pipeline of transactions hung after a short outage

**Found by** the last independent test of the router's fixes.

**How it showed.** A client wrote 900,000 small transactions before it read a reply. The nodes paused for 5 s. The router stopped reading, and both sides waited for good.

**Cause.** No bar ends while its client does not read, so all later writes were refused. A refusal is 87 bytes where `+OK` is 5, and the replies passed the session's 64 MiB.
An earlier fix kept a run of refusals as a count, but `+OK` and `+QUEUED` lay between these. It also knew only one error, so a short overload did the same to plain `SET`s, as the next independent test of clients found (`overload-hangs-long-pipeline`).

**Fix.** Once a mebibyte of replies waits unread, each further piece of output that holds an error is kept compressed with LZ4 until its turn. That covers any error in any mixture.
The count of refusals is gone, and so is the rule that made its runs, by which 8 MiB of unread replies barred every tag.

**What failed.** Two rounds of special cases for runs, each of which only moved the limit.

**Tests.** `a_client_that_reads_only_after_a_long_pipeline_is_not_stopped_by_its_refusals`, now with transactions too, `refusals_behind_an_unanswered_request_do_not_stop_reading_until_they_fill_memory`, and the tests in `session/output.rs`.

**Cost.** Those replies are compressed and expanded once. A pipeline whose *sound* replies pass 64 MiB must still be read while it is written.
