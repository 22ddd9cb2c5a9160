# `disputes` and a settlement passed what they had not checked

**Found by** reading the code, after [the same fault](../operators/unconfirmed-charter.md) in other commands.

**How it showed.** With a node down, `disputes` said "no row is in dispute" and exited with 0. `submit` of a settlement said that the disputes had ended, though the charter by which it chose the nodes was unconfirmed.

**Cause.** The first only noted the nodes that it had missed. The second threw away the outcome of learning the charter.

**Fix.** Both still do what they can, and then fail.

**Tests.** `disputes_fails_unless_every_node_is_heard` and `no_command_passes_on_a_charter_that_one_approver_confirms`. The fault tests read the listing whatever the exit status, since some have a node down.

**Cost.** `disputes` fails until a lost node is retired, as that may hold a version.
