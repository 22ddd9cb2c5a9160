# Two checks of the simulator failed a correct cluster

## Leadership that "flaps"

**Found by** new seeds at `034b45c8`: about one in 600, such as `promises` 134 and 9003412, `proofs` 9002956, and `outages` 9001801, 9002663 and 9002688.

**Cause.** The check cuts one node off, and asks that leadership then stay where it is. A quarter of the simulated disks take up to 20 ms for a read, and now and then 300. Since slow reads count towards a node's cost, such a node can go on probation after ten seconds of load.
In each of those seeds a second node did so in the millisecond of the handover, or was on probation and so no better a leader. That is what the manual promises for a slow disk, so the check had two faults where it assumed one.

**Fix.** The reads are as slow as ever. When a voter whose disk has read slowly since the cut begins or ends a probation, its ranges get the same second to settle as after a move. The node that is cut off from other nodes may go on leading only if every better voter is on such a probation.

**A wrong fix.** At first a read took at most 2 ms once a node had been cut off. An independent reader found that this changed the timing of every other check too, until the end of the run. Then only disks whose rows are out of memory counted, but long reads wait for any disk, as in `disks` 10005483.

## A long turn

**Found by** `promises` 5009185 at `95e88e9`.

**Cause.** A turn may apply a whole settlement, and the check looked for those only in a leader's appends. This one was never appended to anyone. A recovering copy fetched it, was elected, and applied it.

**Fix.** The check also looks at fetched entries.
