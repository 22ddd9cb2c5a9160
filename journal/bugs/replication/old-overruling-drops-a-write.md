# An old word that an entry was overruled lost a write

**Found by** seed 38541 of the test that runs a liar beside the real Raft, among 30,000 new seeds.

**How it showed.** A lying leader gave A and B different entries 4. B told A that it had gone on without A's. That answer was slow. In the same term B then noted A's entries through 6, so A passed them, and a write was answered.
A restarted, and heard of the next term. Only then did the answer come. It released A from its doubt, and A replaced its entries with B's.

**Cause.** A believed such a word if its own term was later than its log's. What matters is the term in which the word was said.

**Fix.** The answer's term must be later than every entry of the log.

**Test.** That seed, as `a_late_word_that_an_entry_is_overruled_releases_nothing_that_was_passed_since`, and the planted bug `believe-old-overruling`. A change of the protocol can alter the seed's course, so run the planted bug after one.
