# Checking time without service

> **The data path.** Trials of second losses, restarts and restores, judged from clients' records.

The earlier check looked for wrong answers. The agreed image and the restart proofs also promise service, so `tests/promises/trials.py` was written from the documents alone, without the
product's source. Each trial has a cluster of its own. The machine had 32 cores and was busy, so its times are rough.

| Build | Run | Result |
|---|---|---|
| `7d10e52`, load average 118 to 146 | The usual mode, hot keys, restarts, operators' word, a new key, restores, and the upgrade from 0.3.0 | Every promise held |
| | A second node lost as soon as `status` shows every range whole: 20 times, and 11 more with ranges of 200 MB | Held each time |
| | `--strain overload` | **24 of 345,800 replies took 4.09 to 4.77 s,** against the promise of 4. No answer was wrong. Whether the busy machine explains that is not known |
| `536fabc`, load average 30 to 50 or more | The usual mode, with 339,370 commands | Held |
| | All eleven trials, once each, the one with large ranges too | Held |

The overload was not run again on `536fabc`. Neither build was checked under real power loss or at full size.

## After the request path was rebuilt

The routers' request path, the nodes' reads and row cache, leadership, the comparison of copies and the ranges' clocks had all been rebuilt. Each run below was made once, with seed 1 and no change to the tests.
Two or three clusters shared 24 cores with other work, at a load average of 13 to 76.

| Build | Run | Result |
|---|---|---|
| `95e88e9` | The usual mode | **Failed before its first fault.** `status`, `health` and `can-stop` aborted whenever a snapshot was open, since its 128-bit id does not fit a `serde_json::Value`. CI found that too, and `9b257b6` fixes it |
| | `--strain overload`, with 704,625 commands | Held. The slowest reply took 4.36 s, but it was behind others in a deep pipeline, which the judge excuses |
| | Every trial but `restores` | Held. Where service is promised, the longest wait was 0.46 s after a second loss, and 0.98 s after a restart |
| `7663366`, with that fix | The usual mode, with 369,716 commands | Held. The slowest answer took 2.03 s, and the slowest report 439 ms |
| | `restores`, `--strain cold`, and the upgrade from 0.3.0 | Held |

Nothing in `tests/promises` lets an id or a snapshot expire: ids are kept for 72 hours, and snapshots are dropped early. So the clocks got a script of their own on `7663366`, which is not in the repository.
With `--keep-once=10s`, it resent `ONCE id INCR` on 128 keys ten times a second, and read snapshots of `EX 8` until they ended, through 10 faults, 63 splits and 235 moves.
The 1,188 expiries came after 10.8 to 17.8 s, and the snapshots ended after 11.9 to 19.5 s. None ended early, changed or came back. Told to expect 12 s and 13 s, its judge failed the same record.

These runs leave the following unchecked:

- **The 4 s of a deep pipeline.** The manual promises it for every command, but an overload times only the first of each flooder's pipeline.
- **Partitions and lost unsynced writes.** Processes are only killed or paused, so neither half of a cluster ever serves clients of its own, and the kernel keeps what was not synced.
- **Copies that differ, and nodes that lie.** The comparison of copies is only shown to accuse no sound copy.
- **Five copies, clocks that jump, expiry across a merge, users' rights, the embedded client, and values near 1 MiB.**
- **An attack during a flood of repairs.** Drills begin only once the cluster is healthy.
- **`780ddb3`,** which came later, and changes what a replaced copy is told.
