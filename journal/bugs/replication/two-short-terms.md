# A range stopped for good after restarts amid two short terms

**Found by** `proofs` seed 130002657, one of 6,000 seeds. No one lied. **The range now asks for operators. It still does not go on without them.**

**How it comes about.**

1. A leads, logs an entry, and fails before it has sent it. C is elected with B's vote, and fails in the same way.
2. A and B return. B recovers without C, so it fetches A's entry.
3. Both restart again before either is elected, and C returns.

C now has the best log, so A and B must take it to recover. But each doubts the entry that it would have to drop: it may have confirmed it to a client with the other, while C was out. Each names its doubt to the other, so neither doubt ends. Nothing showed in `status`.

We had held that every promise is in every later leader's log. That is true of promises, and not of doubts, since a recovering copy can fetch an entry after it has voted for a log without it.

| Cure | Verdict |
|---|---|
| Drop the entry on C's word | Unsafe. A C that lies about its log looks just the same, after A and B have confirmed the entry |
| A and B recover without the best log | Unsafe unless both disks are proved. And C would then win each election, and commit nothing |
| Fetch only from a holder of the best log | No help in step 2, where A has the best log that answers |
| Doubt no trailing opening of a term | It would cure this seed, but not a stranded write. We did not model it |
| Store how far each copy has passed | A sync more for each write |
| **Show the copies as `WAITING`** | Built. Operators' word already counts as one of the two that overrule an entry, and C is the other |

**Tests.** `known_issue_a_range_needs_no_operator_after_restarts_amid_two_short_terms`, the scenario after it, and the planted bug `stuck-recovery-hidden`.
