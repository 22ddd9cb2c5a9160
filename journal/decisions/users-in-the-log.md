# Users in the command log

> **The rules and the command log.** Routers log records as nodes do, and hold a purge until its user is on disk.

**Problem.** In a trial as a new user, `user add` and a SIGHUP gave full rights and left no trace in the audit. Purges named the router, and not the user.

| Option | For | Against |
|---|---|---|
| Operators sign users | No router's owner can add one | A router's key can write anything anyway. Removing a user would need two people and three approvers |
| The user's name inside the purge, for nodes to record | It cannot be lost | It is still the router's word. Old log entries are sealed over that command's encoding, so a second command would have had to join a dozen checks, any of which guards data |
| The router's own record | Nodes' numbering, budgets and saved queue serve as they are | It can be lost with the router's disk in the second or two before it is logged |

The last was built. Its first draft noted a purge in the background, so a kill just after the reply would have lost the name. Blocking the client's thread for a sync would have stalled its other clients. The purge now waits in the queue that holds writes for the access log, and purges that come together share one sync.

A router remembers the users that it has described, so a file that changed while it was down is recorded too. Nothing that derives from a password is logged, since a hash would let any observer test guesses.

A feeder reads the same users file, and records nothing.
