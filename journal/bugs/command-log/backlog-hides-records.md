# A backlog kept purges and users out of the audit, while `health` was ok

**Found by** the independent tests of the control plane and of large clusters.

**How it showed.** After 100 empty purges with ends of 4,000 bytes, or 6,000 new users, `audit` showed neither a real purge nor its user. By arithmetic they would have come hours later.

**Cause.** Past a burst, a process records 32 bytes a second, in order, and nothing reported its queue. Users' records also counted toward the bound past which purges lose their ends.

**Fix.** A process whose acts wait for room raises `records-delayed` every 10 s. That gives their number, and the latest users who purged or were changed. Approvers keep it, so it outlasts the router's folder. Users' records no longer count toward that bound.

**Left.** The records themselves come as late as before. The rate is what keeps a stolen key from filling the log. Refusing purges meanwhile would let a large users file stop them for hours.

**Tests.** `purges_that_wait_for_room_in_the_log_are_reported_with_their_user`. The scripts are `long-purges-hide-later-ones-from-audit` and `many-users-hide-purger-from-audit`.

**Cost.** A new kind of alert.
