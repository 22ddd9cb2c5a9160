# Checking forwarders and the dial

> **Checking.** A reading of the changed tests, a record under faults, and what the first whole run of the tests found.

## What the tests found

Eight changes were made side by side, and each author ran only the tests nearest to it. The first run of all of them together had 13 failures.

| Failure | Cause | What was done |
|---|---|---|
| The model of moves found no counterexample where it expects one | Its learners got no witnesses under [the new rule](../decisions/a-learner-follows-two-voters.md), so **every search of moves was empty** | It supplies them, and each search must now reach a finished move. The counts of states are the old ones |
| Four hashes of released rules, and two tests of the attacker | The default rate of repair rose. It is part of the charter, whose hash draws every window | Both fixtures name the old rate. The tests are unchanged |
| Two scenarios of an emptied liar | A fix now heals their fork in 320 ms, and they waited 500 | They wait 200, and assert that the fork is there |
| A node that stands still for a tenth of the time was expected not to be slow | The threshold fell to a tenth on purpose | The test has 9% and 10% |
| Decoding envelopes took 2 bytes over their limit | The buffer's header | The test allows 8 bytes for it, beside 21 MiB |

**The attacker's test in cells passes by its seed.** With the other hash it gave 1.81 times chance, against a bound of 1.72. Ten seeds of that cluster, with 8 liars among 60 nodes for 16 days, gave 1.81, 2.56, 3.09, 1.88, 1.50, 1.53, 2.09, 2.46, 1.87 and 1.91. An honest coordinator gave 0.80 to 1.07. Chance is only 93 to 182 ranges there, and the manual's 1.72 is for 450 nodes. Ten seeds are now a test that is expected to fail.
The test of merges is as near its edge: 16 seeds gave 2.26 to 2.97, and its bound is a mean of 2.6.

## The reading

A checker that had written none of it read every changed test. Three had been loosened in a way that hid a weakness, and their strict forms are back as known issues or as a measurement: a removed voter after 10 s, a learner that trails an idle range, and the p99 of deposits. It found one change that was not gated, in heartbeats, which now is.

These are still looser, in what they cover:

- Two planted bugs and `locked_keys.rs` guard only packed locks, and no longer the rows that an unsigned cluster uses.
- The simulator's rule R5 excuses stray moves, as it did those for balance.
- Three quarters of the seeds in cells now forward, which keeps messages in order.
- The new simulated mode `slow` only counts requests over 2 s, and lets 2% fail beside a slow disk and a lost rack.

A slow node sends an unasked `Pong`, also to the release before. The checker suspected, and did not show, that a starved node which restarts may recover before it has its parcels.
