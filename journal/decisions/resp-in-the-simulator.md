# RESP in the simulator

> **Checking.** `--mode resp` sends pipelines to the real sessions while the cluster fails. 540 seeds found no wrong answer.

**Problem.** Many bugs have lain in the session, which batches a connection's commands and stops those behind a failed write. Its own tests fake the cluster, and the simulator's clients went past it.

| Option | Verdict |
|---|---|
| Turn the existing clients' commands into RESP | Not built. Each has one command in flight, so nothing would be batched or stopped, and every seed would shift |
| Run the gateway on faked sockets | Not built. It would also cover reading, pacing and overload |
| **Three more clients, in a mode of their own** | Each alone writes its keys, so it knows the exact reply to every payment |

They send up to 20 new requests at once: `ONCE ATOMIC` and `MULTI` across tags, `GET`, `MGET` and `INCR`. Failed payments are sent again in order, and must then show their own place in each account. An `INCR` is never repeated, so the next one shows whether its error was true.

## Results

Seeds 0 to 539 ran on `22c00c73` with this mode added, at about 2.3 s each. Seed 470 failed because a move to resize a range had not ended in time. That had [nothing to do with RESP](../measurements/the-last-seeds.md).
The first twelve had 18,023 answers, 130 refusals, 13 `UNKNOWN`s and 59 lost connections.

No planted bug has been run against this mode, so its checks have not been seen to fail. It leaves out `WATCH`, listings, users' rights and overload.
