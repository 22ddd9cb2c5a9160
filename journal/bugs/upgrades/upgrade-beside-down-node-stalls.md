# An upgrade beside a down node stopped its ranges, and every advised command was refused

**Found by** the independent test of backups and upgrades, on real processes.

**How it showed.** A 0.3.0 cluster of three nodes had one down. It was stopped, approvers first, and started with the new program. No key was served. `status` advised `draft vouch`, which asked for `draft upgrade`, which asked to start or retire the down node, which
three nodes do not allow.

**Cause.** 0.3.0 records a clean stop only while it hears the approvers, so the two nodes had no proof, and rightly waited. But the way on needs version 3 of the rules, and `draft upgrade` waited for every member to report that it knows them.

**Fix.** That check exists so that no running process is stopped by rules that it does not know. A node that has been silent for five seconds is stopped already, so the check passes over it. If it returns with an old program, it exits and says why.

**Test.** `the_rules_can_be_raised_while_a_node_is_down`, on the sample of an old cluster.

**Cost.** The ranges still wait for the two decisions. Stopping the nodes before the approvers avoids that.
