# A move aborted a transaction for no reason

**Found by** the independent test of the clients, on real processes.

**How it showed.** In an idle cluster a key was watched and a node drained. `EXEC` aborted wherever the new copy had come to lead.

**Cause.** A leader judges a `WATCH` by its log since the mark, and a new copy's log begins at its image. A copy that has restarted is in the same case.

**Fix.** Such a leader asks the other voters to look through their logs, and moves the marks up as far as two of them find the keys unchanged (`range/lookback.rs`). One would be enough for honest nodes, but a follower could then spoil a transaction without leading.

**What we did not choose.** A table of recent writes in the range's state would travel with the image. A small one aborts nearly every transaction of a busy range, and copies that are upgraded at different entries would differ in it.

**Tests.** `watches.rs` among the node's scenarios, and the script of this name. The planted bug is `no-lookback`.

**Cost.** Two notes, and a round trip for a transaction whose marks are older than its leader's log. It still aborts if fewer than two other voters can tell, as when one is down or is new too.
