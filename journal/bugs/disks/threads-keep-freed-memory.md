# Long keys took a node to 231 MiB of 128

**Found by** the independent test of the store, with long keys, listings and tables that were not in the page cache.

**Wrong guesses.** It looked like a leak, or like more of [the uncounted keys](long-keys-memory.md). Two heap profiles found nothing, and were thought to have missed the peak.

**Cause.** A profile that was taken at each new peak of the process's size had 52 MiB of live objects in a process of 216. The allocator keeps pages for each thread and size, and only that thread can give them back. A node has up to 30 readers, whose results the event loop frees. The thread that watches the size gave back only its own.

**What failed.** The allocator's settings for keeping and reclaiming full pages, and for committing on demand: 193 and 200 MiB.

**Fix.** Once the node has been near its setting, every thread of the store and the event loop give back their own, between tasks and while idle. The same load then took 132 MiB, of which the debug program's code was 29.

**Cost.** A waiting thread wakes four times a second.

**Test.** `a_thread_that_waits_for_work_goes_on_tidying`, and the script `listings-take-node-past-memory`.
