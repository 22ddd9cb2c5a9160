# A transaction of 2,601 keys was refused for naming over 5,000

**Found by** the independent test of transactions.

**How it showed.** An `EXEC` of 2,600 `ONCE` writes in one tag, and one in another, got `ERR` if the second tag was its home. Nothing was written.

**Cause.** A tag that is not the home locks its ids too. `Finish` changes two rows for each lock, and copies refuse an entry of over 10,000. So the check of a `Lock` counts ids as keys.

**What failed.** We first bounded keys and ids apart. The script then held, but with 4,999 such writes the locks were never freed, and the range kept changing its leader.

**Fix.** A tag with over 5,000 rows becomes the home, which takes no locks. A transaction has 10,000 rows at most, so no two tags are that large. Two can have exactly 5,000, so an entry may now change 10,001 rows: those, their locks and the list of them.

**Test.** `a_transaction_of_the_most_keys_runs_though_each_has_an_id`, which failed without the fix. The test of a liar's oversized entries moved by that one row. The script has this file's name.

**Cost.** Such a transaction may lock a busier tag than its home.
