# A repeat was refused if its transaction had watches or other writes

**Found by** the review of what [an earlier fix](repeat-beside-read-gets-err.md) had left.

**How it showed.** On full disks, an `EXEC` of a `ONCE` payment that had been made and a plain `SET` got `DISKFULL`. If its reads had grown too large it got an error that says "not made".

**Cause.** Ids were looked up only if there were no watches and every write had one. The first replies were given only if all were found, and the reads then ran.

**Fix.** Every command with an id is looked up after a refusal for room or size, `TAGFULL` included. If all its writes are known, its watches and reads run as usual. Otherwise the known ids get their first replies, and each other command gets the refusal in its own place. Such a reply stops the connection's later writes as a whole refusal does, and a pipeline's batch that gets one is sent again apart.

**Not chosen.** `UNKNOWN` for the whole `EXEC` is true too, but asks for a repeat that would never end.

**Tests.** `full_disks_give_a_repeat_its_first_reply_beside_watches_and_new_writes`, `a_repeat_gets_its_first_reply_though_the_reads_beside_it_have_grown_too_large` and `what_is_left_out_beside_a_repeat_stops_later_writes_but_fails_no_neighbour_in_its_batch`.

**Cost.** A new fault, which only routers give, and one more pass over the reply to each batch of writes. Speed was not measured.
