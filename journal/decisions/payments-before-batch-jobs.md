# Payments before batch jobs

> **Routers and commands.** A background transaction gives single locks back to whoever waits, and its steps trickle. Beside wide transactions, reads, loads and postings, payments' p99 now at most about doubles. Two jobs of one age once held them up for 2.5 s.

## The problem

Four connections with transactions of 500 accounts raised payments' p99 from 10 to 15 ms to between 239 and 421. There are three causes. The job's thousand steps queue ahead of payments at the nodes. Its locks are held for all that time. And on its own router, payments join its line.

**The limit.** A transaction must have all its keys at one moment, so some payment may wait for one commit. Everything else can be avoided.

## Options

| Option | Why, or why not |
|---|---|
| Only a rate, or a small share of the time | Locks held for 30 ms must be taken less than once in 3 s to stay out of p99 |
| A payment has the job resolved, as an older transaction would | With 500 accounts it never commits |
| Read wide `MGET`s from a snapshot | Each would pause every router's writes |
| Read old versions, with no lock | Nothing orders two writes in different ranges, so a cut could show the later without the earlier |
| A class for background requests at nodes | Their queue is mostly in the socket, before any class is known. So routers keep it short, by the nodes' own accounts of their time |
| **Give back only the lock that is wanted, and ask for it again** | Chosen. A waiter runs when the `Finish` is logged, so it pays a round trip and no sync |

The background has a driver of its own, behind an adapter that holds its results back until all locks are held at once. So the protocol, and the driver's rules for it, are unchanged.

## What each part gains

The scenarios in `transactions/background.rs` have real nodes that take eight writes a millisecond. Cells give payments' p99 in ms, which is 6 alone, with the job on their router. The rest for each waiter was 4 ms unless stated.

| | 100 of 400 accounts | Two accounts | A bulk load | `MGET` of all 400 |
|---|---|---|---|---|
| **All, with a rest of 12 ms** | 9 | 10 | 7 | 10 |
| 4 ms | 9 | 10 | 7 | 12 |
| No such rest | 9 | 11 | 7 | 13 |
| Firm after one pass | 9 | 11 | 7 | 16 |
| No window | 22 | 12 | 65 | 52 |
| Windows of 4 to 32, and no such rest | 13 | 12 | 11 | 18 |
| That, with no lock given back | 66 | 13 | 11 | |

## On real processes

`scripts/batch-jobs --seconds 4`, with six nodes and two routers on twelve cores, 300 payments a second and 2,000 accounts. The builds ran in turns. **The host was crowded,** and its cores waited for up to twice as long in the new build's runs, so each column is a run.

| Payments' p99, in ms | Before | After | The job's commands a second |
|---|---|---|---|
| Alone | 15; 10; 10 | 29; 12; 21 | |
| Transactions of 500, same router | 291; 421; 239 | 57; **80**; 24 | 18 to 23, and now 3 to 8 |
| Another router | 144; 146; 161 | 20; **284**; 24 | 23 to 27, and now 2 to 10 |
| An ordinary reader's `MGET`s of 500 | 18; 58; 42 | 40; **31**; 30 | 130 to 457, and now 22 to 91 |
| A bulk load | | 24; 20; 28 | 6,800 to 16,800 |
| Pipelined payments | | 18; **47**; **48** | 1,800 to 5,200 |

So two runs of three met the target for the first three jobs, and one missed it. That build still had the second and third faults below.

The final build has one run, on a shared machine with its data in memory. No payment failed.

| p99, in ms | Alone | Transactions, same router | Another router | `MGET`s | A bulk load | Pipelined payments |
|---|---|---|---|---|---|---|
| As above | 5.2 | **14.9** | 9.2 | 6.8 | 8.0 | 8.3 |
| 2,000 a second, and a job on all 1,000 accounts | 12.5 | 17.2 | **32.5** | 16.9 | | |
| That, before | | | 977 | 204 | | |

The transactions of 500 made 18 and 19 a second, and those of 1,000 made six, against ten before.

## Wrong guesses

- **That the last pass should give nothing back.** The payment that has just been given one account usually wants a second, so the two were in deadlock nearly every time. That cost 28 times the usual p99 in a first model. Now it yields for up to 16 passes.
- **That a firm transaction could go on yielding to those that were under way.** It also has them resolved after 10 ms, and they come again with their old ages. It now yields to them for 10 ms only.
- **That it could turn firm in the middle of a pass, when its time ran short.** At 2,000 payments a second beside a job on all 1,000 accounts, a seventh to a third of payments failed. `SLOWLOG` showed waits of over a second for locks. A yielding lock that still queues has no one resolved, so the two were in deadlock. Now it turns firm only between passes, and none fails.
- **That wide reads hurt only by their locks.** Four readers also took a router's whole thread, and tripled the median. They now share 50,000 keys a second while it serves payments.

## On a slow machine, yielding starved readers

An independent check ran an ordinary user's `MGET` of 426 keys, with three busy banks, beside 20 payers on a crowded machine. The earlier build answered 13 of 13 in 0.54 s. This design took 1.2 s, answered 2 of 4 beside three jobs, and 4 of 180 on disk under faults. There about 85% of the jobs' attempts were refused.

We had counted passes and not their time, and the model's round trips are short. With slow ones a transaction could yield until 1.3 s were left, while all others stood in one line behind it, and were refused after 2.1 s. Ordinary reads stood in that line too. Now:

