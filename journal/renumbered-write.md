# A write ran twice under a new number

**Found by** the model of a lying leader (`verify/sim/tests/liar/writes.rs`), and listed in the threat model as an exception.

**How it showed.** A leader runs a write, waits until the range has had to forget its router's thread, and says that the number is forgotten. The router seals the write again under a higher number, and every copy runs it a second time.
By saying so of every write, a leader could also hold the router's floor down, so that writes to other ranges failed.

**Cause.** The router took "forgotten" to mean "never ran". Copies checked that the old number was forgotten, which is just what the liar had waited for.

**Fix.** A write keeps its number. One that a leader calls forgotten ends as `UNKNOWN`, and later ones get higher numbers. [The floor](floor-and-claim.md) is simpler for it. Copies still run renumbered writes from the logs of earlier releases.

**What we did not do.** A range could remember which threads it has dropped, but any bound on that list brings the bug back, and it would change the stored form of every range.

**Test.** `a_write_gets_no_new_number_on_its_leaders_word`, and the planted bug `forgotten-is-refused`. The tests of fences made their early `UNKNOWN` by renumbering, and now make it in this way.

**Cost.** A router whose numbers lie below what a range has forgotten gives `UNKNOWN` for the writes that it has in flight there, where it used to send them again. That takes a date that is behind other routers', or a range that has just shed 16 MiB of replies.
