# A stopping router ignored a user's removal

**Found by** the independent test of the router's fixes. [The longer stop](sigterm-outruns-pipeline.md) had caused it.

**How it showed.** A user that was removed after the router's SIGTERM read values that were written 25 s later. SIGINT could not hurry the stop. And a stop closed a reader after 10 s, though it was still fetching.

**Cause.** The stop looked at no signal, which had not mattered while it took 5 s. It also used the rule for closing readers when memory is short.

**Fix.** A stopping router still obeys SIGHUP. SIGINT ends it within 5 s, as it did before. Only a client that moves no byte counts as hung.

**Tests.** `a_user_that_is_removed_during_a_stop_gets_nothing_more`, which cannot be written against the former `stop`. The script is `stopping-router-ignores-removal`.

**Cost.** After SIGINT, a slow pipeline can still be resent. Any user can now hold a SIGTERM up for five minutes.
