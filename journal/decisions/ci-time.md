# The time that every check takes

> **Checking.** Steps side by side. **Later reversed in part.** Test programs now [run side by side](steady-tests.md#the-time) too.

`.ci/run` took 1,296 s from a clean checkout on a 32-core AMD EPYC virtual machine, by its own step times:

| Step | Seconds | Of which building |
|---|---|---|
| Lints | 47 | 40 |
| `cargo test --workspace` | 501 | 82, and then the program again, inside the first test that needs it |
| S3 | 31 | 24 |
| Clients | 256 | 189 |
| Console | 90 | |
| The release build with the drills | 214 | 213 |
| Promises | 157 | |

Three of those builds repeated another. Cargo chooses features for the set of packages that a command names, so naming a
different set builds shared dependencies again, and for a release that means the whole link-time optimisation.

Each profile is now built once. The release build runs during the lints and tests, as it spends most of its time on two
cores. The three steps that use it run side by side, each with one cluster at a time. A clean checkout of
`9161173` then took 641 s, on 24 of the cores.

## Not chosen

- **Thin link-time optimisation.** The independent check should judge the program that users build.
- **Running test programs side by side,** or the last three steps beside them. The fault tests and drills already run a
  cluster for every four cores, and would be starved.

## Again, at 1,900 s

At `99e6cc69` a cold run took 1,900 s and a warm one 1,415. No record of the steps' times was kept, so this order comes from reading what waited for what. **Its gain had not been measured when it was written.** A run now ends with a table of each step's start and end.

| Step | It waited for | Now |
|---|---|---|
| The cold build of the tests | The lints: two runs of clippy, and the planted bugs' check | Beside them. The lints have a target folder of their own, since Cargo locks one |
| Installing cargo-nextest | The lints and the tests' libraries, and all tests waited for it | Starts first |
| The seeds, which take every core | The optimised programs | Start when the tests are built |
| The count of copied bytes, which has a build of its own, and the install from packages | All Rust tests | Beside the seeds |
| The scripts of open bugs, which take up to 300 s each | Everything, with most cores idle during the longest | Beside the seeds. No outcome of theirs fails a run |

So one crowded stretch holds all that cannot fail for want of a core. The tests with clusters follow it, and have the same neighbours as before. The price is that an open bug's script now more often fails its set-up, so read those outcomes from `.ci/bugs --open` run alone.

We did not put the short scripts beside the clients and the promises, or start more than eight clusters at once. Either would crowd checks that have bounds on time.

A failed step no longer ends the run, and neither does a failed check within `lint`, `clients` or `console`. Two steps could also start `apt` at once, which fails the second, so they now take turns.

## Again, at 2,574 s

The parts of two runs on a quiet machine came to this. The stretches followed each other, and in most of them most cores were idle.

| Stretch | Seconds | It was bound by | Now |
|---|---|---|---|
| Building the tests | 204 to 234 | Cores | The same. The lints yield to it |
| The seeds | 1,119 | Its 19 tests ran one at a time, and each ended with one slow seed. One searched 200 seeds for a known issue | Eight at once, on idle cores. [That issue is fixed](../bugs/repair/stream-to-the-unseated.md) |
| The other Rust tests | 999 | Eight clusters at once, and eight places for all the tests that only compute | Those that read no clock have left it |
| Clients, console, promises, S3 and the upgrade | 338 and more | Their own waits | Beside the tests with clusters, three at a time |
| The short scripts | About 250 | 2,827 s of scripts in 17 places, after two that ran alone | One runs alone |

All that runs in simulated time now has the kernel's idle policy, and lasts for as long as it needs. Unlike `nice`, that policy gives up a core at once, and a waking process takes such a core for a free one.
So a cluster's neighbours of equal rank are now up to four more clusters, where they were eight tests that compute. The optimised builds and the open bugs' scripts still end before the first of them starts, since they load the disk.

We expect about 1,700 s. **No whole run had confirmed that when this was written.** Each test's time is now kept in `target/nextest`.

Not chosen: more than eight tests with clusters at once, and remembering which signatures the simulator has checked. Those are a third of a seed's time, but the cache would be in the product's own check.
