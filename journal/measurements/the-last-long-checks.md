# The last build's long checks

> **Checking.** Someone who wrote none of the code ran a soak, the rolling upgrade, three installations and the fixed bugs' long scripts. Nothing was lost, and no answer was wrong. Five scripts failed on an overloaded machine, and held when they were run again.

All ran side by side, on 32 cores at a load that was mostly 200 to 600. Tasks waited for the disk for up to 93% of the time. The soak and the scripts used optimised programs of `0dae5f2e`. The rest were built from `71feca84`, whose only other change to code is `d3dcc4eb`.

| What | Result |
|---|---|
| The README's first command, on a clean clone | Passed: 18,830 writes, none lost |
| `scripts/install-from-packages --debug`, then `dev --demo` | Passed: 18,617 writes, none lost |
| `cargo install --debug --locked --git file://...`, then `dev --demo` | Passed: 8,674 writes, none lost |
| `scripts/rolling-upgrade` | Passed: 799,000 requests, with 215 refused and 137 unknown |
| `soak --duration 17m`, seed 1 | Passed: 18.9 million operations, all 20 kinds of fault and 1,939 moves. 19,927 were refused and 1,515 unknown, and the slowest took 3.8 s. There was no time for the 20 minutes that were planned |

## The 153 scripts of fixed bugs that CI leaves out

148 held at their first verdict. Thirteen of those had failed their set-up before, `disputed-drain-gives-no-reason` three times. When the disk had nearly stopped, the 16 under way were ended, and they and the rest ran with their folders in memory.

The two longest ran later, on `5dfab5b5` at a load of about 60: `merges-stop-id-clock` took 629 s, and `snapshots-stop-id-clock` 1,266 s.

Five reported their bug, each by a refusal or a time-out. They were run again unchanged, in memory, to tell the machine from the code. That does not undo a failure, and the nodes' logs of the failures were not kept, so no cause is proved.

| Script | The failure | Again |
|---|---|---|
| `pipeline-of-purges-refused` | 190 of 400 commands failed | Held 3 of 3, at a load of 550 |
| `past-wrong-date-fails-writes` | 11 `UNKNOWN`, in a period that served 117 writes. The two before it served 736 and 1,008, with none | Held 3 of 3, at 560 to 600 |
| `reboot-beside-idle-hung-disk` | The range was down for over 10 s after 1 of 4 reboots | Held 6 of 6, which is 24 reboots, at 540 to 600 |
| `many-holds-break-maps` | No approver answered the 40th hold in time. The old bug came at the 120th and broke `draft`, which worked here | Twice ended before its verdict. Then held, in 283 s, beside the two longest |
| `slow-nodes-stop-snapshots` | 1 of 3 snapshots was refused, with round trips of 500 ms, at a load of 500 | Held 1 of 1, as the load fell to 110 |

The first four failed within 45 s of each other, on the shared disk, so a stall of that disk is the likely cause. The fifth ran in memory, so the disk does not explain it. It is in [the known issues](../../docs/known-issues.md#backups-and-snapshots).
