# Erasing a retired node

> **Storage.** It deletes its folders once the approvers refuse its key after a drain.

A node that had been drained, retired and stopped as the guide says still held its records: 2,948 copies of 2,000 values in the test. Removed copies wait
out the grace time, and the log's segments are reused and never cleared.

| Option | Verdict |
|---|---|
| Wait for the grace time, and zero segments as they are released | The guide stops the node seconds after the drain, and zeroing doubles what every node's log writes |
| Erase at any stop of a drained node | A drain can be undone, and a reboot would lose what the node had kept and look like an emptied disk |
| Erase when the map says `Retired` | Too seldom: the amendment closes the node's links. Too often: a rebuild retires nodes that may hold the only copy of acknowledged writes |
| A command for operators | One more step to forget |
| Erase when the node's certified map showed it draining and empty, and then it sees the amendment or three approvers refuse its key | Chosen |

The stop can come before the node has dialled again, so a drained node waits up to 2 s at a stop. After erasing it idles, since a supervisor would restart it.

A rotated key is refused in the same words. So a node whose key is rotated while it is drained and empty erases its folders too, and returns as an empty disk.
It held no copy, so nothing is lost but what it had kept. Small files stay: the map with its split keys, and reports, which may name a key.
