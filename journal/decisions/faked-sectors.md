# The real log and store on faked sectors

> **Checking.** One file interface, a file system in memory, and a scheduler that runs one thread at a time. One mode of the cluster's simulator runs on them.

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

Each turn is a switch between threads, so it is slow: 400 such seeds and two tests like them took two minutes on a crowded machine. So it is one mode of the simulator, and not all of it.

## In the cluster's simulator

The simulator's checks read each node's rows from the store in memory, in about twenty places. A real store belongs to its node, and may wait for a faked disk.

| For the checks | Why or why not |
|---|---|
| Let them read the real store | Each look would warm its caches, and so hide the cold paths that are worth testing. Not built |
| **Make every change to both stores** | Chosen. The checks stay as they are, and the store in memory becomes a model: each answer on the event loop must equal its answer, and each start must find exactly the rows of some checkpoint |

Reads on background threads are not compared with the model. Clients' histories and the comparison of copies check those.
Small files, free space and the run page are still those of the disk in memory. In place of altered rows and damaged spans, this mode flips one bit of any file. After that, that node's starts are no longer compared with its checkpoints, since salvage drops rows.

| Run | Result |
|---|---|
| 162 seeds | 11 failed, all as "cannot start". The simulator cut the power after a failed start, which lost the unsynced mark that asks for salvage, and then allowed no third start. A failed start is now only the end of a process. The eight that we ran again pass |
| 300 more | All passed. So this mode has found no bug in the log or the store |
| The log's sync taken out by hand | 8 seeds of 8 failed, within 14 simulated seconds |
| 6 seeds, twice each | Their whole traces were equal |

A seed takes 3 to 30 s if its threads share one core. On a crowded machine, most of the time goes in switching between them.

One seed seemed merely slow, and we blamed the switches. It was a loop with no end: the simulator restarted a hung disk before it had dropped the node, whose log then waited for that disk.

**The simulator still does not speak RESP.** Its clients hand commands to the router. Sessions have their own seeded tests, on an imitation of the cluster, and are compared with Valkey on real processes. Joining the two means rewriting the simulator's clients, and was not tried.
