# A backlog kept purges and users out of the audit, while `health` was ok

**Found by** the independent tests of the control plane and of large clusters.

**How it showed.** After 100 empty purges with ends of 4,000 bytes, or 6,000 new users, `audit` showed neither a real purge nor its user. By arithmetic they would have come hours later.

**Cause.** Past a burst, a process records 32 bytes a second, in order, and nothing reported its queue. Users' records also counted toward the bound past which purges lose their ends.

**Fix.** A process whose acts wait for room raises `records-delayed` every 10 s. That gives their number, and the latest users who purged or were changed. Approvers keep it, so it outlasts the router's folder. Users' records no longer count toward that bound.

**A second fix.** Each user's purges and each key's acts now wait in a line of their own, and changes of users in one more. A record takes the first of every line before the second of any. Once the room is used up, records are 2 KiB in place of 16, so the next follows in 90 s and not 9 minutes. So a purge waits for no list of users and for no one else's flood, beyond one turn. With the longest ends a turn takes about 5 minutes. A long list of users takes a third longer.

**Left, and why.** An act still waits behind its own line. The log takes 32 bytes a second from a process, which is what keeps a stolen key from filling every approver's disk, and a user can ask for more than that. So something must give:

| Way | Why not |
|---|---|
| Refuse a user's purges while its line is long | Honest bulk deletion would get one purge in 3 s, and less with long keys |
| Only count the excess | The ends are then lost for good, in place of coming late |
| Newest first | The flood then follows the real purge |

**Tests.** `a_purge_waits_behind_no_other_users_purges_and_no_list_of_users`, and `purges_that_wait_for_room_in_the_log_are_reported_with_their_user`. The scripts are `long-purges-hide-later-ones-from-audit` and `many-users-hide-purger-from-audit`.

**Cost.** A new kind of alert.
