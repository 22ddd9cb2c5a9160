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
