# One row of locks, shared entries, and batches that agree

> **Speed and scale.** A payment's locks take one row in place of four, and batches no longer take cold keys for banks. Shared entries were built and removed. The targets of twice and four times are missed.

## The problem

A transfer took 227 µs of CPU, against a limit of 22. Pipelined payments among skewed customers made 2,000 to 5,500 a second, with half of the cores idle.

Valgrind counted 764,000 instructions for a transfer on three nodes and a router, with 64 ranges. A plain write has 141,000.

| Part | Thousands of instructions |
|---|---|
| SHA-256, which a processor does far quicker than Valgrind | 280 |
| Running `Lock` and `Finish` | 93 |
| Keeping ten rows of locks and outcomes | 37 |
| The driver's taking of replies, and working out of shares | 52, with its SHA-256 |

No function had 5% of a node's time. So only fewer rows, entries or waits could gain.

**The limit for a contended account.** Its payments must run one after another somewhere. At a home that is 8 to 13 µs each, or about 100,000 a second. An account that is locked is held while the home's leader, its follower and the router each run the payment. With three rounds of 1 ms for a batch of 500, that makes about 40 µs, or 25,000 a second.

## What was built

**One row.** A tag's first holder keeps up to 32 exclusive locks in one row. Shared locks and later holders have rows as before, so just the same keys are locked. A waiter still queues under the key that its lock's own row would have. The log's entry says whether a step may do this.

