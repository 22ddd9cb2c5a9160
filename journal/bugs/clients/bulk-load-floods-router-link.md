# A bulk load floods a router's slow link

**Found by** the independent test of slow links. **It is still open.**

**How it shows.** A router reaches 6 nodes at 100 Mbit/s, and 16 clients each pipeline 40 values of 100 KB. About two thirds of the writes get `UNKNOWN` or `TRYAGAIN`, and over half of the link carries writes that are never acknowledged. It ends with the load. Order and at-most-once held.

**Cause.** A router's window is 6 MiB for each node, whatever the link carries. A write that times out in the link's queue is sent again behind its own first copy, and frees its window although its bytes are still queued. Pings wait in the same queue, so healthy nodes count as lost.

**Tried, and not kept.** One more window, over all nodes together. It began at 1 MiB, grew with each answer within 100 ms, and shrank with those after 200 ms. With twice as much waiting, the router left input in its sockets.
That confirmed the cause: 90% and 80% of the writes succeeded in two runs on a busy machine, against 15%, and the link carried 1.1 to 1.2 times the acknowledged bytes, against 5.3. The [restore](../backups/restore-slow-link.md) ended in 38 s.
But the script still failed, and so did five of the router's tests, among them `a_stuck_node_leaves_room_for_the_others`. Late answers do not tell a full link from a stuck node, so one such node fills the window and stops the requests for all others.

**Left to try.** Count only the bytes that the nodes' kernels have not acknowledged, which the router would have to learn from its sockets.

**Test.** The script of this name, which is expected to fail.
