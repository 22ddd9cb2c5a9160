# `can-stop` counted a router that had just hung

**Found by** the independent test of operators' tools (`can-stop-counts-hung-router`).

**How it showed.** For about two seconds after one router hung, `can-stop` called the other safe to stop. So it was with coordinators.

**Cause.** Nodes counted only if they were heard after the command began. The other roles counted by any message of the last few seconds.

**Fix.** Every role has the nodes' rule. A coordinator may be quiet for a second, so the command listens for two before it objects.

**A wrong guess.** The first script had the router exit. That closes its links, and held before the fix too.

**Test.** `a_process_counts_only_if_it_was_heard_after_the_command_began`, seen to fail when any live process counts.

**Cost.** A refusal takes a second longer.
