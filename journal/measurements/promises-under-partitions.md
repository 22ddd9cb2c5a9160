# The promises under partitions, and with five copies

> **Checking.** The recorded load now meets cut links too. Three runs broke no promise.

`tests/promises` knew only kills, pauses and replaced disks, with three copies. `--cuts` adds five kinds of partition, and `--copies 5` the larger ranges. Both are started by hand.

| Build | Options | Commands | Result |
|---|---|---|---|
| `a380f272` | `--cuts --drills` | 362,377 | Every check held |
| `a380f272` | The same, with `--copies 5` | 225,546 | Every check held |
| `4e324d71`, by the independent test of deposits | `--cuts --upgrade-from`, format 6 | 322,803 | Every check held |

Those checks judge answers, and excuse waits beside a fault. So they missed the outages that claims caused in `a380f272`, which a tester found that day by reading the code.

It still has no power cut that drops unsynced writes. The fault tests and the simulator do.
