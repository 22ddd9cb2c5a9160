# Owners and leases for snapshots

> **The data path.** The owner is in the token, and a backup renews an hour's lease.

**Problem.** In 0.3.0 a backup's snapshot was like any other: one of sixteen, for a day, and anyone's to drop. Sixteen killed backups, or a read-only user, blocked backups for a day while
`health` was ok. And with two disks of six nearly full no backup could be made, although 0.2.0 had made it, because "writes come first" dropped every snapshot.

## The owner

| Option | Why not, or what it costs |
|---|---|
| A name in each range's list of snapshots | A new stored format, and `DROP` needs a round to learn the owner before the round that drops |
| **48 bits of the token** | Nothing stored changes, and a router decides at once. 80 random bits are left. A name cannot be read back from its hash, so `status` says only "a client" or "a backup" |

Backups have sixteen places of their own. We left clients sharing the other sixteen, because a stricter rule would have changed how entries in 0.3.0's logs replay.

## The lease

A short lease frees space sooner, and a long one leaves time for `--resume`. We chose an hour, which a running backup renews every few seconds. Each share renews only the spans that it has yet to read, so the
cost does not grow with the number of machines.

A lease alone does not stop a job in a crash loop from filling the list within the hour. So a seventeenth backup displaces the snapshot that was renewed longest ago. That is why
renewals are frequent: with one every ten minutes, a running backup would have looked staler than sixteen that had just been killed.

## Full disks

A range on full disks takes only deletes, so a snapshot there grows only by what is deleted. A running backup therefore keeps its snapshot, and clients' snapshots still go. Two cases could use up the last of the
space. A purge writes out all that it deletes, so it is refused until the backup has read that range. And a range that is written when its leader has no space at all drops everything.
We considered refusing plain deletes too, which would make the snapshot free of cost, but deletes are how a full cluster recovers.

## Downloads

`object_store` mends a broken body only within `retry_timeout` of the first request, and a restore reads a part as slowly as the cluster takes it in. So a break after 125 s was final, and was
reported as damage. Raising the timeout would also have delayed the report of a wrong address. The reader now asks for the rest by range, and gives up only when that brings nothing. The test need not wait two minutes: the library
also declines to retry when the server names no ETag.
