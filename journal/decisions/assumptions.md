# What the code assumes of others

> **Checking.** What the code assumes of its libraries.

Models that had written none of the code read it against the libraries that it calls, and then for inputs that the simulator
does not make. *Source* means that the locked version's source was read, *spec* the specification, *run* that it was tried, and *known* that only our side
was read, against behaviour that was not looked up again.

| We assume | How checked | Result |
|---|---|---|
| It checksums each block's header apart from its contents, so a damaged length is noticed | Source | Holds |
| It deletes a table's file only when the last handle of a table marked deleted is dropped | Source | Holds |
| `quick_cache` 0.6.24: a row too heavy to keep removes the key's older row | Source | Holds. Otherwise a large write would leave a stale read |
| `postcard` 1.2 and `smallvec` 1.16 reserve little for a length that the input does not back | Source | Holds |
| A decoded message is about as large as its encoding | Run | **False.** An empty key grows from 1 byte to 32. Links now bound a message's fields |
| `vrf-rfc9381` 0.0.7 refuses keys of small order, and clears the cofactor in its output | Source | Holds |
| It accepts one encoding of a proof | Source | **False.** It reduces the scalar `s` instead of refusing a large one. Harmless here: seeds hash outputs, never proofs |
| Its nonce depends on the input, and no signature by the same key can share it | Source | Holds. Both hash 32 bytes after the same secret prefix, so a repeat needs two hashes to collide |
| `ed25519-dalek` 3: `verify_strict` refuses weak keys and altered signatures | Source | Holds. It is the only check that we call |
| A link's handshake refuses weak keys too | Run | **False.** It uses `ring`, which does not. Anyone could have joined as a member whose key was a placeholder, such as all zeros. Links and the operator's commands now refuse such keys |
| `rustls` 0.23.49: a raw key is proved only once the handshake has ended | Source | Holds. Both verifiers check the signature, the key is read only afterwards, and resumption is off |
| Its unbuffered interface renews a key by itself after 2²⁴ records, which a busy link reaches | Source; run | Holds. The update leaves inside the next write, and 16.8 million records each way arrived whole |
| Its default versions are TLS 1.3 alone, since we do not ask for 1.2 | Run | **False.** Another dependency asks for it, so the program accepted 1.2 from clients. The version is now named |
| `mio`: after a short read, new bytes bring a new event, but an earlier hang-up does not | Source, for the flags that it sets; known, for the kernel | Both kinds of socket remember the hang-up |
| Linux: a rename needs its folder synced, and a failed sync must not be repeated | Known | `Folder` does the one and refuses the other |
| A rename replaces only a file's contents | Run | **False.** It replaces the owner, the mode and a symbolic link too. Had root removed a user, the router could not have read the file, and would have kept the user. Replacements now keep all three |
| Only one person edits the users file at a time | Run | **False** under any script. Of 20 edits at once, some were lost. They now take turns |
| `object_store` 0.14 syncs a backup's files and the folders that it makes | Source | Holds. The top folder was ours to make and was not synced, nor were new folders for keys. Now they are |
| A backup's folder is private | Run | **False** if it existed already, as a mount point does. The files themselves are now private |
| systemd's `@system-service` allows every system call that the roles make | Run | Holds for all that `strace` saw in `dev --demo`. `systemd-analyze verify` 252 accepts the units. They have not run under systemd |
| Linux: `O_DIRECT` needs aligned buffers, offsets and lengths, and is no substitute for a sync | Known | 4 KiB throughout, then `fdatasync` |
| A disk writes each 512-byte sector wholly or not at all | Not checked | The log rewrites its last block. A disk that breaks this shows as damage, which is that copy's failure |
| RESP: no line break inside a status or an error; two nulls in RESP2 and one in RESP3; maps flattened in RESP2; `txt:` counted in a verbatim string's length | Spec | Holds |
| Keys are text, where a backup lists its ranges for a new cluster | Run | **False.** The new cluster refused the list of a cluster with binary keys. The file now has a hexadecimal form |
| Valkey joins `"a"b` into one word, and a nested `MULTI` or `WATCH` dooms a transaction | Run | Holds, and the router's code does the same |

## Raft

`data/node` was read against the membership and client chapters of [Ongaro's thesis](https://github.com/ongardie/dissertation),
and against the basic rules as they are generally known. No mismatch was found. This was a reading; the
[simulator](simulator.md) is the test.

| Raft requires | Here |
|---|---|
| A vote is on disk before it is sent | The term is. The vote never is, since a copy does not vote in a term that it knew before it started |
| Only an entry of the leader's own term commits by counting | `commit_by_majority` |
| A follower drops entries only on a conflict, and commits no further than the logs are known to match | `accept` |
| One member changes at a time, from when the entry is appended, and a dropped entry restores the old members | `proposed`, `truncate` |
| A leader commits in its own term before it changes members. The thesis omits this, and is unsafe without it | `poll_order` waits for `serves` |
| A copy that an uncommitted entry removes may still stand, and does not count its own vote | `may_stand`, `handle_vote` |
| A removed copy does not disturb the range | A trial round comes first, and a voter that hears a leader refuses it |
| A voter compares logs | A learner that has not seen its promotion does not. `handle_campaign` says why that is safe |
| Messages are taken from any sender, member or not | Only from those in the copy's log or in the certified map, since a stranger may be lying. A copy that lags in both waits for one of them |
| A read waits for the leader's first commit, and for a majority's answer to a question sent after the read came | `serves`, and `reads.rs` with a nonce for each question |
| Sessions expire alike on every copy, and an expired one is not taken for a new one | `Sessions` is replicated state, and keeps a floor for all that it has dropped |
| A snapshot keeps the entries that follow it | `begin_install` |

## What the reading found

The simulator garbles messages at random. Every fault here needed a lie with a purpose, or a size that it never reaches.

| Assumed | In fact |
|---|---|
| Only those who were asked know a recovery's nonce | Nonces are no secret. A stranger's answer ended a recovery, or set the term to its maximum |
| A node without a saved map has no data | A quiet log is rarely saved. See [following the log](following-the-log.md) |
| An approver's head below ours vouches for ours | Not if we cannot compare it. A false snapshot far ahead passed for fresh |
| Small messages are cheap | Polls and queries stalled approvers, forged seals any process, and 200 pulls made 200 MiB |
| A copy's source is sound | It may be altered in a way that no checksum shows. See [altered copies](altered-copies.md) |
| A range's size is in its data | `ONCE` ids can be nearly all of it, and such a range never split |

## Looked at and left

- `audit --export` and `alerts --export` write over a file of that name, as a shell's `>` would.
- A write on a link that never opened is `UNKNOWN` if no retry succeeds. That is cautious, and never wrong.
- `EXEC` aborts only once the log is trimmed past an entry that is newer than the `WATCH`. On an idle range those are the
  background comparisons. An abort is always safe.
- An approver on a full disk waits and signs nothing, as if it were down. It does not heed SIGTERM meanwhile.
- Passwords have a fast salted hash. They are 256 random bits unless an operator supplies one, of at least 16 bytes.
- A false snapshot needs three approvers' keys. With a node's key as well, it can send a starting router's requests to that node.
- The destination of an open move is heard by the range as a member is, even before the range consents. The window bounds that.
- A rebuilt range does not inherit the replies that routers may retry, so a client that waits through a rebuild needs `ONCE`.
