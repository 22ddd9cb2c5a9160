# A router took gigabytes beyond its bound on memory

**Found by** the independent tests of clients and of the gateway.

**How it showed.** With a bound of 512 MiB, read-only users took a router to 3 GiB by pipelining one `GET`, to 2.3 GiB by reading most of a large reply, and up by 790 MiB through 9,000 TLS connections.

**Cause.** Each was memory that no one counted in time. A batch fetched a value once and copied it for every `GET`. A reply counted only for its unwritten bytes, though it is freed whole. And what TLS had encrypted but not sent counted for nothing.

**Fix.** Repeated values must fit in the connection's room, or the batch is divided. The other two are counted. In one run each, the router then took 960 MiB, took 656 MiB, and grew by 418 MiB.

**Left.** The process can take about twice what it counts. We suspect buffers' spare capacity and the allocator, but have not traced it.

**Tests.** `gets_that_repeat_a_value_stay_within_their_room`, `a_reply_counts_until_all_of_it_is_written` and `what_tls_keeps_counts_as_the_connections_memory`. The scripts are `repeated-gets-outgrow-router`, `half-read-replies-go-uncounted` and `tls-buffers-go-uncounted`.

**Cost.** While memory is short, such pipelines take more round trips.
