# Snapshots that are repeated in an outage blame sound ranges

**Found by** the independent test of [the fix for lingering drops](lingering-drops-fill-window.md). Open.

**How it shows.** Half of 400 ranges are down, and a client repeats `SNAPSHOT CREATE` at once on `TRYAGAIN`. Later refusals blame up to all 400. With 12 s between the repeats the count is right.

**Cause.** Not traced. The finder's reading is that each refused snapshot's first round of drops still fills the router's window.

**Why it is open.** We tried no fix. The refusal is right, and only its count is wrong.

**Test.** The script of this name, which is expected to fail.
