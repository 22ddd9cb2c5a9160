# Behind `TAGFULL`, a delete overtook an aborted transaction

**Found by** the independent test of [the fix for lost watches](empty-exec-loses-watch.md), which caused it.

**How it showed.** A pipeline had two watched transactions on a full tag, and then a `DEL` of the key that the second sets. The second got nil, the `DEL` ran, and once the client had sent both transactions again the key was there.

**Cause.** The router took the second for a possible repeat of the first, and aborted it. An abort bars no keys, as `TAGFULL` does.

**Fix.** A transaction that the full tag's bar will refuse anyway is left to that bar. The first fix covered only those that add data, and the next independent test showed the same with one that deletes a refused key (`aborted-delete-lets-delete-pass`).

**Test.** `a_watched_transaction_behind_one_that_found_no_room_fails_likewise_and_bars_its_keys` and the test after it failed before their fixes. Both scripts then held in three runs of three.

**Cost.** None.
