# An interrupted drill left a range waiting for operators

**Found by** the independent review of the tests.

**How it showed.** After SIGINT in `denied-write`, `health` said `writes-missing`, and the range had no leader.

**Cause.** The drill takes back what it has claimed in the node's name before that node returns. It queued those messages, but a signal makes every later turn fail, so they were never sent.

**Fix.** That step, which takes a second, ignores the signal.

**Test.** The script of this name, which showed the bug in two runs of two.

**Left.** Nothing can be done after SIGKILL.

**Cost.** An interrupted drill ends about a second later. The cluster's programs are unchanged.
