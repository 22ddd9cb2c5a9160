# Removed operators' keys and one approver captured a starting router

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** Two operators were replaced. With their old keys, a thief signed an epoch on an old copy of one approver's folder. A router then started with the newest charter file, and that approver answered first.
The router answered nil for a saved key and acknowledged a write that the cluster never had, on an empty folder and on its own. It stayed captured when the honest approvers answered.

**Cause.** Every line of charters was checked from the genesis, where removed operators sign as well as ever. A process got only the newest charter of its file, and took any charter with as high a number in its place.
An epoch needs no approver's word, so nothing else stood in the way. It could come in an announcement, at the end of a checkpoint, or in a block.

**Fix.** A process gets the whole line of its file, and learns the file's epochs at its start. `Lineage::check_line` is the one test of any other line: it is the same line, shorter or longer, or today's operators signed what replaces their charter.
Announcements, blocks, checkpoints, saved maps and `audit` all pass through it. A checkpoint is held against the process's own log if that is newer than its file.

Reading for the same mistake found three more ways in:

- An epoch was known by its charter alone, so the true charter could be signed again after a false block. Its parent now counts too.
- A block from before an epoch could hold an amendment with the epoch's number, which then took the epoch's place. Such a block is void.
- `audit --verify` passed the thief's log against the newest file.

**Tests.** `removed_operators.rs` in the approver's tests, and the planted bug `believe-any-line`.

**Cost.** A router or a coordinator drops a saved map that contradicts its file. A node or an approver refuses to start on one, since the file may be what is wrong.
A file from a discarded branch whose number the epoch did not pass has to be replaced. No stored format changed.

**Wrong guesses.** The first rule was that both lines must be equal wherever both have a charter. That refuses an honest fork's other branch before `draft epoch --branch` can read it, and the files to which 0.3.0 gave a refused amendment.
The second let any line pass that ends in an epoch of today's operators. But a true epoch verifies on top of a false one that names the same operators, and the false one then makes a false map current.

**What is left.** A process whose file and log are both from before the removal still takes the old keys for today's.
`known_issue_their_epoch_is_refused_by_a_process_whose_file_and_log_are_from_before_their_removal` shows it.
