# A snapshot during a dispute parted a range's clocks

**Found by** the independent test of a range's state machine, in 3 of 3 runs on `e1d06905`. A voter was down, and a payment's outcome was in dispute. After a request for a snapshot every write got `DISPUTED`. After the settlement the two copies' clocks differed, each `ONCE` write opened a new dispute, and no third copy got an image.

**Causes.**

- No snapshot opens beside an outcome, and the leader did not ask whether one was in dispute. So only the copy without it opened the snapshot.
- Each copy cut a tick short if it had a snapshot open. So a difference in one row became a difference in the clock, which no dispute covers.

**Fix.** A leader opens no snapshot while an outcome or the list of snapshots is in dispute. That alone would not do, since copies differ for a while before a dispute opens. So the leader now asks for a tick of the size that its own snapshots allow, and logs any larger one as a `Leap`, which no copy cuts. Logged ticks mean what they meant.

**Cost.** Snapshots and backups fail until such a dispute is settled. A large tick that is signed just as a snapshot opens is dropped, so time is counted a little later.

**What we did not do.** Cutting every `Tick`, whatever is open, would have needed a new meaning for the same result. A lying leader can still log a tick that is cut, but that parts clocks only beside a second, altered copy.

**Tests.** `no_snapshot_opens_while_an_outcome_is_in_dispute`, `a_copy_that_does_not_open_a_snapshot_keeps_the_same_clock_as_those_that_do`, and the script `snapshot-in-dispute-parts-clocks`.
