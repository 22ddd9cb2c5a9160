# The store's share of a turn

> **Storage.** A buffer that is sorted only for a scan, and cold lookups in batches. **Not met:** a read's budget, and the rate of cold data.

**Problem.** The hot path's budget gives the store 600 instructions for a read and 4,000 for a `SET`, over all copies. It took 7,900 for a `SET` and
31,600 for a posting. A put allocated a row, was sorted and merged several times on the event loop, and was freed by the checkpoint's thread. A lookup that
missed the cache, as every new `ONCE` id does, went through up to 256 unsorted rows.

**Method.** Instructions are those below the store's entry points in `scripts/costs`, with 1,200 ranges. Valgrind counts a long `memcpy` or `memset` as one instruction
for each byte. The machine was saturated throughout, so nothing here was timed unless it says so.

| Instructions, all copies | Before | After | Budget |
|---|---|---|---|
| `SET` | 7,900 | 2,700 | 4,000 |
| Posting | 31,600 | 13,000 | |
| Listing of ten rows | 102,000 | 56,000 | |
| Cached read | 720 | **750** | 600 |

Of the gain for a `SET`, 900 are the node's, which no longer prefetches keys that it only writes. **The read is above its budget.** It is hashed and probed twice,
for the prefetch and for the lookup, and its value is handed out with a reference count. The node's loop of reads evaluates through the same code as every
command, and has no use for a borrowed value. The count had risen to 1,130, until the lookup was inlined by force and rows were prefetched with the processor's own instruction, not by loading them.
The posting and the listing were counted before that.

## The buffer

| Option | |
|---|---|
| Sort on a thread of its own | The cores are shared, so moving work saves none |
| Keep one allocation for each row, in a list | It is freed by another thread, and the loop's allocator then walks cold free lists |
| A lock around the buffer | A reading thread that loses its core would hold up the loop |
| **A log of rows in chunks, with a hash table, sorted only for a scan** (`d502a09`) | **Chosen.** Alone: a `SET` from 7,900 to 4,000, and a posting from 31,600 to 14,200 |

The table's slots are atomic words, so background reads share it with the loop. One that finds a row later than its own moment falls back on the sorted order, which all share too.
Cached rows are now the cache's own, and are overwritten in place. Bulk copies, the filter of written keys and the notes of old values each had a structure, and now use the log.

It costs something too. The checkpoint's and the merging thread's instructions for a row rose from 570 to 840, since the sort is theirs. An overwritten row takes room until the checkpoint. And a rare
listing under heavy writes waits, on another thread, for all to be sorted that was written since the last one.

**Listings** read and verified a block of every run at each call. A cache of such blocks, with a 32nd of the store's memory, is most of their gain. The rest of their cost is the search
in each run and each sorted array. A filter of prefixes would spare most runs, and would need a new format.

## First touches of memory

We expected faults on new huge pages, but the thread that keeps memory ready already took those. Each loop had about 70 faults a second, on small pages in the middle of the heap,
and a third of the heap was not in huge pages. A trace of `madvise` showed that memory which was freed before the node had set its long delay was due back after four seconds, and that
all that was free by then went with it, on the loop and partly in pieces of 64 KiB. The node now has that done at once, and then gives nothing back under load.

**Wrong guess.** We took that for the cause of the small pages, and the commit says so. Afterwards a third of the heap was still in small pages, with no call of the node's to explain it, so
this machine's kernel seems to split them by itself. The loops had 4 to 13 faults a second in one later run, but at half the rate of requests.

A router gave freed memory back within seconds and faulted it in again, 40 times a second. It now keeps it, and had one fault in 8 s.

## Writing tables

A test of the writes alone, with three writers of 120 MB/s beside three logs that sync:

| | Kernel's ns for each byte, two runs |
|---|---|
| 64 KiB at a time, unaligned, with a sync for each 512 | 1.19, 0.99 |
| **512 KiB at a time, aligned. Chosen** | 0.71, 0.71 |
| The same, starting the disk without a sync | 0.72, 0.67 |
| Past the page cache | 0.40, 0.38 |

The last would send listings to the disk after each checkpoint, so it stays for stores that do not fit the page cache. The logs' p99 was 3 to 10 ms with any of them and with none,
so this machine could not show their effect on syncs.

## Cold data

Three nodes of 160 MiB with 1.35 GB each and 1,200 ranges, out of the page cache, were offered 30,000 operations a second, 80% of them reads of any key. One run each, of 6 s:

| For each operation | Reads of blocks | Read calls | KB from the disk | Switches of reading threads |
|---|---|---|---|---|
| Before | 1.8 | 3.6 | 24 | 1.93 |
| A turn's lookups go to one thread, which starts the disk on all first | 1.9 | 3.8 | 25 | 0.41 |
| And indexes and filters may take twice the memory | 1.8 | 3.6 | 16 | 0.27 |
| The least, with two copies | 1.6 | | | |

Each block takes two calls, one that starts the disk and one that waits. At half that rate batches are small, and the switches stayed at 2.2. Most reads above 1.6 should be filters that pass in error, so they now have
14 bits a key and not 10; that was not counted.

**No run served that rate within 10 ms.** The disk, which others were using, gave 53,000 to 80,000 direct reads a second of any size up to 12 KiB, and the rate needs 48,000 at least. At 15,000 a second, one run with batches had
a p99 of 6.5 ms. `io_uring` would take one call for a batch, but its bindings need `unsafe`, and containers often forbid it.

## Deleted

| Mechanism | Why it is not needed |
|---|---|
| Scans remembered stretches of tombstones | The merging thread cuts those out just after their checkpoint. Until then, each listing now crosses them, not only the first |
| Half-dead tables were merged apart from their run | The same, and the tests of space pass without it. `store_age` was not run again |
| Threads that fetched old values for a checkpoint | It starts the disk on 16 at once, as lookups do. It was 512 reads on eight threads; neither was timed on a cold store |
| A table of recent notes of old values | The buffer's own table finds a note. A hot key is now noted once for each checkpoint |
| Reading threads woke each other in turn | They get a batch or two in a turn |
