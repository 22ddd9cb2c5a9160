# Upgrading from format 5, and installing

> **Checking.** Someone who wrote none of the code followed the changelog, killed `5afc9e75` in mid-action, ran the fixed bugs' long scripts and installed the program. Nothing acknowledged was lost. One fixed bug had come back.

The machine had 32 cores and a load of 90 to 250, so the times are rough. The new program was a debug build from shortly after `18e6d3c7`.

## The changelog's steps

The old guide set up ten nodes, four approvers, two coordinators and two routers. They had 225,000 keys, 20,000 `ONCE` ids, an open snapshot, three users, a backup, a split, a drain, and two signed proposals that no one had submitted. Thirty-two clients counted under `ONCE` until the stop. Every process got a disk key.

| How they were stopped | From the last acknowledged write until writes to all parts of the key space succeeded |
|---|---|
| All nodes together, then the rest | 3.3 s, of which the old nodes took 2.3 s to stop |
| One at a time | 5.8 s |

In both runs every key, every id's first reply, the snapshot and every counter were right, before and after the rules were raised. The audit extended the old head with no violation, there was no alert, and the old backup restored whole into a new cluster.
We read the first run's other output too. The users kept their rights, both proposals were accepted, an incremental backup built on the old one, no data folder still showed a key, and the old program refused its folder.

| The changelog said | What happened |
|---|---|
| Run `disk-key new` before the program is replaced | The old program has no such command |
| `disk-key status --wait` | It needs the key's file, `--data-dir` and a time |
| Nothing about the stop's length | See above |
| The ledger's `account:NAME` holds the account's bank | The old example stored `{NAME}:balance` there, so the new one refuses every transfer until each is set. Once they were, old postings could be repeated, settled and reversed. `release_holds` does not find old holds |

The release's own 62 tests of clients, with its ledger and settlement examples, ran against the new program. All passed but one, which expects a transaction across tags to be refused. Without that line it passes.

## Does an old entry still mean the same?

[One did not](../bugs/upgrades/upgrade-skips-a-renumbered-write.md), so we read the changes to `data/kv`, to how a copy works out and applies entries, to splits, merges and the replay, and to most of the rules. We found no second case.

| Suspect | Why it is sound |
|---|---|
| `Command::Watch` has another encoding | The release answered it without an entry |
| Followers now judge a transaction's marks | Only marks of the new kind |
| `MSET` and `DEL` keep their id in the least key's tag | The release logged them for one tag only |
| A restore's `Advance` may leave a long list | Old entries decode as `ReleasedAdvance` |
| Snapshots open by a proof, and ids expire by a cut-off | Those are new jobs, and the old ones run as before |

Then we killed every process of the release under `WATCH`ed and `ONCE` writes, often with a node already down. We resumed one copy of the folder with each program, and compared all keys, open snapshots and 40,000 ids.

| Killed amid | Runs |
|---|---|
| A restore, which was then resumed or given up | 10 |
| Snapshots and purges | 8 |
| Splits, half of them with snapshots and purges too | 12 |
| Merges, within a moment of the last one | 7 |
| The expiry of ids | 4 |
| Only the writes, since our script had failed to stage more | 12 |

No acknowledged write was missing, and there was no alert. Three runs differed. In two, the only differences were writes that had got no reply, which the old program kept and the new one dropped. Either is allowed. The third came before the script printed the keys, so we only suppose the same of it. Two more runs showed nothing, because the script left the restore unfinished under both programs.

## Samples

The archives of `25dac75`, `03ec6d8`, `4db98ad`, `ef283585` and `5afc9e75` are unchanged since the last of those, and each has nodes' data, a backup and a command log. Format 6 adds two, of 0.9 MB together, since encrypted files do not compress. The second's maker checks that a store holds both locks and outcomes, and a temporary print showed a cut-off and a dense copy of small rows. Its test passed ten times, but no planted bug has been tried on it. We had guessed that a split makes a checkpoint, but it takes a restart.

The samples' tests share one block of ports, and each gave up after waiting 120 s for it. Together they took 125 s here, so that wait now has no limit.

## The rest

| What | Result |
|---|---|
| `scripts/rolling-upgrade` | Its patch applied but no longer compiled, which CI does not check. With that mended it passes: 344,000 requests, of which none failed except while a router was replaced |
| The 153 scripts of fixed bugs that CI leaves out, on `e1d06905` | 150 held. `snapshots-stop-id-clock`, the longest, was ended before its verdict. One [showed its bug again](../bugs/clients/past-wrong-date-fails-writes.md). `zeroed-sector-never-salvaged` failed its set-up when no key that it read lay in the bad section. It now reads the table's last keys too, and held four times |
| `scripts/install-from-packages --debug`, and `cargo install --debug --git` | Each program ran a cluster with a feeder, a transaction, a checked load, an audit and a backup |
| `scripts/rehearse-systemd` | Not run. It needs a machine that can be thrown away |
