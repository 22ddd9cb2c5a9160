# A repeated refusal got an honest leader reported

**Found by** the simulator, with payments, when its network delivered one reply twice. A real link does not.

**Cause.** A router that is told that a key is still locked sends the write again at once. It did so for each copy of the reply. The leader refused one attempt and ran the other, and the router reported that it had run a write which it had refused. The client got the right answer.

**Fix.** Once a sealed write has been sent again for that reason, a refusal is no evidence.

**Cost.** A liar that first says that the key is locked, and then runs the write, is not reported.

**Test.** The simulator's check that no honest process is accused.
