# Some hundred bulk loads stalled a router's line

**Shown by** the script of this name.

**How it showed.** Beside 600 bulk loads on one thread, a pipeline of 100 commands took 14.2 s.

**Cause.** An overdue connection was refused to the end of its input. A bulk load's input has no end, so each took a whole turn.

**Fix.** Each overdue connection first gets its part of the turn. What is left then finishes them in order.

**Test.** `bulk_loads_that_are_being_refused_let_the_line_move`. Without the fix, 17 MB were refused before the last connection had its turn. A first form with twelve loads passed without the fix too, and was replaced.

**Cost.** Not measured.
