# Proving a stopped disk current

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

**The price.** A cluster that is stopped and started as a whole, with one node missing, still waits for the charter's time. To lift that,
a witness would have to carry its records across its own stop, and its own disk would first need a witness.
