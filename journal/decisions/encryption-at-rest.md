# Encryption at rest

> **Storage.** AES-256-GCM under a key of each file's own, converted in place, with no keyring. The cipher takes 2 to 4% of a node's CPU. **Not shown:** that no load loses over 3%.

**Problem.** `grep -a IBAN` on a node's folder printed customers' account numbers. Maps and the command log hold split keys, so every role's folder showed some.
Old disks had to be converted while they serve, and a wrong key must never look like damage, which a node answers by giving data up.

## What is encrypted

| Option | Why or why not |
|---|---|
| Leave it to dm-crypt | Nothing turns it on, and the cluster cannot tell whether it is |
| A stream cipher beneath the file interface | The first plan. It keeps every offset, but the log writes its last sector again as it fills, with a new header, so a keystream would be used twice. It has no tag, and a wrong key gives noise, which reads as damage |
| XTS for each sector | Safe against rewriting, but it has no tag either, and a damaged sector cannot be told from a wrong key |
| **Each record, block and small file, with a tag** | Chosen. Each is written once under its key. Blocks are compressed first |

The plan kept a checksum over the ciphertext, so that a good checksum with a bad tag would mean a wrong key. That is not needed: a key's id is its hash, so the key is known to be right before a byte is read.
The tag therefore replaces the checksum of blocks and log records, and a bad one is damage. Small files keep a checksum, since their key's id lies in the same bytes.
The event loop only leaves room for a record's tag, and the sync thread encrypts. So the loop does less than before, when it worked out a checksum.

## Nonces

A counter would go back with a disk that is restored or cloned, and the log writes the positions of a torn tail again. So every table, small file and start of the log draws a salt, and derives a key of its own. Offsets are then safe nonces.
The log's salt is in its files' names, which are durable before any write, and which replay has wherever it begins. A table's is in the manifest: in the file alone, one flipped bit would cost the whole table.
A running virtual machine that is cloned with its memory would repeat nonces. Nothing here guards against that.

## Keys

| Option | Why or why not |
|---|---|
| Derive it from the member's secret key | No new file, but rotating or revoking that key would lose the folder |
| A keyring on the data disk, wrapped by the operator's key | The first plan. Rotation rewrites one file, but that changes nothing for a thief who has the old key and an old copy, so the data must be rewritten anyway. One bad sector would cost the whole disk |
| **A file of keys, the newest last** | Chosen. Encrypting and rotating are one mechanism |

The file is named after the member, and not after its key file, since the guide's rotation replaces that by `next-key`. It is read only at the start. A restart is routine, and reading it again would have the log change keys amid a stream.
Empty files `key-ID` say what a folder needs. They refuse a wrong key before anything is opened, show progress without any key, and let `disk-key prune` refuse to remove a key too early.

[An independent check](../measurements/checking-encryption-and-the-fixes.md) lost a folder by pruning a key file that two processes shared, so `prune` now keeps the old keys in a file beside it.
It also had a process start plain after `enrol --disk-key ELSEWHERE`, which now leaves a link in the usual place. **One gap remains:** an empty folder with no disk key at all starts plain, with a warning, since nothing tells that from a member of an earlier release whose disk was replaced.
The cure is to record in the member's key file or the charter that it has a disk key. Making a key unasked was rejected: in a container it would vanish at the next start, and the data with it.

## Converting

No progress is recorded. Compaction already rewrote tables of old formats one at a time, and now takes those of old keys too. These places would have kept plain bytes:

- **A reused segment of the log,** beyond what has been written again. Such segments are deleted.
- **A list's replaced, cut-off and torn records.** Appending encrypted copies and punching a hole would have grown the file at each rotation. A list is copied whole, and two renames commit it.
- **Drafts** that a crash left, and **tables that a reader still holds.**
- **Damaged small files and records.** Deleting a damaged vote would make it look absent. It is encrypted as it stands, under a checksum that fails.
- **`damaged/`.** The first version wrapped such a file and left it at that. A test showed that it still needed the old key, which operators were then told to remove. The older keys now go into the wrapping.
- **The warning of a salvage,** which logged the lost span's keys.

