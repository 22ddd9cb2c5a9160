# One tag with a long name let a neighbour's command stall every copy

**Found by** the independent test of the store, on real processes. 0.3.0 had it too.

**How it showed.** Beside 250 ids under a tag of 4,000 zero bytes, a repeated transaction of 5,000 commands held every node's loop for 2 to 3.5 s.

**Cause.** A section had 256 blocks however long their keys, so its index reached 2 MiB. The cache had four shards for each core, and silently turned away whatever outweighed one. Each lookup read and decoded that index again.

**Fix.** A section also ends at 128 KiB of keys, and a block is at least eight times as large as its first key. A shard has at least 4 MiB, so indexes that earlier releases wrote are cached too.

**Tests.** `long_keys_do_not_make_each_lookup_of_a_neighbour_read_an_index` in `io/disk`, and the script.

**Cost.** Small nodes have fewer shards. The format is the same.
