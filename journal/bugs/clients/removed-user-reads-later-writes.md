# A removed user went on reading new values

**Found by** the independent test of clients.

**How it showed.** A user pipelined reads of a large value and a balance, and fetched them slowly. It read a balance that was written 15 s after its removal. `EXEC` also told a user that a watched key had changed which it could no longer read.

**Cause.** Rights were checked only when a request started, and a read may wait for as long as large replies flow.

**Fix.** When a user loses any right, every command of its that has not left fails with `TRYAGAINLATER`, and a listing takes no further step. The resend is checked as usual. `AUTH` and `RESET` wait for earlier requests, or a user could hide its queued reads behind another login. `EXEC` checks its watched keys.

**Not chosen.** Checking each waiting command again would spare the allowed ones. But those are encoded or divided by then, so it would take a second set of checks.

**Tests.** `no_command_leaves_once_its_user_has_lost_the_right_to_it`, `a_listing_takes_no_further_step_once_its_user_is_removed` and `exec_does_not_tell_of_a_watched_key_that_its_user_may_no_longer_read`. The script is `removed-user-reads-later-writes`.

**Cost.** Waiting commands that are still allowed get `TRYAGAINLATER` too. A pipeline takes a round trip for each change of user in it.
