# Checking encryption at rest, and the fixes that came with it

> **Checking.** Encryption held under kills, full disks and bad key files, with three gaps. Two of the fixes had holes, and two changed tests were looser.

Someone who wrote none of this code listed its promises, tried them on real processes, and read the fixes and the changed tests. The programs were debug builds on one machine.

## Encryption at rest

Every key, value and `ONCE` id held one marker, and `grep` looked for it in every data folder.

| Promise | What was tried | Result |
|---|---|---|
| An earlier release's cluster is encrypted while it serves | 11 processes, with the marker in 104 files. 25 kills during the conversion, under writes, and the disks of a node and an approver full from the start | Held. The two waited for space, and `prune` refused meanwhile. No file had the marker afterwards |
| Keys rotate the same way | 40 rotations, each with one to three kills and a try at `prune`, and 8 with a full or nearly full disk. Then a split and a drain | Held. All 25,490 acknowledged writes read back right, and nothing was salvaged |
| No file of a data folder shows a key, value or id | The above, a dispute, plain files in `damaged/`, and a damaged plain table that the conversion met | Held. A process's log names a disputed key, which the threat model now says |
| A wrong or missing key stops the process and changes nothing | 12 faults for each of four roles, among them an older, foreign, mistyped, cut, empty and missing key | Held in all 48: exit 1, and every file's bytes and date as before. The node's errors each named the file and the cause |
| A re-saved key file works | A byte order mark and CRLF. Its lines swapped | Held. Swapped lines rotate the folder back to the older key |
| Damage is not taken for a wrong key | A flipped bit in tables, in the log, and in the key's id of the manifest and of small files | Held. The node salvaged, and every read was right |
| No nonce repeats | Reading only | None found. Each table, small write and start of the log has a random salt, and writes an offset once |
| It is on for every newly enrolled node | An empty folder, and no disk key beside the process's key | **Broken.** It starts and stores plain files. Only its log, `status` and a metric say so |
| `prune` removes no key that is needed | Two processes with one key file | **Broken.** It looks at one folder, and the other's is lost for good. The manual now forbids sharing |
| `disk-key read` decrypts what is sound | A flipped bit in a table's last 24 bytes | **Broken.** It prints the encrypted bytes, and exits with 0 |

Not tried: power cuts, the cost of at most 3%, the systemd units and the embedded client.

## The fixes

| Fix | Verdict |
|---|---|
| Charters beyond the checkpoint's limit | **A hole, now closed:** [one approver could fill another's memory](../decisions/charters-beyond-the-limit.md) |
| Restores and merges | **A hole, now closed:** [an old entry replayed differently](../bugs/backups/merge-overfills-closed-keys.md), so copies could differ |
| Single source | The new condition only adds to the old one, so a coordinator gains no source by it. It broke the set-up of `ticket-covers-hidden-wait.py` |
| The limit on deaths | None found. Earlier rules never mark a dead node, since each death and revival clears the mark. A node that dies empty still needs three approvers' testimony |
| Lapsing epochs | None found. Dates judge only epochs that the process's map has not reached, so old logs replay as before |
| `submit`'s waits | One approver cannot shorten a wait. By reading, an epoch that retires nodes waits for nothing, since only an amendment is looked at |

`scripts/planted-bugs` caught the six bugs that these fixes had added to `honest.toml`, in 7 of 7 trials.

## Changed tests

| Change | Verdict |
|---|---|
| `retirement.rs` decrypts before it counts secrets | **Looser, and mended.** It cannot see what a reused segment held before, so it now also requires that no log or store is left |
| The planted `write-while-forgetting` and `upkeep-before-settlement` had become one edit | **Looser, and mended.** A larger bug is easier to catch. One again lets only requests through, and the other only upkeep. Each fails its scenario |
| `ticket-covers-hidden-wait.py` leaves the lost voter out of the hold, and stops the coordinators so that no copy moves | Changed by this check, so it needs another's. With the old bug put back, it reads the altered balance |
| `images.rs` cuts the third voter from the approvers too | As strict for what it tests. Scenarios now require that the old case gets no single source |
| Tests' epochs carry a date | As strict. Without one they would be refused for that alone, and prove nothing |
| The tests of `Allowance`, and `an_epoch_with_no_date_has_lapsed` | Stricter than the expected failures that they replace, but none tried an approver that fetches its history. One does now |
| The expected failure for a shortened `dead_after` is deleted | As strict for `submit`, which a fault test and a script cover. No test shows any longer that the nodes themselves serve on |
| `vouched-clone-old-read.py` has five nodes | Easier, but it was an expected failure, and a scenario keeps the case of three |
| `a_coordinator_can_neither_steer_the_upper_range_nor_move_the_lower` tries three moves | Stricter. Each must convict the coordinator, and one for the merge. The old test's move is among them |
| The disk's unit tests run encrypted | As strict. Those of the log, small files and damage run plain too. The store's model, space and full-disk tests no longer do, although a process without a key still writes plain tables |
| `the_log_agrees_with_the_model` pads records, and `a_torn_push_leaves_the_list_as_it_was` writes at the file's end | As strict. Records still end on the same edges, and offset 12 was the end |
| `alterations.rs` and `identity.rs` are given disk keys | As strict. The foreign key keeps a wrong key from hiding the check of the folder's owner |
| Scripts decrypt with `kit_tables.readable` | As strict where they must find bytes. `retired-node-keeps-data.py` and `drained-node-killed-keeps-data.py` must find none, and first show that they can. Like `retirement.rs` they miss a segment's earlier use |
