# The targets since `5afc9e75`

> **Speed and scale.** The features were built. Nearly every target for speed and scale was missed, and mixed traffic is slower than in `5afc9e75`.

Each link has the runs, their builds and the causes. Figures that are not of the last build are the latest that we have.

| Target | Measured | Met |
|---|---|---|
| [One history under a liar](one-history-against-its-targets.md) | Built. No known loss or wrong answer beyond its stated limit | Yes |
| It costs a tenth of the peak at most | About a fifth, with all other changes | No |
| [20,000 new seeds pass](the-last-seeds.md) | 20,000 ran on the last build, and 24 failed. None is a wrong answer. Most have no test of their own | No |
| [Transfers](the-last-build.md#transfers): 20,000 a second through one account | 34,000 to 55,000 | Yes |
| Half of one tag's rate | 0.30 to 0.47 | No |
| p99 within 10 ms at 20,000 | 13 to 78 ms, since [a payment waits for many turns](../decisions/a-payments-time.md) | No |
| Twice the outbox; 1.8 times with twice the nodes | 0.6 to 0.7; 1.5 to 1.6 | No |
| [450 nodes](450-nodes-again.md): seven targets | 3 requests in 10,000 failed after a rack's loss | None |
| [1,000 nodes](1000-nodes.md): 3 million a second, and no failure | 678,000. At 260,000, one in 1,000 failed | No |
| 210 nodes on one machine lose a rack, and no request | None failed on the last build. On an earlier one, none in one run, and 10,807 on a starved machine | On a quiet machine |
| [Aged data](the-last-build.md#aged-data): 80% and 47,000 payments, and level | 92 to 104% of the first 8 s, and 38,000 to 40,000, [still falling](../decisions/the-tenth-minute.md). Some requests failed | In part |
| 30,000 postings with 256 MiB | 19,500 to 25,600 | No |
| Expiry adds 5% | 3.7%, in one run of an earlier build | Yes |
| 40,000 cold operations within 10 ms | 30,000, where the release held 20,000 | No |
| [Repair](../decisions/clients-during-a-repair.md): 100 MB/s, 5 ms a MB, twice the p99 | 27 to 82 MB/s, 16.9 ms and 3 times, on a crowded host. An earlier build on a quiet one copied at 131 and 190 MB/s | No |
| [A full node serves after 3 s](../decisions/cold-restarts.md) | 0.9 to 3.7 s at a sixth of the size. By calculation, 3.1 to 4.4 s when full | Probably not |
| Write p99.9 within 10 ms | 2.7 to 4.6 ms. [The long stalls](tracing-the-stalls.md) recurred only on a crowded machine | Yes |
| [Twice the rate within 10 ms](the-last-build.md#data-in-memory), for three loads | About 0.85 for mixed traffic, and 0.8 to 1 for payments. On 30 nodes the limit was not reached, and p99 was higher. Only two rounds of three had a quiet host | No |
| 8 µs for a write; 0.9 and 0.75 of the peak with many ranges | 18 to 19 µs; 0.84 and 0.59. The peak with 64 ranges fell to 0.69 | No |
| Encryption costs 3% at most | 2.2 to 3.8% of a node's CPU, and 5% for a write | No |
| [A roll fails no request](checking-the-operators-tools.md) | True, but for requests on their way to a router that stops | In part |
| [Earlier data opens, and the upgrade's steps work](upgrading-from-format-5.md) | After one loss was fixed. The stop took 3 to 6 s | Yes |

The feed costs plain writes 23 to 37%, and a site's loss takes 3.3 s in the simulator when 5% of messages are lost. Both miss their targets.

## Not built

- A write path that stores its bytes once. It was priced, and promised too little.
- The cure for [writers that outrun a repair](../bugs/repair/writers-outrun-repair.md), which remains a patch.
- A node that keeps to `--memory` at every size.
- One in-memory cluster. Three start their programs in one way, but each keeps its own network.
- One verdict on full disks, and one way to poll voters. [Both made the code longer](../decisions/what-was-merged.md).
- Tests for the failing seeds whose repairs are slow, and for some of the newest known issues.
- Tests with the Go clients, a container engine or systemd, none of which was at hand.

## Checks of the last build

These ran on `0dae5f2e` or later. After it, [a small node's purges](../decisions/memory-for-the-node.md#large-blocks-go-back-at-once) went back to what they had been, and two bugs were fixed: [a lead that was traded](../bugs/repair/resolved-names-differ.md#a-second-bug-the-holders-trade-the-lead), and [an image of two entries](../bugs/repair/image-of-two-entries.md). The seeds, a record of clients and a short soak were repeated after those, on `6a757378`. The timings were not. The machine was badly crowded for most of them. None found a loss or a wrong value.

| Check | Result |
|---|---|
| [An independent record of clients](checking-gathered-payments.md) | 171,561 payments under 272 faults, at low rates |
| [A reading of the newest code](reading-the-newest-code.md) | One false `TAGFULL`, which is fixed |
| [The README's demonstration, both installations, the rolling upgrade and a soak](the-last-long-checks.md) | Passed. That page also has the slow scripts of fixed bugs |
| [The planted bugs](planted-bugs.md) | Each was caught by at least one check |

## Tests that failed on a crowded machine

At a load of about 120 on 32 cores, three of CI's short scripts failed their set-ups: `one-down-range-refuses-pipeline`, `settle-claims-success` and `split-shows-absent-version`. In two more runs of each, the first showed its bug once, with requests that ran out of time.
The clusters' logs were not kept, so the crowd is only the likely cause. We then ran 26 at once to catch one with its logs. That stalled the disk, and 22 failed or ran out of time, which says nothing of the cause. The last script had waited 60 s for the repair of a disputed range, and that deserves a look. All three pass in `.ci/run` on a quiet machine.

`a_crashed_process_serves_within_two_seconds…` once took 2.03 s, at a load of 130.
