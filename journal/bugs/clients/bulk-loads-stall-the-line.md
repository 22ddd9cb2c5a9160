# Some hundred bulk loads stalled a router's line

**Shown by** the script of this name.

**How it showed.** Beside 600 bulk loads on one thread, a pipeline of 100 commands took 14.2 s.

**Cause.** An overdue connection was refused to the end of its input. A bulk load's input has no end, so each took a whole turn.

**Fix.** Each overdue connection first gets its part of the turn. What is left then finishes them in order.

**Test.** The script, which held in its one run, with 1.2 s. That was a development build, and the run before was a release. There is no smaller test yet, so the script is still listed as open.

**Cost.** Not measured.
