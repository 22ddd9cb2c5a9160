# What the code assumes of others

A model that had written none of the code read it against the libraries that it calls, and then for inputs that the simulator
does not make. *Source* means that the locked version's source was read, *run* that it was tried, and *known* that only our side
was read, against behaviour that was not looked up again.

| We assume | How checked | Result |
|---|---|---|
| `lsm-tree` 3.1.10: finishing a table syncs the file and its folder | Source | Holds |
| It checksums each block's header apart from its contents, so a damaged length is noticed | Source | Holds |
| It deletes a table's file only when the last handle of a table marked deleted is dropped | Source | Holds |
| `quick_cache` 0.6.24: a row too heavy to keep removes the key's older row | Source | Holds. Otherwise a large write would leave a stale read |
| `postcard` 1.2 and `smallvec` 1.16 reserve little for a length that the input does not back | Source | Holds |
| A decoded message is about as large as its encoding | Run | **False.** An empty key grows from 1 byte to 32. Links now bound a message's fields |
| `vrf-rfc9381` 0.0.7 refuses keys of small order, and clears the cofactor in its output | Source | Holds |
| It accepts one encoding of a proof | Source | **False.** It reduces the scalar `s` instead of refusing a large one. Harmless here: seeds hash outputs, never proofs |
| `ed25519-dalek`: `verify_strict` refuses weak keys and altered signatures | Known | It is the only check that we call |
| `rustls`: a raw key is proved only once the handshake has ended | Known | Both verifiers check the signature, the key is read only afterwards, and resumption is off |
| `mio`: after a short read, new bytes bring a new event, but an earlier hang-up does not | Known | Both kinds of socket remember the hang-up |
| Linux: a rename needs its folder synced, and a failed sync must not be repeated | Known | `Folder` does the one and refuses the other |
| Linux: `O_DIRECT` needs aligned buffers, offsets and lengths, and is no substitute for a sync | Known | 4 KiB throughout, then `fdatasync` |
| A disk writes each 512-byte sector wholly or not at all | Not checked | The log rewrites its last block. A disk that breaks this shows as damage, which is that copy's failure |
| Valkey joins `"a"b` into one word, and a nested `MULTI` or `WATCH` dooms a transaction | Run | Holds, and the router's code does the same |

## What the reading found

The simulator garbles messages at random. Every fault here needed a lie with a purpose, or a size that it never reaches.

| Assumed | In fact |
|---|---|
| Only those who were asked know a recovery's nonce | Nonces are no secret. A stranger's answer ended a recovery, or set the term to its maximum |
| A node without a saved map has no data | A quiet log is rarely saved. See [following the log](following-the-log.md) |
| An approver's head below ours vouches for ours | Not if we cannot compare it. A false snapshot far ahead passed for fresh |
| Small messages are cheap | Polls and queries stalled approvers, forged seals any process, and 200 pulls made 200 MiB |
| A range's size is in its data | `ONCE` ids can be nearly all of it, and such a range never split |

## Looked at and left

- A write on a link that never opened is `UNKNOWN` if no retry succeeds. That is cautious, and never wrong.
- `EXEC` aborts only once the log is trimmed past an entry that is newer than the `WATCH`. On an idle range those are the
  background comparisons. An abort is always safe.
- An approver on a full disk waits and signs nothing, as if it were down. It does not heed SIGTERM meanwhile.
- Passwords have a fast salted hash. They are 256 random bits unless an operator supplies one, of at least 16 bytes.
- A false snapshot needs three approvers' keys. With a node's key as well, it can send a starting router's requests to that node.
- The destination of an open move is heard by the range as a member is, even before the range consents. The window bounds that.
- A repair, or a voter that fell far behind, copies one source without a comparison. If that source was altered in a way that no
  checksum shows, two copies are then wrong. The simulator counts that as two failures, and does not try it.
- A rebuilt range does not inherit the replies that routers may retry, so a client that waits through a rebuild needs `ONCE`.
