# Checking forwarders and the dial

> **Checking.** A reading of the changed tests, a record under faults, and what the first whole run of the tests found.

## What the tests found

Eight changes were made side by side, and each author ran only the tests nearest to it. The first run of all of them together had 16 failures, and the seeds and scripts then showed three more.

| Failure | Cause | What was done |
|---|---|---|
| The model of moves found no counterexample where it expects one | Its learners got no witnesses under [the new rule](../decisions/a-learner-follows-two-voters.md), so **every search of moves was empty** | It supplies them, and each search must now reach a finished move. The counts of states are the old ones |
| Four hashes of released rules, and two tests of the attacker | The default rate of repair rose. It is part of the charter, whose hash draws every window | Both fixtures name the old rate. The tests are unchanged |
| Two scenarios of an emptied liar | A fix now heals their fork in 320 ms, and they waited 500 | They wait 200, and assert that the fork is there |
| A node that stands still for a tenth of the time was expected not to be slow | The threshold fell to a tenth on purpose | The test has 9% and 10% |
| Decoding envelopes took 2 bytes over their limit | The buffer's header | The test allows 8 bytes for it, beside 21 MiB |
| Repairs did not overtake a drain at a low rate | **The product.** The drain took all 32 places for small images | A node begins no more than its rate allows in a second |
| `sites` seed 5: a stray copy left a lost site | **The product.** The rules forbid that only after `dead_after`, and the coordinator did not wait | It waits while the whole site is silent, and approvers excuse that |
| The feed stated an id twice | The check did not know of rulings on locks | Each such ruling allows one record, with the same values |
| `empty-rebuild-waits-for-down-voter` failed its set-up in 2 runs of 5 | Deaths now come within its pause of 3 s | `dead_after` is 6 s, and 20 runs held |
| `dispute-without-versions` failed its set-up once, and then held 14 times | Not found | Nothing |
| A rolling restart failed 21 requests, a flooded node was left out, and a restart took 2.13 s | Not traced. The load average was 100 to 220 | Nothing |

We first paused the coordinators in that rebuild's script. Its range then waited for operators in 2 runs of 10. That looks like `rebuilt-range-waits-after-pause`, but **no log shows it, so it is unexplained.**

**The attacker's test in cells passes by its seed.** With the other hash it gave 1.81 times chance, against a bound of 1.72. Ten seeds of that cluster, with 8 liars among 60 nodes for 16 days, gave 1.81, 2.56, 3.09, 1.88, 1.50, 1.53, 2.09, 2.46, 1.87 and 1.91. An honest coordinator gave 0.80 to 1.07. Chance is only 93 to 182 ranges there, and the manual's 1.72 is for 450 nodes. Naming the old rate in effect keeps a seed that passes, so ten seeds are now a test that is expected to fail.
The test of merges is as near its edge: 16 seeds gave 2.26 to 2.97, and its bound is a mean of 2.6.

## A range that stays stopped

Seed 2 of the mode `dial` fails, and **is not fixed.** It is now a test that is expected to fail, and seed 12 has joined the others.

Range 0's leader of term 5 had an entry 35 that no one else got. The leader of term 6 gave its own entry 35 to one follower, and was then lost for good. After several power cuts, the first leader asks for a witness before it drops its entry, and the follower has entrusted the other. They were still asking each other after 800 s and two vouches, with a stray move open.
That looks like the known wait after two leaders in a row, but we did not establish it, or try the release. The dial only waited, as it does for any open order. With that patience allowed for, the seed failed the last check of repair.

## Full nodes on a crowded machine

`full-node-stays-full` showed its bug in one of two runs of the short scripts, with 15 MiB free where it wants 20. Six copies at once then all held. With 24 at once, it showed in 10 of 12 on this build and 4 of 12 on `f3e01d47`.
So the fault is old and depends on load, and **has probably got worse.** The checkpoint that now begins over several turns is our suspect. It is not traced or fixed. The script is unchanged, but now runs alone, so CI no longer meets this case.

## The record

A checker that had written none of it recorded about 350,000 commands and 15,700 payments on real processes, with snapshots and the feed, just before shared entries were removed. It saw no lost write, wrong answer or false accusation.
Routers that forward were killed and paused, racks were killed, and connections moved between threads across reloads and stops. A cluster moved into cells twice, with a hold, a crash of everything and the way back.
It tried no liar, cut link, slow disk, power cut or site, and at most 24 nodes and two threads. Once, beside faults and two other loads, contended transfers ran at 204 a second with 386 errors.

## The reading

A checker that had written none of it read every changed test. Three had been loosened in a way that hid a weakness, and their strict forms are back as known issues or as a measurement: a removed voter after 10 s, a learner that trails an idle range, and the p99 of deposits. It found one change that was not gated, in heartbeats, which now is.

These are still looser, in what they cover:

- Two planted bugs and `locked_keys.rs` guard only packed locks, and no longer the rows that an unsigned cluster uses.
- The simulator's rule R5 excuses stray moves, as it did those for balance.
- Three quarters of the seeds in cells now forward, which keeps messages in order.
- The new simulated mode `slow` only counts requests over 2 s, and lets 2% fail beside a slow disk and a lost rack.

A slow node sends an unasked `Pong`, also to the release before. The checker suspected, and did not show, that a starved node which restarts may recover before it has its parcels.
