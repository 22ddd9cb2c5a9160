# Proving guilt without keeping old maps

> **The rules and the command log.** Heights of change in place of old maps. **Later reversed in part.** Approvers also take the map back, for a second verdict.

**Problem.** A refused command should accuse its coordinator only if it was illegal at the head that its batch
names. The map at that head is gone by the time the batch is judged, and at 180,000 ranges a map is too large
to keep one for each recent block.

**Options.** The last was built first, and still gives the log's own verdict. The first was [added later](#a-second-verdict).

- Rewind through an undo log to the named head. Exact, but every follower would keep seconds of undo records,
  a snapshot would have to carry them, and a hostile batch could make every node rewind a repair flood.
- Accuse only when the batch names the very last block. An attacker names the one before and is never accused.
- Record the height at which each thing last changed: each range, the layout (charter and deaths), each node's
  evidence, and the map as a whole. A refusal proves guilt when all that it rests on is older than the named
  head.

**Choice.** The heights cost 8 bytes a range, and every doubt falls on the side of "stale". A move out of the
window is still proved guilty in the middle of a flood, because receipts for other ranges do not touch what it
rests on. The caps and budgets rest on the whole map, so breaking them during a flood is refused but goes
unaccused.

A property test plans a batch with the real planner, disturbs the map with deaths, revivals, receipts, stalls,
splits and amendments, and then logs the batch. 6,000 random histories gave no accusation and no drift
warning.

## A second verdict

The doubt was a hole: an attacker who aimed at a range that had just changed was refused with no alert, and kept its turn. On a
cluster that splits once a second there is always such a range. A late illegal proposal went unreported for the same reason.

The verdict could not simply be made stricter. It sets the coordinator's record and the turn, which are in the map's digest, so
every stored log would have stopped replaying. That constraint removed the objections to rewinding: if the second verdict only
decides what is reported, then only approvers and auditors need undo records, and no snapshot carries them. A block already
collected one, so that a draft could be dropped. Swapping it with the map, in place of copying it back, makes it work both ways.

- **The cost to an attacker's victims.** An honest coordinator's next batch names a head after its last verdict. A batch that
  does not is guilty without any rewinding, so no coordinator can have a block undone twice through the log. That rule also
  convicts a finished move that is repeated under the old head at which it was legal. Batches that are never logged, and late
  proposals, are charged to a quota.
- **The turn.** Approvers that convict testify against the term, as they do for neglect. `audit` therefore shows that change of
  turn as `Idle`, beside the illegal command.
- **Not built: judging every batch on arrival.** It would have been one mechanism in place of two, but it adds a third replay
  of every honest batch to a repair flood, and the auditor would still need the other.

The same property test now runs with the second verdict, and finds no honest batch guilty.

## Evidence as entries

The first plan had the coordinator collect approvers' signatures and carry them in its batch. Logging each
approver's testimony as an entry of its own costs one more block before a death, and removes a side protocol.
Revivals and the dismissal of an idle coordinator then need no entry types of their own, and whether the
coordinator had evidence at its head is a fact in the map.

## A rule that was too strict

Receipts at first had to show that a voter removed in place of a move's source had once been certified dead.
But the range decides that step by its own checks, and once it has committed, a map that refuses the receipt
disagrees with the range for ever. The map now takes a majority's word for which old voter left.
