# A retirement took a disputed version from a node that had been repaired around

**Found by** the independent attempt to break the fixes of disputes. The node with the right version was away for longer than `dead_after`, and returned with no copy.
Its drain had nothing to wait for, `draft retire` said nothing, and only the altered value was left.

**Cause.** Only [a move](drain-takes-disputed-version.md) waited for a settlement, and the map knows nothing of versions that have outlasted their copies.

**Fix.** A node's heartbeat counts its versions. `draft` and `submit` stop with the slip `disputed` at the retirement of a node that has any and is not dead. A dead one
must stay easy to retire, and it does not erase a disk that has a version.

**Test.** The script `drain-retires-disputed-version`.

**Cost.** Drafting or submitting a node's retirement now asks the approvers for their status.
