# A router took gigabytes beyond its bound on memory

**Found by** the independent tests of clients and of the gateway.

**How it showed.** With a bound of 512 MiB, read-only users took a router to 3 GiB by pipelining one `GET`, to 2.3 GiB by reading most of a large reply, and up by 790 MiB through 9,000 TLS connections.

**Cause.** Each was memory that no one counted in time. A batch fetched a value once and copied it for every `GET`. A reply counted only for its unwritten bytes, though it is freed whole. And what TLS had encrypted but not sent counted for nothing.

**Fix.** Repeated values must fit in the connection's room, or the batch is divided. The other two are counted. In one run each, the router then took 960 MiB, took 656 MiB, and grew by 418 MiB.

**The second fix.** The process still took twice what it counted. Buffers of replies grow by doubling, and only their lengths counted: 8 MB of replies took 15 MB. They now end at 128 KiB or move to their own size, and what is unused counts.

| Form | Repeated `GET`s | Half-read replies |
|---|---|---|
| Before | 954 and 962 MiB | 674 to 712 |
| Counting capacity, and no more | 910 and 916 | 386 and 388 |
| Also moving them to their own size | 774 and 794 | 374, twice |
| Also ending them at 128 KiB, as kept | 784 and 790 | Not run |

**Wrong guess.** That a router lacks the nodes' thread which gives freed memory back. With it the first took 751 and 756 MiB, so it was left out. With huge pages off as well it took 657.

**Left.** The first is still 1.8 times its count, as `router-outgrows-its-count` shows. By reading, one turn's results all lie in small buffers before any is copied to its output, and the allocator does not reuse those pages for larger ones.

**Tests.** `gets_that_repeat_a_value_stay_within_their_room`, `a_reply_counts_until_all_of_it_is_written`, `replies_that_wait_take_little_more_than_their_length_and_all_of_that_counts` and `what_tls_keeps_counts_as_the_connections_memory`. The scripts are `repeated-gets-outgrow-router`, `half-read-replies-go-uncounted` and `tls-buffers-go-uncounted`.

**Cost.** While memory is short, such pipelines take more round trips.
