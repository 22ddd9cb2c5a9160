# Connections were closed as strangers' with replies owed

**Found by** the independent tests of clients and of the gateway.

**How it showed.** After a new password, 145 of a user's 400 busy connections were closed, and redis-py ran an `INCR` twice. A client whose every pipeline was `AUTH`, a write and `RESET` was closed after 60 s for not logging in, with the same result.

**Cause.** The gateway asked only whether a connection had a login at that moment. One without was held to the strangers' budget of memory and their time limit, and either closes it at once.

**Fix.** A connection that has had a login is no stranger until its client has paused without one. Until then its memory counts as a user's. If it never pauses, it is stopped after 60 s as at a SIGTERM, with all its replies.

**Tests.** `a_client_that_logs_in_and_out_between_ticks_is_no_stranger`, `a_removed_user_that_never_pauses_gets_its_replies_and_is_then_closed` and `a_pipeline_that_has_begun_to_run_is_answered_to_its_end_wherever_it_pauses`. None passed without the fix. The scripts are `new-password-closes-busy-pool` and `login-timeout-cuts-resetting-client`.

**Cost.** In a full router, a removed user's busy connections give way to newcomers only after those 60 s.
