# Replaced keys, and amendments that the log refused

> **The rules and the command log.** What today's keys have not signed waits for two of today's approvers.

## The problem

In 0.3.0 a certificate was valid if three approvers *of the charter that its header named* had signed it. That is right for history, and an independent
attack on real processes showed four ways in which it is wrong for anything new.

| Steps | Result in 0.3.0 |
|---|---|
| One approver appends, to a true snapshot, an amendment that operators signed and the log refused | A starting router adopted it. `charter --fetch` saved it in 9 runs of 20. With unknown rules in it, processes exited |
| After all four approvers were rotated, one offers a map that three old keys certified | A new router, `draft` and `audit --since` took it |
| A coordinator sends two rivals to block 1, signed with old keys | The log halted, across restarts, and today's approvers were called proven guilty |
| A coordinator goes on with its old key | Refused, with no alert |

Reading for relatives found six more: old keys could feed a new process false *blocks* as well as a map, halt an approver through the blocks that it
fetches in the background, take the place of a damaged block on its disk, and back a report of a fork or an illegal batch. A refused amendment could stand
in the *middle* of a snapshot's charters, where the map does not name it. And the console read blocks from any approver.

## Options

| Option | Why not, or why |
|---|---|
| Require the snapshot's charter to be at least the charter file's, as approvers already did | Not enough. Amendments are public, so old keys can certify a map that holds today's charter, under a header that names the old one |
| Take only what three of today's keys have signed | A node with data must replay old blocks, and `audit --since` needs old checkpoints. It also leaves the refused amendment in the middle |
| Fetch headers backwards from a current certificate | Sound with one source, but a node that was away for a month would hold 500,000 headers before it could use a block |
| Have each header name a digest of all charters, and keep a proof for each amendment | Changes what is signed and stored, and does nothing for the logs that exist |
| **Today's signatures, or else the word of two of today's approvers** | Chosen. One of two is honest. It costs one round trip, only when signatures do not settle it, and changes nothing that is stored |

`Confirmation` holds that rule once, for processes and commands. The question names a block, a digest of the charters, or both.

## Details that were nearly wrong

- We first meant to accept two *signatures* by today's keys, which would let the block that rotates one approver stand by itself. But an honest approver
  may have precommitted a block that was never decided, and the liar with one old key could complete that certificate. So it takes three signatures, or two
  answers about the log as it is.
- A digest of all charters would differ for good between honest approvers after an epoch, since each keeps the amendments of its own void branch. It starts again at each epoch.
- Two answers cannot be had when an epoch replaces a lost quorum and one approver has the only log. Blocks before that epoch need one, since the epoch's parent
  finds false ones out.
- A router must start from a node while all approvers are down. It checks no old signature, so it skips the confirmation of earlier amendments.
- A snapshot under unknown rules cannot be decoded, and its seal proves nothing: a refused rival has the same number and the same approvers as the true charter. It needs two answers.
- Saved maps may end in an amendment that 0.3.0 took on an approver's word. They open without it, and a halt that rests on replaced keys is dropped at the start.
- We did not make `check_notice` fail for replaced keys, since exported alerts must still verify after the rotation that they led to. Approvers refuse such a
  report when it is new, and the commands show its finding as *attested*.

## Ending an alert

`health` stayed critical for 15 minutes after a revocation. Where the evidence has the culprit's signature, the old key shows that the alert is over, but most
alerts have none, and a charter has no date. A flag in the alert would have changed the format of exports. So each approver keeps, in the file `key-changes`, the block
time of each member's last new key, and the command takes the second latest of their answers.

## Left open

Old keys could still forge a membership entry, until [a later change](stray-messages.md#membership-under-replaced-keys).
An epoch takes effect on operators' signatures, so one that was signed and never submitted stays usable. A charter file that 0.3.0 gave a refused amendment is not mended by `--fetch`; copy a good one over it.