- A read goes to the background only if its 16 tries took 250 ms at most, which measures the round trips that it would need.
- It takes plain locks if its thread has had a job's command in the last 3.5 s, or it has not begun after 1.4 s. Payments then wait for it as they did before. With 0.7 s, a crowd of 24 readers in the model raised their p99 from 10 ms to 378.
- Any transaction turns firm at the first pass after 250 ms.

In three runs of that check beside jobs, the ordinary reader then had 3 of 6, 12 of 12 and 7 of 8 answered, and the jobs 5 of 18, 32 of 32 and 11 of 19. The earlier build ran after each, and in the first two had 10 of 10 and 8 of 9, and all jobs. The machine's load swung widely: payments' median was 825, 55 and 287 ms in the new build's runs. **So jobs are still often refused on a starved machine,** where they run one at a time. It was not run again under faults.

The tables above are from before these changes, which were not measured one by one. Plain locks for all ordinary reads would be simpler, but would give up their gain on a quick cluster.

## What stands in the way

- At 2,000 payments a second through one bank, beside a job on 500 of 600 accounts, p99 went from 5.6 to 14.8 ms. That is one run, of the build before the last.
- On its own router, a job costs payments more than on another. We infer that planning and answering 500 steps in one turn is the cause, and did not trace it.
- Threads and routers rest apart, so a job that is spread over many does that much more harm.
- A firm transaction holds payments up for as long as its missing locks take, and then rests for 350 ms at most.
- A job does not know which account is the payments' bank, so it locks that too.

## On a quiet machine

The figures above for the finished design were of one run each. These are of `scripts/batch-jobs` with its defaults, on a disk. The two builds took turns, but for the first run of the later one. Alone, payments' p99 was 7.7 ms.

| Payments' p99, ms | `12165b75` | `381a2d2d` | The same, with the user not marked |
|---|---|---|---|
| Transactions of 500 accounts, on the same router | **2,316;** 12; **2,521** | 21; **2,307;** 356; 112 | 316; 326 |
| On another router | 133; 173; 71 | **2,382; 2,582;** 154; **2,558** | 261; 210 |
| Wide reads, on the same router; on another | | 13; 13 | 14, twice |
| A bulk load; postings | | 11; 11 | |

No payment failed. In each bold run some of the job's transactions were refused, so we suspected that a job and payments wait for each other until the job's time is up. The median stays near 5 ms, where an unmarked job takes it to 38 to 64.

## Two jobs of one age

That guess was wrong, and reading the queues for a deadlock found none. Nor did 26 seeded runs of the model, at up to four times its rate: it had a job on one router at a time. What told was to print each transaction that had gathered for half a second, on real processes at 1,000 payments a second. Two threads' transactions had the same age and were both firm, **after 3,900 passes**.

An age is the date in milliseconds, and a count within the driver. So two threads that begin in the same millisecond get the same one. The nodes break that tie by the driver, but a holder gave way to any waiter that was no younger. Each gave back what the other wanted until their time was up. Being firm, neither gave anything to a payment.

| Option | Verdict |
|---|---|
| Give way only to a strictly older one | The two would then wait for each other for ever, since a yielding lock has no one resolved |
| Random low bits in an age | One pair in a thousand would still tie |
| The waiter's driver in `Wanted` | Exact, but it changes a message |
| **The node adds a microsecond to a waiter that loses the tie** | Chosen. It is as exact, and the node knows both drivers |

Four more faults were of its kind, where a holder and a queue disagree on who goes first:

| Fault | Now | Its test in `transactions/background.rs` |
|---|---|---|
| The tie | As above | `of_two_background_transactions_of_one_age_only_one_gives_way`. With the fault, each gave back 38 locks, though it takes only 20 |
| A payment that queued behind a second job's lock was never reported to the holder | It is | `a_payment_takes_a_background_lock_though_another_job_has_long_queued_for_it` |
| When a lock was granted, only the first waiter was tried again and reported | The trial goes on past jobs | `a_payment_takes_a_background_lock_that_was_granted_while_it_queued_behind_another_job` |
| A firm one gave way to an older one that yields, which also gave way to it | It keeps its locks | None. It was found by reading |
| A firm lock's mark counted as part of its age, so it arrived as the youngest | It arrives by its age | The same |

Each of the three tests fails with its own fault alone. In the model with jobs on both routers, p99 is 9 ms and 47 transactions commit. With only the tie put back 36 do, and each other fault alone changes nothing there. With all five, two simulated seconds had not ended after 500 real ones on a crowded machine.

`scripts/batch-jobs --seconds 6` on 32 quiet cores, with the builds in turns, three times. Each time has three runs of each job.

| Payments' p99, ms | Before | After |
|---|---|---|
| Alone | 6.4; 5.3; 6.2 | 5.9; 5.4; 6.1 |
| Transactions of 500, on the same router | 16, 19, **1,364;** 580, **2,277,** 197; 217, 245, 785 | 9.4, 10.7, 9.2; 10.5, 9.9, 9.6; 10.1, 11.1, 10.2 |
| On another | **2,379,** 156, 9.7; 791, **2,756,** 9.6; **1,822, 2,294, 2,660** | 9.8, 9.4, 10.2; 10.9, 11.1, 9.6; 10.5, 9.9, 10.3 |
| The worst p99.9 | 2,934 | 22 |
| The job's transactions a second | 5 to 16, and 24 refused | 14 to 18, and none refused |

So 16 of the 18 runs are within twice the p99 alone, and two are at 2.02 and 2.06 times. No payment failed, where one had before. The limit is one commit more, which is about 3.5 ms here. The five changes were not timed apart on real processes.
