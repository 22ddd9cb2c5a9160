# The example settlement account lost a posting with a fractional date

**Found by** the independent test of clients.

**How it showed.** A posting that was dated with `time.time()` succeeded, and no balance ever showed it.

**Cause.** Dividing a float gives a float, so the book was named `{bank@29000000.0}`, which nothing reads.

**Fix.** Every date becomes a whole minute in one place, and a book's name refuses anything else.

**Test.** `test_a_date_with_a_fraction_goes_to_the_same_book` in `tests/clients/test_settlement.py`.

**Cost.** None. Money that is in such a book already stays there.
