# The real log and store on faked sectors

> **Checking.** One file interface, a file system in memory, and a scheduler that runs one thread at a time. The cluster's simulator does not use them yet.

**Problem.** The simulator replaces the whole log and store, so none of `io/disk` ran under a seed. Its own tests killed a process, which loses no unsynced write, or tore files by hand.
[Converting a disk](encryption-at-rest.md) had to survive a power cut at any step.

Fourteen files did their own I/O. They now call `FileSystem` and `OpenFile`, through a trait object. A type parameter would have spread through every structure of the store, to save one indirect call beside a system call.
The system calls stayed as they were, apart from replay's `pread`, since fault tests intercept them. Only the tables of formats 1 and 2 go around the interface.

| To make the threads repeatable | Why or why not |
|---|---|
| Fake the files, and keep real threads | Finds torn writes, but a failure cannot be run again, and each wait takes real time |
| Rewrite the background work as state machines | One thread and no switching, but it rewrites the checkpoint, the merges and the sync thread, which are tuned and tested as they are |
| **Real threads that take turns** | Chosen. `threads.rs` holds every spawn, wait and reading of the clock. Under `Turns` one thread runs at a time, a seed picks the next, and time passes only while all wait |

In production that costs a look at a thread-local for each wait or reading of the clock. A mutex is tried first, so an uncontended one costs the same. It was not timed apart from encryption.
The caches' hashes are seeded at random, so under a scheduler they get a fixed seed. Salts stay random, since nothing depends on their values.

After a power cut, each sector of `Sectors` holds anything that it has held since its last sync, and any subset of a directory's unsynced changes survives. That is harsher than ext4.
The log and the store passed 400 seeds of eight crashes each with no change. Three seeds that are run twice make the same changes, in the same order, from the same threads.

Each turn is a switch between threads, so it is slow: 400 such seeds and two tests like them took two minutes on a crowded machine. It should be one mode of the simulator, and not all of it.
