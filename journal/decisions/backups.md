# A backup in which balances agree with their records

> **The data path.** Each range is read with a catch-up from its log. **Later reversed.** A backup now reads a [snapshot of the cluster](the-cut.md).

**Problem.** A balance, its records and its `ONCE` ids are written in one step, but lie far apart in a range: ids are even in
another key space. The store has no point-in-time views. A backup that pages through a live range therefore mixes moments.
With the catch-up described below switched off (the planted bug `skip-backup-catch-up`), the backup test restored an account
with a balance of 1,440 and 1,860 records. The same mixing would keep ids for payments whose credit is missing, and a retry of
those would then be ignored.

**Considered, not built.**

- One reply for each tag is a snapshot already, but a reply holds 8 MiB and a tag may hold 1 GiB.
- Pausing a range's writes while it is read stops payments for as long as the upload takes.
- Pinning a view of the store needs state on the node, with a lease for a backup that dies, and is lost at every election.

**Choice.** The range's log holds effects, so it says exactly what changed. Each piece carries the next stretch of keys, and
the effects since the last piece on the keys already read. After every piece the backup is exact as of one log index, which
makes the guarantee hold for the whole range. The node keeps nothing, a piece is an ordinary linearizable read, and a new leader
can give the next. Restore applies the pieces in order, so neither side ever holds more than one. The price is that a range
starts again if it splits or its leader has dropped the log, and that the parts hold some overwritten values. Under 72,600
writes a second, a backup took 3.7 s against 1.7 s idle.

**Not across ranges.** A common moment needs a clock or a barrier that all ranges share, and the data path has neither on
purpose. No command spans tags either, so applications already settle transfers with `ONCE` ids, and resending those repairs
a restore.

**Ids get a new period.** An id's time is on its range's own clock, which a new cluster does not share. Carrying the age over
would fail where the new clock is younger than the age, and retries come just after a disaster. So the period starts again.

**A wrong guess.** Parts were first read in 8 MiB ranged requests, so that no download stood open behind a slow cluster.
rclone 1.73's S3 server did not answer those with partial content, and the library refused its answer. A part is now one
plain request that times out only on silence.

**No implicit credentials.** Given none, the S3 library asks a cloud's metadata address. It is always handed static
credentials and an endpoint, which rules out instance roles, and means that it contacts only what the operator typed.

**Only where the operator said.** Naming the endpoint was not enough. With `HTTP_PROXY` set, a mock proxy received the backup, and
a redirect carried the session token to a second mock. The S3 library has no switch for redirects, so it is handed a client of
ours, and the webhook uses the same one. Sites that need a proxy name it, and it only ever relays TLS.

**Two at once.** "List, and go on if empty" let both of two backups go on, and write parts of the same numbers. A conditional
write would settle it on S3 proper, but a store that ignores the condition would fail in silence. So each writes a claim of its own
name and lists again, which needs only that a listing shows earlier writes. Two restores into one cluster had the same race. There
the cluster itself can decide, with one conditional `SET`.

**A digest or a signature.** Hashes that lie beside the data prove nothing against whoever can write there, so `restore` needs a
fact from elsewhere. A digest must be noted for every backup, and a public key only once. Checking the signature against the old
cluster's charter file was considered: but a charter does not say whether a former key was rotated or stolen, so either older
backups would fail or a thief's would pass. The operator names the key. The signature is a separate object, so the manifest's
format, and every older backup's digest, stay as they were.

**A key that only reads.** A flag in the backup command would not bind a thief. So it is a role in the charter, and nodes refuse
its writes.
