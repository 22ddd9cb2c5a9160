# Turns, and busy homes

> **Speed and scale.** Jams no longer lock banks, wide batches overlap, and a slow home gets fewer entries. Pipelined payments of four legs gain 40% on the release, and a backlog no longer collapses. The targets of twice and four times are missed.

## The problem

Six nodes and a router had six cores of a quiet 32-vCPU guest. Trials took 2 s, three times in turns, and read every balance back. Cells give thousands a second. In the third runs the host withheld cores.

| | `99e6cc69` | `899da59d` |
|---|---|---|
| One bank, 1,024 connections | 15.4; 20.0; 20.9 | 22.8; 23.2; 15.5 |
| The same with all accounts in one tag | 73; 71; 70 | 67; 71; 66 |
| 32 banks and skewed customers, 1,024 | 20.3; 20.3; 17.3 | 23.4; 22.2; 13.8 |
| The same, pipelined | 10.6; 16.2; 15.4 | **10.5; 10.3; 7.4** |
| Four legs, 1,024 | 8.4; 7.5; 6.6 | 6.5; 7.1; 4.7 |
| The same, pipelined | 7.9; 7.5; 8.3 | 8.5; 8.2; 8.0 |
| A lone client's p50, ms | 2.6; 2.3; 5.6 | 2.4; 2.4; 2.7 |

