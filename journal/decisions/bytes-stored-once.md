# Storing a write's bytes once

> **Speed and scale.** It would save 1 to 2 µs of a write's 21, so it is not built. What a write of 8 µs needs instead.

**Problem.** A write costs 17 µs at `5afc9e75` and 21 now, and the aim is 8. Each copy moves a value about eight times. The plan was to let the batch that arrives be the log's record and the store's buffer, for an estimated 1.45 times.

## The roofline

For a write of 350 bytes on three copies:

| Work | µs |
|---|---|
| 24 moves, at 5 GB/s as if all missed the cache | 1.7 |
| Three hashes for the chain, by SHA-256 | 1.0 |
| Three records encrypted | 0.4 |

So the moves cannot be half of a write. The profile agrees: copying and allocating in the nodes' loops take 7.7% of all samples, and applying, which mostly waits for memory, 4%.

## The skeleton

[The patch](bytes-stored-once.patch) gives the skeleton of the protocol a chain, promises between followers, and a leader that syncs first. It can also make the product's five further moves, and keeps each copy for as long as the product does.
These are three runs of 3 s, with only writes, on six cores of [the same machine](../measurements/where-the-speed-went.md#method) on which the product took 21.

| | Thousands a second | CPU for each, µs |
|---|---|---|
| As it was | 816; 880; 831 | 5.8; 5.4; 5.6 |
| Promises, and two syncs in a row | 729; 681; 760 | 6.2; 6.6; 6.1 |
| Those, with a chain by BLAKE3 | 569; 601; 692 | 7.3; 7.1; 6.2 |
| Those, with a chain by SHA-256 | 672; 678; 715 | 6.5; 6.5; 6.2 |
| That, with the product's moves | 469; 533; 548 | 8.4; 7.7; 7.4 |

**The guess was wrong.** With every move that the product makes, the skeleton still needs under 8 µs, and the moves are 1.2 to 1.9 of them. Removing them all would gain under a tenth.
It would also tie the store's memory to the log's, so that one live row keeps a whole message.

SHA-256 saves about 0.6 µs there, as [the timing of the hash alone](one-history.md#cost) had said. The chain now uses it for entries of up to 4 KiB. That is too small a gain for our runs of the product to show.

## Where the other 13 µs are

The skeleton has one log for each leader, so a turn's writes share one record, one promise and one acknowledgment. The product has those for each range, and under spread traffic a range seldom has more than a few writes in a turn.
Each batch then takes about twelve calls of a copy, each with its own settling and output. Merges and checkpoints take another 4 µs, and the skeleton has none. No function of ours has over 4% of the samples.

## The plan

In the order of what each should give within 10 ms. Only the first figure of each is measured.

1. **Atomic `MGET`.** Its first version was the largest loss, and what is left of that is not measured. `Unchanged` is now answered in place. Its driver should take encoded commands and replies, as a plain read does, and `Point` should be answered in place.
2. **Reads that wait for an owed write,** which cost 10 to 25%. Both copies work the read out, and then do so again through the general path. A follower that owes a write could keep the request, and send a second opinion unasked when it has passed that. The leader could do the same for any write to the keys that it has sent. The router would then need no second request. For a listing, the first answer should be left out.
3. **`SCHED_IDLE` for checkpoints and merges,** for 15% of p99. A thread can leave that class only if `RLIMIT_NICE` allows, so use it only then, and set that limit in the systemd unit. The thread that gives loops their cores already reads each thread's waiting time, and can take a starved one out again. It must do so within the 400 ms after which a node is silent, since such a thread may hold the store's lock. Yielding gained less.
4. **One record in the log for a turn,** and one note for all of a turn's acknowledgments, promises or words that a leader has synced. The last should skip the checks that an append with entries needs.
5. Then the moves.

Eight µs is 1.5 above the skeleton, which stores nothing. With a store on disk, 12 is a likelier end.
