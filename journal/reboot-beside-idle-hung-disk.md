# A reboot beside an idle voter whose disk has hung waits (open)

**Found by** the independent attempt to break [the fix for two processes](old-host-returns.md), on real processes. It is a cost of that fix.

**How it shows.** C's log hangs while no one writes, so C stays healthy and is not shut out. A then reboots. In 5 of 11 tries its ranges waited for C's disk or for operators. Nothing is lost.

**Cause.** C used to answer A's question from memory. Now it first has to record A's start, which it cannot.

**Why it is open.** Answering from memory would let a clone and its original both count after C has crashed, which loses writes. Having idle nodes sync once a second would show the hang, but was not tried.

**Test.** `known_issue_a_reboot_waits_beside_a_voter_whose_log_hung_while_it_was_idle`, among the node's scenarios.
