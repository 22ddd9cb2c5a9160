# `health` said ok about a router that had trouble with its files

**Found by** the independent tests of links and logins, and of the router's fixes.

**How it showed.** After a certificate chain on one line was reloaded, `health` listed nothing of that router. And after a users file with no user was reloaded, no one could log in, and `health` said `ok`.

**Cause.** The first error quoted the whole line, which took the router's report past its limit, so none was sent. Only the approver cut sentences. Errors no longer quote files, so the script had begun to pass, but a long path or user's name would still have done it.
Nothing looked for the second case.

**Fix.** The router cuts each sentence by the approver's own rule. `health` has a new problem, `no-users`. The empty file still takes effect, since refusing it would keep a removed user in.

**Tests.** `no_error_is_too_long_for_the_report` and `health_names_a_router_that_has_no_users`.

**Cost.** None.
