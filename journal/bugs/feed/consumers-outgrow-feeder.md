# Consumers grew a feeder by gigabytes, or never passed a long beat

**Found by** the independent tests of connections and of outside tools. Each script shows one.

| Script | Cause | Fix |
|---|---|---|
| `catching-up-consumers-outgrow-feeder` | A reply counted only once it was built | It takes its room before the search. The feeder grew by 267 MiB, where it had by 3,200 |
| `many-streams-outgrow-feeder` | Each stream could pass its part by one entry | A reply ends once it is full, and the streams that are furthest behind go first |
| `slow-consumers-fail-others-xrange` | With little room left, a sound `XRANGE` was refused | It waits for room, of which `XREAD` takes only half |
| `long-beat-strands-consumers` | A search outlasted the client's timeout, and each began at the beat's start | It returns what it has after a second. If that is nothing, a repeat goes on from where it got |

An empty reply in mid-beat would have been simpler, but tells a consumer that it has caught up.

**Left.** Each connection may still hold a small reply with one entry, however large that is.
