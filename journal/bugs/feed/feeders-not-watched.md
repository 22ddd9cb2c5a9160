# `status` and `health` knew nothing of feeders

**Found by** the known issues, and the second independent test of clients.

**How it showed.** No tool gave a feeder's version, or warned that its certificate was ending, or that it still let in a user whom the routers had removed.

**Cause.** A feeder has a reader's key, and approvers left readers out.

**Fix.** The status lists the charter's feeders. One that serves consumers reports its users, its certificate and any failed reload, as a router does.

**Test.** `health_watches_a_feeders_users_as_it_does_a_routers`, and the script `status-omits-feeders-version`.

**Cost.** A feeder with a users file of its own now makes `health` warn.

**Left.** Changes to a feeder's users are not in the command log, since the rules take those only from routers. They show only as `users-differ`, while they last. I did not try that change of the rules.
