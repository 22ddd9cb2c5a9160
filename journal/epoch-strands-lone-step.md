# After an epoch, a range waits for `draft vouch` with every voter up

**Found by** the independent test of the fixes to the nodes. **It is open.**

**How it shows.** A repair begins on blocks that an epoch then discards, and the nodes are killed at its first step. Two voters then say that they cannot check an entry which only the third holds. `draft vouch` ends the wait, and the data was right.
It showed in 4 of 15 attempts, and in none of 8 without the kill, which is too few to prove the trigger.

**Likely cause.** The lone entry is a step of the void order, which [only two holders](unchecked-entries.md) make acceptable. The other two have restarted with no proof, so they cannot go on without its holder either.

**Test.** The script `epoch-strands-lone-step` is expected to fail, but seldom shows it.