**Shared entries,** which [were removed](#why-shared-entries-were-removed). The locks and finishes that one range gets in one turn go in one entry. It never waits, and a step that would is sent again by itself. If one of its locks would pass an older command, the leader aborts the entry, and followers allow that. At first they did not, and the range hung. Among 180,000 ranges this helps only the additions to a second busy account.

**Counters that know their keys.** A trace of wide attempts showed records as their first locks, and customers with one payment as their homes. Heat was counted in 16,384 counters by hash. With 32 banks, one cold key in 500 shared a bank's counter, and a batch has thousands. So batches locked in different orders, and lost all their locks when they met. A single payment could lock its bank for the same reason. Each counter now names its key. Of several hot keys, the busiest is left to be locked first, and is not the home.

**Hot locks before cold ones,** where no key stands out. Such batches do meet, and now have less to lose. It costs a round.

## Options, each by itself

[A patch](one-row-of-locks.patch) has the switches, for a build with shared entries. All of these had the old counters. Six nodes and a router had six cores of a quiet 32-vCPU guest, beside two other clusters. Cells give thousands a second in three runs of 2 s. No answer was wrong.

| | One bank, 1,024 connections | 32 banks, skewed, 1,024 | The same, pipelined | Four legs, skewed, 1,024 | The same, pipelined |
|---|---|---|---|---|---|
| Neither | 18.3; 18.7; 22.1 | 16.4; 16.3; 15.8 | 8.5; 10.7; 11.4 | 5.5; 6.7; 5.9 | 4.7; 6.6; 7.2 |
| **One row** | 23.5; 23.0; 21.9 | 18.7; 18.8; 17.9 | 10.8; 11.7; 10.8 | | 5.9; 6.0; 7.5 |
| And shared entries | 24.1; 22.1; 21.1 | 17.6; 17.3; 19.6 | 11.0; 11.5; 11.9 | 7.0; 6.4; 7.3 | 6.4; 8.0; 6.4 |
| And a finish waits for its range's next write | 23.6; 22.4; 22.7 | 16.2; 19.7; 19.4 | | | |
| And a lock does too | 24.3; 22.1; 21.0 | 16.5; 19.1; 18.1 | | | |
| Both, with hot locks always before cold ones | | | 8.7; 9.0; 8.5 | | 6.2; 6.5; 6.4 |
| Both, with no line for jams | | | 13.8; 14.8; 14.1 | 7.3; 7.5; 7.7 | 7.1; 7.2; 6.3 |
| Both, with all hot keys always in that line | | | | 6.4; 6.0; 6.8 | |

So one row gains about 15%. Shared entries gain within the noise, except perhaps with four legs. Waiting for a ride gains nothing, and was left out.

The line for jams stays, since the simulated overload of four legs needs it. That scenario's nodes can serve about 1,350 in 3 s.

| With one row and shared entries | Served | p99 afterwards, ms |
|---|---|---|
| No line | 662 | 2,520, and most fail |
| No line, and the hot key is locked first | 597 | 1,660 |
| The line | 1,094 | 120 |
| Its head keeps keys jammed only while commands are refused | 964 | 520 |
| The first lock is the least of the keys that are about as busy | 695 | 920 |
| A cold home | 1,019 | 20 |
| Hot locks before cold ones | 1,447 | 20 |
| **That where no key stands out, with the new counters** | 1,294 | 20 |

Each is one seed, and the scenario is chaotic.

## The result

`99e6cc69` and this build ran in turns, on the same kind of guest, for 3 s a trial. The second also has the other changes since that release. **It was timed with shared entries,** and not again without them. No answer was wrong.

| Thousands a second | `99e6cc69` | Now | p99 before, ms | Now |
|---|---|---|---|---|
| One bank, 1,024 connections | 18.6; 21.0; 20.6 | 21.5; 29.5; 25.7 | 108; 79; 85 | 81; 55; 72 |
| The same, 8,000 a second offered | | | 22; 19; 20 | 23; 21; 25 |
| The same, 12,000 | | | 61; 40; 50 | 44; 27; 28 |
| A lone client | | | p50 of 3.0; 3.2; 3.2 | **4.3; 3.6; 3.5** |
| 32 banks, skewed, 1,024 | 14.1; 17.5; 15.7 | 14.8; 17.5; 16.6 | 291; 206; 245 | 228; 208; 203 |
| The same, 12,000 connections | 11.1; 19.2; 13.9 | 15.5; 21.3; 17.9 | 2,998; 2,523; 3,113 | 1,286; 1,155; 1,155 |
| The same, pipelined | 14.8; 15.6; 15.8 | **13.0; 14.1; 12.8** | 565; 483; 424 | 619; 533; 569 |
| One bank, skewed, pipelined | 15.9; 16.8; 16.1 | 16.6; 17.1; 15.6 | 309; 285; 299 | 315; 313; 293 |
| Four legs, skewed, 1,024 | 6.4; 9.2; 7.5 | 7.4; 9.1; 7.7 | 807; 627; 713 | 479; 416; 436 |
| The same, 12,000 connections | 3.6; 3.8; 3.8 | 5.8; 6.2; 6.1 | 3,441; 3,342; 3,146 | 2,933; 2,703; 2,671 |
| The same, pipelined | 6.5; 8.3; 8.4 | 9.0; 9.1; 9.1 | 1,024; 733; 770 | 586; 619; 651 |

Both builds refused some payments of 12,000 connections. Neither held a p99 of 10 ms at 8,000 a second beside the two other clusters. Two legs in pipelines are still 10 to 19% slower than at `99e6cc69`, and the first table points to the line for jams. The lone client's loss was not traced. The new counters were not timed by themselves.

## Why shared entries were removed

They gained within the noise, and two simulated scenarios of overload were worse with them. [A patch](one-row-of-locks-shared-entries.patch) puts them back, with their tests.

| One seed each | Before this page's changes | With shared entries | Without them |
|---|---|---|---|
| Served in overload over 160 ms links, of a peak of 5,400 | 5,616 | 4,453 | 5,671 |
| p99 of refusals beside a starved node, s | 0.9 | 3.5 | 0.9 |

The last column keeps the one row and the new counters, and has the other changes made meanwhile. How shared entries did that harm was not traced. I guessed that finishes which wait for the turn's end gave their room to new commands. Letting them keep it changed nothing.

## What stands in the way

- **A customer's range needs two entries,** on three copies. Committing there would take one. But the reply and the kept id hold the bank's exact balance, which depends on every payment before it.
- **Wide batches run one after another.** Any two share a busy customer, and two of 2,000 keys among a million share four by chance. A connection's batch cannot be divided, since its order counts. Lending hot keys to one home would end that, and [is still not designed](transactions.md#commands-that-want-one-lock-take-it-together).
- One step for two tags of one leader was not built. It needs one range, and not only one leader.

## Wrong guesses

- I took entries for the main cost of a wide batch. Sharing them by the dozen gained a tenth at most.
- I expected finishes to find rides among 64 ranges, and that to save a tenth.
