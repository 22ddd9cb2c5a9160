# Past runs

The manual once ended many pages with the runs of whichever build had last been measured. A reader took them for today's, although the paths of a read, a write and
a repair have been replaced since. So the manual keeps each method, and the runs are here. **None of them is of the present build.**

## Catching up

Each run had an idle 4-vCPU AMD EPYC guest, which the whole cluster shared.

```sh
cargo test --release -p countersign-faults --test upkeep ten_minutes -- --ignored --nocapture
```

Three nodes, which had 0.3.0 and `--memory 64MiB`, hold 8 million records of 84 bytes, in ranges of up to 32 MiB. One is killed. It misses as many overwrites as new records, and
another node restarts half way. What it receives is counted at its sockets, until all its copies have recovered and it leads again. Three runs each:

| Keys and values missed | Over | Received, MB | Took, s | A bystander's longest write, ms | Its peak memory, MiB |
|---|---|---|---|---|---|
| 22 MB | 5 s | 37, 37, 37 | 8.2, 2.1, 2.2 | 12, 196, 199 | 89, 92, 84 |
| 101 MB, and 6 to 17 splits | 10 minutes | 169, 174, 170 | 7.7, 9.4, 8.3 | 207, 199, 204 | 109, 109, 111 |
| 403 MB, and 9 to 18 splits | 1 minute | 610, 605, 672 | 21, 21, 24 | 295, 592, 887 | 117, 119, 113 |

Those runs sent entries as they are logged. Compressed, they cost about **29 bytes more for each `SET`** than its key and value. These are one run each on a busy
machine, with `RECORDS=500000 WRITES=300000 OUTAGE_S=5` and values of noise:

| Bytes in a record | Missed, MB | Received, MB | Times what was missed |
|---|---|---|---|
| 84 | 50 | 68 | 1.35 |
| 36, with `VALUE_BYTES=16` | 22 | 39 | 1.81 |

So only records under about 30 bytes cost more than twice what the client sent. That is still far less than the node would have been sent had it stayed.

## Large commands

```sh
cargo test --release -p countersign-faults --test upkeep -- --ignored --nocapture --test-threads 1
```

Three runs each at `12079a2`, with all processes on one 8-vCPU AMD EPYC guest. A bystander sends one request at a time.

Four nodes take 8 million records of 84 bytes, and the oldest 40% are deleted. The leader of the emptied range is then killed. The
bystander reads and writes ranges that the other nodes lead. The targets are 10 s from the death, and 50 ms.

| | Took | The bystander's longest wait, ms |
|---|---|---|
| A `RANGE` across the purge in each direction | 0.20, 0.23, 0.32 s | 14, 9.2, 13 |
| The same again | 85, 21, 195 ms | 3.2, 3.0, 2.2 |
| From the kill until every range is repaired, with 5 s to declare the death | 7.9, 7.9, 7.8 s | 45, 37, 49.6 |

One command on many keys of a tag, while the bystander reads from the same range. The longest wait, in ms:

| Keys | `MGET` | `MSET` | `DEL` |
|---|---|---|---|
| 1,000 | 8.8, 1.2, 0.8 | 9.7, 1.7, 1.2 | 1.9, 2.0, 2.1 |
| 5,000 | 2.6, 3.3, 2.1 | 20, 6.1, 4.3 | 15, 11, 11 |
| 5,000 of 1,500 bytes | 63, 64, 13 | **804, 48, 50** | 6.6, 14, 13 |
| 7 of 1 MiB | 34, 13, 14 | **318, 181, 34** | 2.0, 1.5, 0.8 |
| 100,000, which are refused | 4.6, 4.6, 5.2 | 7.7, 9.8, 8.4 | 4.7, 5.1, 5.2 |

These waits include the router and the links, where the bystander's read follows the large one. [Performance](../docs/performance.md#every-command) has p99s for every command.
