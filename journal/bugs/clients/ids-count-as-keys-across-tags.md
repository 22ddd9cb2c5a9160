# A transaction of 2,601 keys is refused for naming over 5,000

**Found by** the independent test of transactions. Open.

**How it shows.** An `EXEC` of 2,600 `ONCE` writes in one tag, and one in another, gets `ERR` if the second tag is its home. Nothing is written.

**Cause.** The check of a `Lock` counts ids and the list of locks as keys.

**What failed.** We bounded keys and ids apart. The script then held, but a test with 4,999 such writes showed that their locks were never freed, and the range kept changing its leader. `Finish` changes two rows for each lock, and copies refuse an entry of over 10,000. That is why ids were counted, so the change is undone. A fix must double that bound, which also limits what a lying leader can log, or finish a tag in several entries.

A repeat of such a transaction that was made through another router does [get its first reply](repeat-across-tags-gets-err.md).

**Test.** The script of this name, which is expected to fail.