So a lone payment was [no longer slower](one-row-of-locks.md#the-result), and pipelines of two legs still were. And on 450 nodes, 100,000 transfers a second among 32 banks collapsed, with 14,000 steps waiting at the busiest bank's leader. Round trips there took 40 to 60 ms.

## Where the time goes

**CPU.** These are shares of 2,264 samples of transfers through one bank, on a crowded machine, without first touches of memory. A transfer takes about 235 µs on a quiet one, and 70 within one tag.

| Part | % |
|---|---|
| Nodes' packets, with TLS and framing | 18 |
| Leaders decode, run and log steps | 9 |
| Followers decode and check them | 13 |
| All copies apply them. The table of locks is 3.6 of that | 8 |
| The rest of nodes' turns: ranges' batches, ticks, syncs, waiting | 23 |
| Routers' drivers | 8 |
| Routers' clients and links | 14 |
| Log threads and approvers | 7 |

Running `Lock`, `Decide` and `Finish` on three copies is 8% of all. So no work on rows, seals or plans can halve the cost. Only one entry in place of a customer's two could.

**Locks.** A trace of pipelined four-leg payments showed wide transactions strictly in a row. One of 900 tags and 550 payments waited for its first lock until the one before had finished. It then asked for the others, decided and finished, while the other driver did nothing. Its router also made the next head of its line before it had sent the finishes.

**The limit for a contended account.** Two wide batches share a cold customer too, so one's `Decide` and `Finish` must come before the next one's `Decide`. On the quiet guest those took 15 to 27 ms and 13 to 29 for 900 tags. That allows 10,000 to 20,000 payments a second, and six cores allow 18,000. An account that is always the home is bounded only by its leader's loop.

## What was built

**Jams keep banks apart.** A payment that locked one customer stayed out of the line for jams. Two payments of one connection and one bank lock two, so they joined it, ran with those of other banks, and locked those banks. That blocked their other payments and kept the keys jammed. Any backlog makes such pairs. Now a command whose home is far busier than all that it locks, and whose payments each lock one tag, has a line for that home.

**Turns.** Wide transactions with several busy keys all make the busiest the home, and take a lock there that guards nothing. Its holder asks for all its locks in one round, beside the `Decide` of the one before. It is an ordinary `Lock` on an empty id, so no message changed, and a dead router's turn is cleared away like any lock.

**A slow home gets fewer entries.** Commits shared an entry only if they came in one turn of one thread. Each of 90 threads has 130 a second for the busiest bank, so hardly any did, and each brought most of a `Forget`. A command that had waited 440 ms never shared, so the bank's work grew just when it was late. Now a bank's commits gather for half a round trip while their home owes an answer, and late ones share with each other. Outcomes are forgotten every two round trips.

**Overload no longer feeds itself at a home.** With a first form of all that, 450 nodes still failed at 50,000 transfers a second, and even at 30,000. Writes took 130 ms there, and a bank's leader had a quarter of a core to spare. Reading the code showed three causes, of which none was measured alone:

- Gathering was bounded at 30 ms, and forgetting at 80. Both bounds are now 200.
- Each driver let one command past a full window every 20 ms, which makes 4,500 a second from 90. Now it does so only when that node has been sent nothing for two round trips.
- If a `Forget` took 400 ms, the driver heeded the hints of its outcomes, and sent three more entries for each. Now it waits for the answer.

## Options, each by itself

[A patch](turns-and-busy-homes.patch) against `899da59d` has the switches. Three clusters ran side by side. The host withheld cores in the second runs, most of all at their start.

| Pipelined | Two legs, 32 banks | Four legs |
|---|---|---|
| Neither | 7.9; 4.2; 10.0 | 6.1; 3.6; 6.5 |
| Jams keep banks apart | 13.9; 4.6; 13.1 | |
| And turns, with the next head made once `Decide` has left | 17.1; 12.5; 13.3 | 9.9; 3.7; 9.7 |
| The next head is made when this one is answered, as before | | 10.0; 7.9; 8.8 |
| **It is made once the finishes have left** | | 10.1; 9.9; 9.7 |
| **The turn ends with the last lock,** and not with the busiest | | 10.6; 10.0; 10.0 |
| 400 tags together, and not 1,000 | | 8.2; 9.0; 8.8, in other runs |
| All with a hot customer wait in their bank's line | 16.6; 13.7; 14.9 | |

| Four legs, one by one on 1,024 connections | |
|---|---|
| Neither | 5.4; 3.0; 4.9 |
| Turns for all wide transactions | 5.5; 2.4; 4.4 |
| And all with a hot customer run together | 5.4; 4.2; 4.0 |
| And all run together, hot or not | 6.4; 5.4; 7.4 |
| That without turns | 6.1; 4.5; 4.9 |

The fourth row is the quickest on six cores, and was rejected. It makes all payments of a cluster one chain, so 450 nodes would serve no more than six.

[A model](../../data/transactions/tests/busy_home.rs) has 90 real drivers pay one bank, over round trips of about 50 ms. It **assumes** that the bank's leader takes 60 µs for an entry and 20 for a payment. Cells give the thousands served in a second, and their median in ms. Late commands share in all its rows.

| Offered | 12 | 15 | 25 | 45 |
|---|---|---|---|---|
| Commits of one turn share an entry | 10.0, 536 | 10.4, 860 | 10.6, 640 | 11.0, 945 |
| And outcomes are forgotten every two trips | 12.0, 99 | 12.8, 438 | 13.2, 625 | 13.9, 672 |
| And commits gather for a third of a trip | 12.0, 105 | 15.0, 105 | 25.0, 106 | 34.4, 372 |
| **For half, with the wider bounds and fewer let past** | | 15.0, 110 | | 38.9, 171 |

That leader's limit is 50,000 a second, with no cost for entries.

## The result

`scripts/transfers` ran on both builds in turns, for 2 s a trial, with three clusters side by side. This build also has other changes since the release. No answer was wrong.

| Thousands a second | `99e6cc69` | Now |
|---|---|---|
| One bank, 1,024 connections | 16.2; 19.7; 19.5 | 20.8; 22.9; 24.7 |
| The same, pipelined | 20.8; 29.6; 28.7 | 32.1; 33.5; 30.5 |
| 32 banks and skewed customers, 1,024 | 12.5; 16.8; 17.7 | 15.5; 20.2; 21.1 |
| The same, pipelined | 10.7; 16.2; 15.0 | 15.8; 17.5; 17.5 |
| Four legs, 1,024 | 7.5; 7.1; 6.9 | **5.5; 6.7; 7.3** |
| The same, pipelined | 7.9; 7.5; 8.0 | 10.8; 11.2; 10.9 |
| 60,000 offered through 24 routers, on 24 cores | 2.0; 1.8; 2.9 | 27.9; 29.7; 31.1 |
| One bank, as two nodes stop | 26.2; 23.3; 26.2 | 24.1; 23.5; 24.6 |
| Beside 2,000 clients of a range that is down | 22.4; 24.3; 22.4 | **19.2; 20.9; 22.4** |
| A lone client's p50, ms | 2.5; 3.2; 3.4 | **3.6; 3.3; 3.4** |

In an earlier series, `899da59d` served 21.4; 16.1; 19.3 of those 60,000, so much of that gain came before this page. It made 9.7; 11.7; 10.4 in pipelines of two legs.

## What failed

- **Lines for each home, and gathering, for payments of four legs.** A busy customer passed for a bank. The simulated overload below passed on one build, and did not recover on the next. Both are now only for a bank's payments, and six seeds of six serve 1,149 to 1,418 and recover.
- **Turns for small commands that had met in a jam.** Four legs one by one fell from 7.0; 6.8; 7.2 to 5.4; 5.8; 5.5. The simulated overload of 50 equally busy customers served 717 in place of about 1,300, and did not recover. Now a transaction takes turns only if one of its commands would by itself, and if one tag stands out.
- **Dating a holder by its turn,** so that it never has the one before resolved. With a head start of a second, about 1,020 payments failed in two runs of three. It keeps its true age, and ignores such hints for 100 ms.

## Wrong guesses

- I expected the overlap to give most of the gain. Ending the turn sooner gave none. On six nodes the next one's locks use the very loops that the `Decide` needs.
- I took the line for jams to be slow because it is one line. It was slow because of what it locked.
- I expected each driver's least window of eight steps to hold a busy bank near 10,000 a second. The model shows no such bound.

## What stands in the way

- **Twice the transfers.** A customer's range needs two entries, and the bank's a part of one. To commit at the customer in one entry, the bank's balance would have to be known first. That depends on whether each earlier payment passed its floor, and the reply and the kept id hold it.
- **Payments between banks on a large cluster.** The bank that is not the home gets a `Lock` and a `Finish` for each payment, and those share no entry.
- **p99 of 10 ms.** At 8,000 a second a transfer takes 630 µs, and the six cores are as full as at the peak. Turns and packets take what steps leave.
- **Four times the pipelined payments** would be 32,000 a second, or 190 µs each. They take 340 with four legs, and their chain allows 20,000 at most. Lending busy keys to one home would not end that chain, since wide batches also share cold ones.
