# Deep pipelines and large counts ran out of time in a healthy cluster

**Found by** the independent tests of clients and of the record of requests.

**How it showed.** 5,000 pairs of `ADJUST` and `GET` on one tag got 6,666 `TRYAGAIN`s from an idle cluster. In an outage, 15,000 `SET`s were answered after up to 14 s. And `DBSIZE` on 600,000 long keys gave no
answer, until the router closed the connection for holding 512 MiB.

**Cause.** A request's 3.75 s begin when it is read, and the router read 4,096 ahead, though each might need a round trip of its own. `DBSIZE`'s pages counted as large replies, which excuse a late read, and as
memory held, though each is dropped.

**Fix.** Reading pauses once a lane has 128 round trips queued, or 256 requests wait to start. It goes on after a second with no result, or an outage would cost 3.75 s for each such share. A count's pages are not
counted, and no listing's pages excuse its own lateness. The late `SET`s were all for one tag, and now [fail with the first](tryagain-leaves-a-gap.md).

**Tests.** The first three in `data/resp/tests/session/pacing.rs`.

**Cost.** A lane of alternating reads and writes idles for a moment every 128 round trips. With round trips of over 29 ms, such a pipeline still runs out of time.

A pipeline of over 4,096 commands for many tags was [still answered late](deep-pipeline-late-in-outage.md).
