# Replies that a stuck read had held up made go-redis resend

**Found by** the independent test of the clients.

**How it showed.** A pipeline had a read of a range that was down, a debit, and 20 MiB of reads, at 100 Mbit/s. The debit was made four times.

**Cause.** The router reckoned that a reply which leaves within 3.75 s is in time. But go-redis's one timer covers all replies' way to it, and they had all waited for the first.

**Fix.** On a connection of go-redis that has written, a read of 1 KiB or more that is a second old gets `TRYAGAINLATER` if it could not arrive in time at 10 Mbit/s, behind what is waiting already.

**Test.** `large_reads_that_a_stuck_one_has_held_up_give_way_to_the_reply_to_a_write`, which failed without the fix. The script has this file's name.

**Cost.** After a failover, such reads may be refused though a fast link would have carried them.

**Left.** A pipeline whose replies need over 5 s of the link, with no delay of the router's, is still resent.
