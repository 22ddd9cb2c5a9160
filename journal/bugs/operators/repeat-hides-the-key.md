# An alert lost the key on which copies differed

**Found by** CI, in which `a_balance_that_is_altered_on_its_leader_lets_no_overdraft_through` failed once, after many passes.

**How it showed.** `answers-differ` said "for a repeated write", where the manual promises the key.

**Cause.** An alert shows its latest report. The followers had named the key. But the router got no confirmed reply, and sent the payment again. The entry for such a repeat held only its ticket and its reply, so the copy that differed on it had no key to name, and its report took the place of theirs. The test passed whenever it looked before the router's retry.

**Fix.** A repeat's entry names its write's key. That also names the key where only a remembered reply is altered.

**Wrong guesses.** Keeping an incident's first report would depend on the order in which nodes' reports reach an approver. Staying silent about a repeat after one's own dissent misses the altered leader, which has not dissented, and meets the repeat as a follower.

**Test.** `a_repeat_on_which_copies_differ_is_reported_with_its_key`.

**Cost.** A new kind of entry in format 5, which is longer by one key. A lying leader chooses the key that such a report names.
