# One history and the other wrong answers, against their targets

> **Checking.** The protocol and the fixes were built. The target for speed was missed, some seeds fail, and honest clusters have one new way to stop.

This page gathers what other pages measured. Nothing was timed again for it.

## What it costs

| | `5afc9e75` | As first built | After the later work |
|---|---|---|---|
| Peak of mixed traffic, against the release's in the same run | | [28% less](cost-of-one-history.md) | [20% less](../decisions/a-leaner-write.md) |
| Of only writes | | 23% less | 19% less |
| Of payments | | 19% less | 11% more |
| CPU for a write, µs | 13.5 | | 15.9 |
| Notes between nodes for a write | 4 | 6 | 6, and more in a small cluster, which [sends entries early](../decisions/early-entries.md) |
| Packets for an operation on [450 nodes](450-nodes-again.md) | 2.9 | | 3.1 with 48 routers, and 2.6 with 30 |
| Slowest request when a node is killed, ms | 199; 91; 93 | 754; 774; 680 | [117; 92; 45](../decisions/waived-leases.md) |
| When one falls silent, ms | 387 | [557](../decisions/going-on-alone.md) | Not timed again |

These compare whole builds, so they include encryption, read leases, transactions and the feed's stamps. No run has the protocol by itself. [Counts of instructions](../decisions/one-history.md#cost) come nearest: of a write's 21,000 more, 8,400 were the hashes and 4,300 the accounts.
[The manual](../../docs/operate/performance.md) has the speed of the last build.

## The targets

| Target | Verdict |
|---|---|
| A liar cannot give honest copies different histories, by default | **Met,** but for the stated limit: two honest copies that cannot hear each other, or have both failed since they met. That has an expected failure |
| The simulated liar forks, lies in votes and denies, and breaks the old code | Met. It broke 31% of seeds |
| Joint steps and splits are modelled first | Met. The model found three faults |
| What healed with no operator still does | **Missed in one known case.** The design's stall is gone. But [restarts amid two short terms](../bugs/replication/two-short-terms.md) now need operators, as one seed showed |
| Any one failure costs under 2 s | Met on one machine, and checked by each seed of `outages`. A rack's loss on 450 crowded nodes took 4.1 s, where it had taken 4.3 |
| The peak falls by a tenth at most | **Missed** for mixed traffic and for writes, in the runs above. We kept the design all the same, since [the notary](../decisions/one-history.md#the-options) also cost a write 24% more instructions, and stops more ranges |
| A liar cannot cause the second failure | Met as far as tried. [A flood](../decisions/going-on-alone.md) and [a far term](checking-one-history.md) both could at first. Nine floods are tested |
| Copies that do fork keep their writes, and report it | Met |
| `TRYAGAIN` is true, no write runs twice, every copy works out `WATCH`, and a snapshot's moment cannot be moved | Met: [refusals](../decisions/true-refusals.md), [marks](../decisions/marks-for-watch.md), [the moment](../decisions/an-id-that-proves-its-moment.md) |
| The drills `forked-range`, `denied-write` and `false-refusal` | Met. They take back their claims at the end, so they do not rehearse a revocation |
| No reply leads a stock client to repeat a write that succeeded | Met for [the clients that were run](../decisions/what-clients-resend.md). Jedis, Lettuce and StackExchange.Redis were only read, and CI runs no Go client |
| A copy is no single source while a second lives | [Met](../bugs/disputes/cut-makes-single-source.md) |
| One mechanism for a tag's later writes after an error | [Met](../decisions/one-rule-for-failures.md) |
| No known issue loses data or answers wrongly, but for that limit | Met. But each fresh look has found another: the last two were [in the upgrade](../bugs/upgrades/upgrade-skips-a-renumbered-write.md) and [beside a liar](../bugs/replication/dropped-entry-applied.md) |
| Each of those bugs has a test that fails on `5afc9e75` | Not shown as a whole. Many tests do not compile there, and planted bugs stand in for that |
| 20,000 new seeds pass | **Missed in part.** [20,000 ran on the last build, and 24 failed](the-last-seeds.md) |
| Someone else has tried to break it | [Met](checking-one-history.md) |
| A range goes on once its liar is revoked | [Not always](../bugs/replication/stopped-after-revocation.md) |
