# Three small faults of a session

**Found by** the independent test of clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A refused change of a write-once key was not logged if its client hung up first | The record waited in the session, which ended with the socket | The connection's slot keeps such records until their results are back. For a batch, one line stands for all, without a key | `a_refusal_is_logged_though_its_client_has_gone` |
| A transaction that could not be logged got `EXECABORT`, whose advice is to change the request | Every error of `EXEC` was wrapped | It gets `NOLOG` | `a_transaction_that_cannot_be_logged_says_so` |
| One user's 10,000 cursors at long keys ended everyone's scans | The oldest cursor went, whoever had it | The user who holds the most loses its own oldest | `the_oldest_cursors_are_forgotten_and_their_numbers_never_reused` |

**Cost.** A cursor is found by a search in each user's list.
