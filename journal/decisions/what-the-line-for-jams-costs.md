# What the line for jammed keys costs

> **Routers and commands.** On real processes it is the whole of what busy customers lost, and it halves their rate under overload too. Payments between a customer and its bank now stay out of it.

[Admission](admission.md) left busy customers' transfers [38% slower](a-crowd-behind-a-bank.md) than at `99e6cc69`. [A patch](what-the-line-for-jams-costs.patch) switches each suspect off.

Six nodes and the router had six cores of a quiet machine. Transfers had two legs, among 32 banks and skewed customers, one to a connection, for 4 s. Each cell has three runs in turns, in thousands a second. No answer was wrong. The host's speed changed between runs, so compare first runs with first runs.

| 1,024 connections | |
|---|---|
| `99e6cc69` | 21.2; 20.1; 14.9 |
| Now | 13.8; 11.7; 9.0 |
| No bound on a head's tags | 15.3; 12.8; 9.3 |
| No windows | 12.7; 11.9; 10.2 |
| Under rules 6, so with no ids in other tags | 17.5; 12.1; 11.0 |
| **No line for jams** | **22.6; 19.3; 15.4** |
| No bound, windows or line | 21.5; 17.1; 16.4 |
| That, under rules 6 | 21.4; 16.9; 18.4 |

We then guessed that the line pays only under overload, and tried two ways to use it only then.

| | 1,024 connections | 12,000 |
|---|---|---|
| `99e6cc69` | 16.5; 14.9; 26.4 | 1.1; 0.1; 6.3 |
| Now | 9.8; 15.5; 21.7 | 4.0; 8.1; 7.6 |
| Only while the thread refuses commands | 14.5; 25.0; 20.3 | 6.8; 8.3; 5.3 |
| Only while it has 1,000 | 14.1; 24.8; 18.4 | 5.3; 8.4; 6.7 |
| **No line** | 15.0; 24.7; 23.1 | **11.5; 18.8; 15.1** |

Every run of 12,000 had 26,000 errors or more.

**The guess was wrong.** Either way gives back the peak, but with no line at all the overload is served twice as fast. One line runs one transaction at a time, and we infer that payments of two legs form no long chains for it to break.

The line was chosen in simulation, with four legs of which a third fell on 50 customers. There it took 620 payments to 1,150, and let the cluster recover. That load has not been timed on real processes with these switches. If it needs the line, the likely design is to jam keys only for commands that hold one busy key while they wait for another.

## The cure

A transaction has one home. So a line that ran the payments of 32 banks together locked 31 banks, which no one had locked before. All their other payments then blocked, and that kept the keys jammed.

A command now stays out of the line if it locks one tag, and its home is four times as busy as that. It holds nothing while it waits for its lock, so it forms no chain. The guess above, to go by the count of tags alone, was not built. Customers who pay each other also lock one tag, and then wait for a home that others lock. A scenario has those now.

In one run on a crowded machine, 1,024 connections made 5,200 a second before, 8,900 after, and 9,000 with `99e6cc69`. [The next change](one-row-of-locks.md#the-result) has figures from a quiet one.

Of two tags with no hot key, the home is now the one that has been written most, or else the one that keeps no id. So a thread's first payments mostly leave the bank unlocked. Doing that for any number of tags made the four-leg scenario slow to recover, with a p99 of 1,060 ms afterwards.
