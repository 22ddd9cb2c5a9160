# Snapshots and slow leaders

> **Speed and scale.** In a large cluster, slow nodes hold first and may pause for longer. That cures staged failures on 12 nodes, and has not run at full size.

## The problem

No snapshot was made under load on [450](../measurements/450-nodes-again.md) or [1,000 nodes](../measurements/1000-nodes.md). The last release made one on 450 in 17 s.
One range that cannot open the snapshot loses the whole attempt. The driver did not log why, so these causes come from reading the code.

| Likely cause | Evidence | From 128 members on |
|---|---|---|
| The driver went on without a late node on probation, since it had "most likely" handed its ranges over. But some ranges have only slow voters | With random placement, 21 slow nodes of 450 leave about 16 such ranges, and 60 of 1,000 about 200. Staged | Slow nodes hold in an earlier round, and may pause for 3.7 s. The others keep their bound of 1 s |
| A payment that touches a slow range keeps its outcome for longer than the drain's 600 ms | On 1,000 nodes, 42, 17 and 2 nodes had not drained. Staged | The drain may take 2.4 s |
| A follower does not name a write that is in flight, so an election before the opening loses the attempt | On 1,000 nodes there were 2,000 elections a second, and the driver began again after half a minute. Staged | At the resume, a leader opens the snapshot if its range was written in the second before the hold, or its node is slow |
| A node that seemed down got no hold, though it may only be slow | Routers gave nodes up 600 times a second | The driver waits for it, except while sound nodes pause |
| A node gave up its hold after 2 s, which spoils the attempt | The code alone | A slow one waits for as long as it may pause |
| A lost attempt was dropped from every range before the next began | The code alone | Up to three are dropped after the answer, or sooner if they fill the ranges' lists |
| Ranges were asked in the order of their leaders' ids, so a loss could show late | The code alone | Slow leaders' ranges are asked first |

No message changed, and nor did [the proof of the moment](an-id-that-proves-its-moment.md) or the rule about outcomes. No snapshot's exactness rests on the length or order of the pauses.

**The price.** Commits across tags can wait 3.7 s, which is longer than a request may, so some can fail. A node that is down and not yet dead puts each attempt off by 1.6 s, with nothing paused. The command may take 30 s more. A stolen reader's key can cause the longer pauses too, though still for only a fifth of the time.

## Measured

Both set-ups have 12 nodes, and idle members that bring the charter to about 400.

**In memory** (`scenarios/late_cuts.rs`), one range's three voters are slow, and that range is written ten times a second. The changes were timed only together.

| Their round trip, ms | Before | After | Before, with payments | After, with payments |
|---|---|---|---|---|
| 0 | 0.08 s | 0.08 s | 0.12 s | 0.10 s |
| 300 | 2.0 s | 2.0 s | 2.5 s | 2.5 s |
| 500 | Refused | 3.1 s | Refused | 4.4 s |
| 600 | | 3.5 s | | 5.2 s |
| 700 | | 18 s | | 17 s |
| 800 | Refused | 9.0 s | Refused | **Refused** |
| 900 | | **Refused** | | **Refused** |
| 1,100 | Refused | 6.4 s | Refused | **Refused** |
| 1,500 | Refused | **Refused** | Refused | **Refused** |

At 300 ms a write to a sound range used to wait 320 ms. It now waits less than a tick, at any delay.
From 700 ms, ranges with a sound leader and two slow followers often answer no logged request within 3.5 s, so success is luck. We did not trace why they take five round trips. From 800 ms the drain also outlasts its bound.

**Real processes** (`tests/bugs/slow-nodes-stop-snapshots.py`) ran once before and twice after, on a crowded machine. Four nodes had round trips of 500 ms, under about 90 writes and 45 payments a second.

| | Before | After |
|---|---|---|
| Three `SNAPSHOT CREATE` | All refused | 17.8, 20.5 and 5.8 s; 4.7, 20.0 and 4.9 s. In each, the balances added up to 0 |
| A backup | Not tried | 27 s; 22 s |
| Payments that failed, before and around the snapshots | 3.3% and 0.7% | 1.0% and 2.0%; 0.6% and 1.5% |

A run of the old build on 130 real nodes got three cores, and served almost nothing. It shows nothing about snapshots.

**The simulator's** clusters are too small for any of this, so a scratch build counted every cluster as large, and every third node as slow. Of 60 seeds each in `promises`, `liar`, `forks` and `outages`, none had a wrong answer or a torn snapshot, and two in `outages` failed. In 4700025 two pauses met a failover, which then took over 2 s. Seed 4700024 took a second image, as [other seeds do](../measurements/the-last-seeds.md), and we did not trace it.

## Wrong guesses

- **That the driver knows who is slow.** A node said so only in answer to reads, and a backup's driver has sent none. The first patch would have helped routers and no backup. A node now says so at `Prepare`.
- **That the 18 s were the router's search among slow voters.** We had a snapshot's requests stay with a slow node until their deadline, and no time changed by a millisecond. The late ranges had sound leaders. We took it out.

## Not built

| Option | Verdict, by reasoning |
|---|---|
| A longer pause on every node | All writes would wait for the slowest machine |
| A late range joins the snapshot afterwards | The id covers every range's last change, so this needs a new protocol |
| The drain first pauses only payments that touch slow ranges | It would spare most payments the long wait, but adds a round |
| Every range opens at the resume | A million entries at once, where the driver now paces them |
