# A node's key could make a turn take 53 ms, with notes for a copy that is not there

**Found by** CI, where `costs::no_key_makes_a_long_turn_or_takes_a_process_past_its_memory` failed once. Its limit is 50 ms of the thread's own time.

**How it showed.** The test sends 4 MiB of zeros as notes, which decode as empty appends for a copy that does not exist. Twelve links fight over the one key, so the batch was read in only 1 of 13 runs on our machine.
In that run, timers around each part of a turn showed 10 ms as the batch arrived, 11 ms more in the same turn's flush, and then 10 ms in each turn. Those are unoptimised programs. CI's own run had no such timers, so that it failed this way is an inference from the key that it names.

**Cause.** There were two.

- A sender got its room twice in the turn in which a batch came: once on arrival, and again from the queue.
- A note that leaves the usual path is decoded twice and looked up in the map, about 0.6 µs in that build, but it was counted like a heartbeat.

**Fix.** The queue skips a sender in the turn that made it wait (`unread.rs`), and such a note counts as four. The first turn now reads 4,096 of them, where it read 32,768. The test that failed is unchanged.

**Test.** `appends_for_a_copy_that_is_not_here_are_read_4096_to_a_turn`, among the node's `liars` tests, counts turns and times nothing. It saw one turn before the fix, and sees eight.

**Cost.** An honest batch of over 4,096 notes that are not all usual takes more turns, which follow each other with no wait. That was not measured.

**Wrong guess.** We first suspected the machine, since a virtual one can count its host's stalls as a thread's time. That can still fail the test: reading and writing the other large messages took up to 11 and 8 ms.
