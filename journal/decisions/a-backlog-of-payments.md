# A backlog of payments with busy customers

> **Routers and commands.** Batches that overlap gather behind the widest one, which doubles their rate.

## The problem

[Transfers](../measurements/transfers.md) with busy customers had been timed in two shapes: 32 deep pipelines, and 1,024 connections with one payment each. Both were sound. Then we offered a steady 20,000 a second through one bank, from 1,024 connections. The cluster served 6,000 to 7,700, and about 28,000 of 60,000 payments got `TRYAGAINLATER`. On a crowded machine it served 2,300.

Any stall leaves a few payments waiting on each connection, and those [leave as one batch](pipelines-across-tags.md). So a backlog turns the second shape into a third: a thousand batches of about four. That shape was slower than the offered rate, and so the backlog never cleared. In a closed loop it took 700 to 950 µs of CPU a payment, against 220 in deep pipelines.

The router's [lines](transactions.md#commands-that-want-one-lock-take-it-together) should have joined those batches. But a key belonged to the first line that claimed it, and a line keeps its own busy key from one head to the next. So each busy customer could keep a line alive, whose heads grew to hundreds of tags. They met at the nodes, and the younger let go of every lock and began again, some 300 times a second.

## Options

| | Change |
|---|---|
| Gather | A wider head takes a key from a narrower one, and a command joins the widest head that it meets. Commands that lock two tags join too |
| Patience | An attempt is divided after 100 ms and 4 ms for each tag, up to 500. It was 100 for all |
| Yield | A leader names a younger holder to that holder's own router, and not to the waiter's. The attempt frees only the tag in the way, and locks it again under the same name |
| All join | Commands that lock one tag join too |

All were switches in one build. Two clusters of six nodes ran side by side on twelve cores each, for 3 s a trial, with customers at Zipf 0.99 and 1,024 connections. Cells give thousands a second in three trials. Every balance was read back.

| | One bank, 4 in flight on each | Two customers and two banks, 2 | 32 banks, 4 |
|---|---|---|---|
| Before | 6.6; 8.8; 7.4 | 7.3; 9.2; 10.8 | 22.5; 23.5; 25.4 |
| Gather | 17.9; 11.3; 17.5 | 7.7; 7.3; 9.5 | 23.2; 23.1; 26.4 |
| **Gather and patience** | 15.3; 12.2; 19.0 | 9.3; 9.0; 10.3 | 22.3; 23.6; 26.5 |
| Gather and yield | 18.6; 13.6; 20.3 | 9.3; 9.0; 10.7 | 21.5; 24.7; 22.0 |
| Those three | 13.8; 19.3; 18.6 | 8.9; 11.2; 7.8 | 23.2; 22.1; 26.7 |
| All four | 19.9; 14.4; 20.8 | 9.4; 9.3; 8.9 | 23.8; 22.0; 21.4 |

In one trial on six crowded cores, the first column went from 3.1 to 10.3 by the widest head alone, and to 15.0 once commands of two tags joined.

| | Before | Gather, patience and yield |
|---|---|---|
| One bank, 20,000 offered | 6.0; 6.2; 7.7, with 25,000 to 31,000 errors | 19.4; 17.7; 18.2, with none |
| Two customers and two banks, 32 deep pipelines | 6.4; 8.7; 6.1, at 430 to 610 µs | 6.6; 8.2; 8.8, at 370 to 470 µs |
| The same, one in flight on 1,024 | 9.9; 9.0; 8.6 | 10.3; 9.3; 8.8 |
| One bank, 32 deep pipelines | 15.0; 14.6; 13.8 | 14.9; 15.6; 14.7 |

Those four loads were not run without yield.

## The choice

We took gather and patience. The driver's tests, the search for one order, the scenarios of transactions, the simulator's seeds in CI and the record of promises pass with them.

The first gives nearly all of the gain. Alone it seemed to cost payments between banks a little, and the second wins that back. Both are choices within one router, and change no step.

Patience has a price. A command that was joined to hundreds of others waits up to 500 ms for a lock that only some of them need, in place of 100.

Reading the lines also showed a hole. A head that waits for its first lock is never counted as slow, since all in its line were thought to need that key. But commands join for any of its keys. A stuck key can thus hold them to their deadline. Now any head leaves its line after a second. At first only a wide one did. But a head that is divided keeps its line's claims, so what is left of it can lock one tag and still have strangers behind it. That part was added after the timings above.

**Yield is kept as [another patch](a-backlog-of-payments-yield.patch),** of all three changes against `3f42faaf`. Beside gather alone it adds 4 to 20% through one bank, and halves the restarts. But it gives up a simple rule, that a late `Finish` is harmless. It passed 80 seeds of the simulator, the record of promises, and the search for one order in 20,000 random runs. Those runs then reached one rare case only 16 times, where their test asks for 20, and its planted bugs were not run.

Commands of one tag stay out. They can stop no one, and would gain a way to be held up by keys that they do not name.

## The result

`d1de75ed` ran without and with this change alone, in turns, on a quiet 32-vCPU guest. Each trial had a fresh cluster to itself for 3 s, with the cores, customers and connections above.

| Thousands a second | Before | After |
|---|---|---|
| One bank, 4 in flight on each | 7.2; 8.8; 9.3 | 18.7; 21.8; 22.3 |
| Its CPU for a payment, in µs | 838; 648; 657 | 295; 263; 239 |
| One bank, 20,000 offered | 10.6; 8.8; 11.1 | 16.9; 19.0; 18.6 |
| Its errors | 9,723; 16,237; 514 | None |
| Its p99, in ms | 3,719; 3,785; 3,670 | 885; 528; 737 |
| Two customers and two banks, 2 | 9.5; 11.1; 10.6 | 8.8; 11.6; 9.3 |
| 32 banks, 4 | 26.7; 27.0; 29.7 | 29.6; 28.6; 33.4 |

Payments between banks were slower in two trials of three. And 20,000 offered is still about the limit: less was served, so a longer trial might meet deadlines.

Lines may run commands in another order than they came, as they did before. That breaks no promise. A connection [holds a command back](pipelines-across-tags.md) until its earlier ones of the same tags are settled, or sends them as one batch, which a line never divides. So commands in lines that share a tag are all concurrent.

## Wrong guesses

- I took [the cost of locks](hashed-locks.md) for the main fault, since all our loads with a fixed rate drew customers evenly.
- I expected yield to gain most. Restarts fell from 80 to 4 in deep pipelines between banks, and the rate hardly moved. That load waits for one lock at a time.

## Left open

- Wide transactions of different threads still run one after another at their busiest key. That bounds one bank with such customers near 15,000 to 20,000 a second, and payments between their banks near 9,000.
- Commands that each delete 10 of the same 100 keys were not timed again.
