# Proving a stopped disk current

> **The data path.** Witnesses remember starts, and vouch for a stopped disk. **Later reversed in part.** They [keep that on disk](restart-proofs.md).

**Problem.** With one node down, a clean restart of another cost 60 s of service, even during maintenance. The copy could not
tell its disk from a backup, so it waited until the silent voter counted as lost.

| Option | Why not |
|---|---|
| Trust a "stopped cleanly" flag on the disk | A backup is best taken of a stopped node, and so has the flag |
| Approvers record the stop, and the next start spends it before it acknowledges anything | No node could then restart while two approvers are down. And a start on an empty disk does not know that there is a record to spend |
| Only the voters witness starts | The promise that matters was made to the voter that is now silent. The one that answers may never have seen that start |
| Witnesses keep their records on disk | A sync on every start for each peer, and a witness that is itself put back from a backup vouches again |
| Ask approvers how long the other node has been silent | It helps only after the first minute, and proves nothing about this disk |

**Chosen.** Nothing is recorded at the stop but on the node's own disk. Every *start* is recorded, by three approvers or else by all
the range's voters, before its copies recover. Witnesses vouch by what they hold in memory, and one that has restarted cannot. Changing a
record means naming what it holds, a random number, so a late message from an earlier start changes nothing.

**Three holes that the first design had**, all found on paper:

- A node starts on an old disk, and is stopped cleanly before its copies have recovered. The stop is exact, and the disk still old. So the
  stop names the copies that had recovered.
- A start that only the voters saw is unknown to a voter that joins later. So the voters must be those of the stop.
- A start that goes on without a lost voter used to need two approvers, of whom one may lie. That leaves three who would vouch. After a
  stop it now needs three.

**A wrong alarm.** The model's first run found two leaders in one term. The model had let a copy that stood for election see its start as
recorded. The protocol was not at fault.

## A whole cluster

With records in memory only, a cluster that was stopped and started as a whole, with one node missing, still waited 60 s. We had thought that a witness's
disk would first need a witness. It does not, because a witness on an old disk is a fault that the proof already counts. An approver that is put back has
forgotten its votes too, so it is the one faulty approver. A voter that is put back is a second old disk in the range, and those two could have lost a write
between them whoever answered.

So a witness writes its records at a clean stop, and spends them durably before it confirms any start. That costs one sync for each of its own starts, not one
for each peer's. A record that nothing has borne out since the last stop is not carried again, so an old one does not outlive the repair of its disk. The model of one
witness now includes its clean stops.

**The price.** If every process but one node is put back to a backup of a stopped cluster, and that node is silent, the others now serve from the backup at once,
where they did after 60 s.
