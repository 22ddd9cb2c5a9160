# The example ledger made a debit whose credit it could never post

**Found by** the independent test of clients.

**How it showed.** Two payers used one transfer id of 250 bytes. The second credit's id, which names its payer, passed the 256 bytes that `ONCE` allows. The money stayed in the outbox, and `recover()` raised at that note for ever, before later accounts' notes.

**Cause.** What ends a posting has a longer name than what began it. Reading showed the same for settling a hold and for reversals.

**Fix.** An id that is too long for `ONCE` is hashed, which also frees notes that are stranded already. Names and ids are bounded before any money moves, so that every later key fits. `recover()` tries every note, and then raises the first refusal.

**Tests.** `test_whatever_a_long_id_begins_can_be_ended` and `test_a_note_that_is_refused_holds_up_no_other` in `tests/clients/test_ledger_ids.py`.

**Cost.** An account's name may have 512 bytes, and an id 2,048.
