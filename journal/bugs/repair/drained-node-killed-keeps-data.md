# A drained node that was killed as soon as `wait` ended never erased its data

**Found by** the independent attack on the fixes of operators' decisions, on real processes.

**How it showed.** Drain, `wait`, SIGKILL, retire, start once: the node said that its disk did not show it drained, and the rows stayed.

**Cause.** Its saved map was from before the last receipt, and a retired key fetches no blocks. The window was under a second here, but a map of 180,000 ranges is saved only every few minutes.

**Fix.** A node saves its map at once when that shows it drained, and `wait` ends only when every draining node that is up has reported that block. A copy that has applied its own removal now also counts as having left.

**Tests.** The scenario `a_node_saves_its_map_as_soon_as_it_is_drained`, and the script.

**Cost.** `wait` takes up to a heartbeat longer after a drain. The save is in the background, so a node that is killed within that one write still keeps its data, and says so.
