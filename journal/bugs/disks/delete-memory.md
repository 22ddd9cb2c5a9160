# Deletes of cold, large values took a node to twice its memory

**Found by** the independent test of the store, on real processes.

**How it showed.** A pipeline of 80 `DEL`s, each of eight values of 1 MiB that were not in the page cache, took followers of 256 MiB to over 500.

**Cause.** A background lookup hands its rows back for the cache. That was bounded at 256 rows a lookup, whatever their size, and thousands of lookups may wait. A rehearsal also read every key of a command that would be refused for reading too much.

**Fix.** All rows that wait to be handed back share one bound in bytes. The loop reads any other from the page cache. A rehearsal stops where its command would.

**Tests.** `lookups_hand_back_only_a_small_part_of_the_memory` in `io/disk`, and the script, whose peaks are now 77 MiB.

**Cost.** A large row may be decoded twice.
