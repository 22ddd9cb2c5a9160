# Ordering the command log

> **The rules and the command log.** Voting among four approvers. **Later reversed in part.** [Neglect](neglect-and-refusals.md) is now timed by its outcome.

## The problem

Four approvers must agree on blocks with one of them lying or down, and keep up with 120,000 moves a minute.

## Own voting rules, in one small file

The rules for one height fit in `consensus.rs` with no signatures, clocks or messages. That is what lets the model check drive
the real code. We did not evaluate a Tendermint library. We departed from the paper in three ways:

- **A proposal names no earlier round.** A locked voter looks for the releasing quorum among the votes it holds, and the
  proposer sends those ahead of the block.
- **An approver's own vote, saved or echoed by a peer, goes through the same function as a fresh one.** Restart, old disk and
  normal running share one path, and the model check rebuilds every approver that way at every step.
- **What is saved is what is repeated:** the last two rounds' votes, the quorum behind the lock, and the locked block. Saving only
  one's own last vote is safe, but on paper it wedges a height when three approvers restart and the fourth is down. With saving
  removed altogether, the random faults find a height that never ends within 150 seeds.

The first model had 322,092 states at two rounds, and a lock can be released only in the third. Playing rounds in order, dropping
old votes for nothing, and merging symmetric states gave 4,642 at two rounds and 269,812 at three.

## A dead proposer

One in four turns belongs to the approver that is down. We ran `examples/moves.rs` both ways, side by side, once:

| | Moves a minute |
|---|---|
| Wait out the 400 ms timeout (make `is_hopeless` in `voting.rs` ignore `watch.hears`) | 94,000 |
| Prevote nothing at once when the proposer is not heard | 146,000 |

A leader that stays until it fails would also have avoided the wait, but a lying one could then censor entries without ever
failing. Skipping needs no agreement on who is down: a wrong guess costs one round.

## Block size

| Moves in a batch; block closed at | Moves a minute | A follower's pause: median, worst |
|---|---|---|
| 8,192; 48 KiB (commit `ebac7fd`) | 166,000 (one run) | 15.5 ms, 35 ms |
| 2,048; 16 KiB | 133,000 to 148,000 | 6 to 7 ms, 15 to 21 ms |

Nodes replay on the loop that serves clients, so we took the shorter pause. The machine was busy in every run.

## A wrong guess: old work means an idle coordinator

The first benchmark runs gave 115,000 and 129,000 a minute, with a third of the profile spent spinning. A trace showed the turn
changing every 5 s. Draining ten racks makes 180,000 moves due at once, so the oldest is soon old although the coordinator is
working flat out, and the benchmark has no standby. Now 6,000 due moves within the limit count as work. That is also the slowest
trickle that an attacker can get away with: a rack's repairs are all ordered in 15 s.

## Block time

Refusing every block whose time is far from one's own date would halt the log for a day after dates jump a day ahead and back,
since block time cannot follow them back. It would also halt it with one approver down and one clock wrong. Letting approvers'
clocks follow the log instead would let a liar add the allowed skew on each of its turns, and so refill budgets at will. A
time is now accepted if it is near the voter's date *or* has advanced no faster than the voter's steady clock.

## Seeds for new ranges

Hashing approvers' signatures would be simplest, but an Ed25519 signer can make many valid signatures and keep the one it likes.
We use RFC 9381's verifiable random function, through the `vrf-rfc9381` crate, under the same keys. The crate is young (0.0.7), so
it is pinned, and all it guards is the unpredictability of windows. A lying proposer can still choose among four sets of three shares.
