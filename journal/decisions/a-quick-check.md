# A quick check, and tests on builds that are fast to make

> **Checking.** Two tiers, cargo-nextest in place of our own runner, and no fat link-time optimisation in any check.

## The problem

The only check took 1,147 s on 32 cores, and a release build seven minutes. Each checkout also claimed every core for its clusters, since the locks for turns lay in its own target folder.

## What we measured

All on one 32-core machine that others were building on, so these are upper bounds.

| Step | Seconds |
|---|---|
| A cold build of every test, in the `dev` profile | 79 |
| A cold build of the three programs with thin link-time optimisation | 79, against about 420 with fat |
| The 1,424 tests with no real process, 16 at a time | 272 |
| The slowest of them, 80 seeds of the simulator in a row | 226 |
| The same tests, with the seeds spread over all cores | 153 |
| The lints, warm | 15 |
| `.ci/quick` after a change to `base/types`, with cold lints | 372 |
| All 1,899 Rust tests, at a load of 50 to 70 | 720 |

So the warm quick check takes about 170 s and whatever must be rebuilt.

## Choices

- **cargo-nextest.** Our runner started test programs side by side, and knew by lists of folders which ones start clusters. nextest takes that from the graph of dependencies: an integration test of any crate that uses `testkit`. It also ends a test that hangs. It never retries.
- **Cores are declared.** A seeds test takes all of them, and goes first. At first a cluster took four of 32, which left the tests that only compute waiting until the last cluster had ended. It now takes three, with eight at once as before.
- **Thin link-time optimisation** for the checks in Python and JavaScript. [We had rejected that](ci-time.md#not-chosen), so that they would judge the program that users build. The two differ only in inlining, and figures are still measured on a release.
- **One folder of turns** for all of a user's checkouts.

## What went wrong

Raising the rules' version changed the hash of the tests' genesis, and so every drawn placement. One test of the rules had relied on a pair of nodes staying under its cap.

## Not done

CI still runs only the scripts of open bugs. On `5afc9e75`, at a load of 50 to 85, 285 of the 286 scripts of fixed bugs held. They took 9,100 s in all, and two of them 630 s and 1,284 s. So the rest would add about six minutes at 20 at a time.
But one failure in each run would stop every landing, so each must first be shown to be steady, or give way to a test in Rust. The one that failed was `full-follower-blocks-renumbering`.
On `eb2862a2`, with one history and encryption, 284 of 285 held, without the two longest. `zeroed-sector-never-salvaged` failed its set-up at a load of over 100, and held twice afterwards. Neither failure is traced.
