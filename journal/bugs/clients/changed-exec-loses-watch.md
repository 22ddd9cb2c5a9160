# A repeat that was changed, or had others behind it, ran without its `WATCH`

**Found by** the review of what [the first fix](resent-exec-loses-watch.md) had left, and confirmed by `changed-exec-loses-watch`.

**How it showed.** A watched `EXEC` got `TRYAGAIN`, and its repeat overwrote another client's deposit. It did so if a stamp in it had changed, or if a `WATCH` or `UNWATCH` had been pipelined behind the `EXEC`.

**Cause.** The connection remembered one failure, knew its repeat only by its operations, and forgot it at any `WATCH` or `UNWATCH`, though the client had sent that before it could know.

**Fix.** It remembers each failure, up to 4,096, with its tag. A request that came before the failure's reply had left makes it forget none. The same operations abort once, and so does the next other transaction on that tag, as after a failed `WATCH`.

**Tests.** The last three in `data/resp/tests/session/failures.rs`, and one case of the first fix's test, which [had asked for the bug](../../measurements/changed-tests.md). All failed before the fix but the last, which guards against needless aborts.

**Cost.** If a client gives up such a transaction and sends neither `WATCH` nor `UNWATCH`, the connection's next one on that tag gets a needless nil.

**Left.** A `WATCH` on that tag, or an `UNWATCH`, that is still on its way when the error leaves cannot be told from a new beginning. Nor can a changed repeat be told from a new transaction once the client has gone on to watch another tag. [A later fix](empty-exec-loses-watch.md) narrowed that, and [the nil proved harmful](nil-drops-innocent-transaction.md).
`known_issue_a_watch_that_crosses_the_error_of_an_exec_does_not_let_its_repeat_run` and `known_issue_a_changed_repeat_of_an_exec_aborts_after_a_watch_on_another_tag` show them.
