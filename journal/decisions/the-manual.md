# Cutting the manual

> **Checking.** A page keeps what a reader acts on or must believe, and the code keeps its own numbers.

The README and `docs/` had grown to 60,600 words by `wc -w`, and a reader new to the project could not follow them. An earlier pass had rewritten sentences and moved some runs here, but the total stayed where it was.
This pass removed facts instead, and left about 30,400 words. The aim was 35,000.

The test for each sentence was whether a user acts on it, or an auditor must believe it. A reason or a limit stayed. A number that only tunes a mechanism went.

| What went | Why | Where it is now |
|---|---|---|
| Tables of options, drills and the Rust client's methods | They repeated `--help` and rustdoc, which cannot drift from the code | There |
| Timers, budgets, windows and shares of memory | No user can set them, and they changed with every rebuild | Each crate's `limits.rs`, beside its reason |
| Runs of a dozen builds, with their commits | A reader could not tell which figure described the product | [Past performance](../measurements/past-performance.md) and [past runs](../measurements/past-runs.md) |
| Lists of what the simulator varies and checks, and of the models' states | They were an index of the test code | Module headers, and [past runs](../measurements/past-runs.md#model-checks) |
| The table of which late message raises which alert | It restated the approver's code case by case | One paragraph that gives the rule |
| The pages on lying nodes, turns, links and scenarios | Each repeated a neighbour | The threat model and second opinions; one page on processes; testing |
| Most functions' names in the tour | Each rebuild of the data path broke it | It now names modules there, and functions only for elections and moves |

Some passages grew. The proof that a disk is not its own backup was exact and could not be followed. It is now a story about a backup from Monday that is restored on Friday.
The architecture tells a lost rack and a restart in order, with named nodes, and the threat model has a section for each key.

## What had gone stale

Reading the pages against `--help` and the `limits.rs` files found these. The pages were not checked against all the code.

- The architecture gave 5 s as the default `dead_after`. That is `dev`'s. A real cluster waits 60 s, which is the longest part of a small repair.
- The page on clients gave each of a router's threads the whole allowance for requests in flight. The threads divide it.
- The page on performance still said that a restarted copy goes on after `dead_after`. It now needs a proof.

## What this costs

An auditor who wants an exact timer must open the code. A test checks that the manual's links lead somewhere, that the guide's commands run and that each alert has an entry, but nothing checks a number in a sentence.
That is one more reason to keep few of them.