Three nodes with 464 MB of tables each, written by the release before, converted in 12 to 15 s under 3,000 operations a second, on a crowded machine with a debug build. The p99 of writes was 17.0 ms then and 17.7 ms afterwards. `grep` found keys in 196 files before, and in none after.
[On faked sectors](faked-sectors.md), a test crashes a conversion at every step. One of twelve planted bugs was missed at first: no test had a list whose only plain records were dead ones.

## Cost

`1b793b86` against `4e95b917`, which used `ring`, built with `--profile counted`, on an idle guest with 32 vCPUs. Each cluster had three nodes on six cores, under `scripts/builds`, for 6 or 8 s straight after loading.
*Cold* is uniform traffic with 80% reads, on one or two million keys and `--memory 128MiB`. No answer was wrong. Figures are thousands a second, in the order of the runs.

| One after the other | Plain | Encrypted | Medians |
|---|---|---|---|
| `realistic` | 412, 447, 421, 432, 423, 422 | 381, 445, 273, 347, 320, 357 | -17% |
| `realistic`, on another host | 412, 411, 422, 370, 354, 410 | 400, 378, 368, 366, 362, 353 | -11% |
| `writes` | 266, 308, 298, 280, 270, 319 | 280, 323, 211, 326, 226, 266 | -6% |
| `payments` | 81, 96, 85, 77, 71, 91 | 91, 89, 62, 89, 71, 87 | +6% |
| Cold | 157, 191, 98, 127, 129, 168 | 174, 165, 113, 185, 171, 156 | +17% |

Hosts drift by far more than 3%. So both builds then ran at the same time, on different cores, and changed sides at each run.

| Side by side | Encrypted against plain, in % | Median |
|---|---|---|
| `realistic` | -2, -1, -2, -1, +4, +11, +1, 0, -2, 0 | 0% |
| `writes` | -2, -4, -11, -4, -9, 0, -9, 0, +2, -15, +1, -8 | -4% |
| Cold | -9, -9, +2, -17, -7, -5, -11, -20, -1, -7, -12, -7 | -8% |

**That missed the target of 3%.** Why `realistic` loses a tenth alone and nothing side by side is not known. The wrong guess was that the cipher would cost about what the checksum had.
A profile after loading put two thirds of the cipher's time in merges, so it goes by bytes and not by calls. These are the best of 300 timings on a Zen 5 core, in ns:

| Bytes | CRC-32 | `ring`, AES-256 | `ring`, AES-128 | `aws-lc-rs`, AES-256 |
|---|---|---|---|---|
| 333 | 19 | 143 | 133 | 122 |
| 4,001 | 88 | 526 | 468 | 309 |
| 16,001 | 283 | 1,748 | 1,564 | 870 |

`ring` stops at AVX2, and `aws-lc-rs` uses AVX-512, which halves what a block costs beyond its checksum. It is now used, with the same format, for half a minute more of building.

One later build then ran with and without its keys, in turns, for 6 s each. Its data was in memory, so that only CPU counts, and two other clusters ran on other cores. The cipher did not use AVX-512 on that machine.

| | Plain | Encrypted | Medians | Mean CPU for each |
|---|---|---|---|---|
| `realistic` | 304, 297, 316, 336, 314, 339, 319, 315 | 283, 286, 297, 348, 329, 355, 332, 312 | +2% | +1% |
| `writes` | 225, 242, 217, 272, 213, 280, 258, 211 | 224, 240, 234, 228, 219, 259, 220, 254 | -1% | +5% |

Runs differ by a tenth, so these cannot settle 3%. Profiles are steadier. With AVX-512 the library took 2.2% of a node on 20 times memory, 2.6 and 2.8% under aged payments, and **3.8% under postings with 256 MiB.**
Those shares leave out the router, and the checksum that a plain store computes instead, so the rate loses somewhat less. Cold data was not timed both ways again.

Not tried: a scan copies each block that it has read ahead, to decrypt it, which takes 40 ns and an allocation. Smaller blocks would make a cold read decrypt less. TLS could use the faster library too.
