# An `EXEC` that a change of rights aborted kept its watches, and was not logged

**Found by** the independent tests of clients and of the gateway.

**How it showed.** The connection's next transaction, which watched nothing, got nil and wrote nothing. The access log had no refusal. A write-once rule that had been lifted also still bound a queued write.

**Cause.** The watches were kept on purpose, so that [a repeat could not run unguarded](aborted-exec-loses-watch.md). The second check of the queue dropped its reason, and never took a restriction off.

**Fix.** The watches count as lost, so the next `EXEC` gets `EXECABORT`, whatever it holds. The same goes for an `EXEC` that gets `NOAUTH`. The reason is logged, and the queue is checked as its client sent it.

**Tests.** `an_exec_that_a_lost_right_aborts_is_logged_and_uses_up_its_watches` and `a_queued_write_is_free_of_a_rule_that_has_been_lifted`. Three tests of new passwords now expect `EXECABORT`, and still that nothing is written. The scripts are `aborted-exec-keeps-its-watches` and `lapsed-transaction-unlogged`.

**Cost.** Such a transaction must begin again at `WATCH`, as the manual already said.
