# A crowd behind a locked bank

> **Routers and commands.** Looking for ids in all tags made every waiter the first in some queue, and a bank's node then did nothing but look through them.

**How it showed.** On a quiet machine, 2,048 connections made 100 to 600 transfers a second through one bank, with errors, where `99e6cc69` made 17,000 to 23,000. Most cores were idle. No test had failed.

**Wrong guesses.** [Admission](admission.md) and [rounds](rounds.md) had just landed, and both wait on purpose. But it stayed with rounds off, and with the windows and the line for jams off. A trace of each router's attempts then showed hundreds of `Decide`s waiting behind 28 payments that locked the bank: each thread makes seven before it knows that a key is hot. We next suspected the router's queue, where `Decide`s now go first. Its window was far from full.

What settled it was to run one program on two clusters. Under rules 6 it made 7,200 and 9,800 a second, and under rules 7 it made 540 and 620.

**The cause,** by reading. Only the oldest waiter for a row has the holder resolved, and it first looks through all who are ahead of it in its other rows. [From rules 7](ids-in-any-order.md) a payment also reads its id in the bank's tag. No one else names that row, so every waiter was the oldest for something, and each went through the bank's whole queue every 10 ms.

**The cure** has two parts.

- A waiter does not queue for an id that it only reads, unless that very lock has stopped it.
- It looks only at commands of one tag, which are at the front of a queue. A payment out of a bank keeps its id there, and could have met the same cost in earlier releases.

A scenario counts the requests to resolve the holder: 20 waiters sent 20, and now send one.

**The result,** against `99e6cc69` in three alternating runs of 5 s on a quiet machine. Six nodes and the router had six cores. The second build also has admission, rounds and the ids.

| Transfers, one to a connection | `99e6cc69`, thousands a second | Now | p99 before, ms | Now |
|---|---|---|---|---|
| One bank, 2,048 connections | 20.1; 23.2; 22.9 | 20.0; 22.4; 23.0 | 217; 170; 172 | 281; 261; 233 |
| The same, 8,000 a second from 1,024 | | | 9.0; 8.2; 8.0 | **18.2; 15.0; 9.8** |
| The same, 16,000 connections | No run ended in 30 s | 19.2; 16.9; 20.3, and 59,000 to 84,000 errors in each | | 1,188; 1,122; 1,180 |
| 32 banks, busy customers, 1,024 | 19.7; 20.0; 21.7 | **12.4; 10.5; 13.6** | 178; 163; 146 | 272; 322; 307 |
| Between banks, 1,024 | 10.4; 9.8; 8.8 | 9.6; 8.2; 10.3 | 166; 182; 197 | 216; 266; 169 |

So the collapse is gone, but **busy customers have lost 38% of their peak,** and p99 is worse. [The line for jammed keys](what-the-line-for-jams-costs.md) is the cause.

A thread's first seven payments still locked a hot account, one after another. [Both were mended later](what-the-line-for-jams-costs.md#the-cure).
