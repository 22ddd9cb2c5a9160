# A bulk load floods a router's slow link

**Found by** the independent test of slow links. **It is still open.**

**How it shows.** A router reaches 6 nodes at 100 Mbit/s, and 16 clients each pipeline 40 values of 100 KB. About two thirds of the writes get `UNKNOWN` or `TRYAGAIN`, and over half of the link carries writes that are never acknowledged. It ends with the load. Order and at-most-once held.

**Cause, by reading.** A router's window is 6 MiB for each node, whatever the link carries. A write that times out in the link's queue is sent again behind its own first copy, and frees its window although its bytes are still queued. Pings wait in the same queue, so healthy nodes count as lost.

**Test.** The script of this name, which is expected to fail.
