# A second attacker, written from the documents alone

> **Checking.** Test the defences with an attacker written from the documents alone, which must first beat 0.3.0.

The drills were written with the defences, so they share their blind spots. This attacker was written without reading the drills or
the changes since 0.3.0. It used the documents, the message types and the crates' public interfaces. It holds the keys of
coordinator `c1` and approver `a1`, and keys that have been rotated out of `a2`, `a3` and `c1`.

It wins if (a) something is refused with no alert in 10 s, (b) a command or a starting process is misled or held for 5 s, or
(c) repair is held for 15 s. An attacker that wins nothing proves little, so it first had to win against 0.3.0. It won all three ways.

## Method

It runs the real `Approver` and `Coordinator`, and drops, delays or rewrites what they send. That keeps it a credible member
with no protocol code of its own, and the same source builds against both link protocols but for a few new fields. It sends no reports, so every alert is an honest process's.

The cluster is `dev` on loopback, with 5 nodes, 16 ranges, `dead_after` of 3 s and no client load. The builds are 0.3.0 (`4db98ad`) and `7d10e52`.
Each tactic ran one to three times, on 32 cores with a load average of 95 to 200, so the times are rough.
A *false branch* is empty blocks from the genesis, certified by `a1` and two replaced keys. Wins are in bold.

## (a) Refused without a report

| Tactic | 0.3.0 | `7d10e52` |
|---|---|---|
| A settled batch again, to one approver | `late-batch` | The same |
| A deletion under the number of a legal batch, under the largest number, or on an unknown head | `illegal-command` within 1.2 s | The same |
| A batch signed with a replaced key; with an unknown key | `late-batch`; `malformed` | The same |
| Testimony that is a minute old | **None** | `late-statement` |
| Testimony, or a vote for the next block, signed with a replaced key | `malformed` | The same |
| A report signed with a replaced key | `false-report` | The same |
| Such a vote for 50 blocks ahead, or 5 behind | **None** | **None** |
| A share of a draw that is not due, from a replaced key | **None** | **None** |
| An invalid proposal for the largest round; a proposal 1,000 blocks ahead | `invalid-proposal`; `late-proposal` in 6.1 s | The same |
| A block with one signature, next or 1,000 ahead | `uncertified-chain` | The same |
| A false branch's block below the head, to a node | **None** | `replaced-key` |
| Its block or its seal far above the head, to a node | **None** | **None** |
| Its snapshot, to a node that did not ask | **None** | **None** |
| A fork between two false branches | **The log halts, and `a2` and `a3` are blamed** | `replaced-key`, and no halt |

Nothing that went unreported on `7d10e52` was seen to take effect. But the use of a replaced key is meant to be reported, and these uses are not.

## (b) Misleading

| Lie | 0.3.0 | `7d10e52` |
|---|---|---|
| `status`: false figures, names, versions, racks, unreachable nodes, failing ranges or ranges at risk; listening for ever | Outvoted | The same |
| `status`: nodes that wait to be vouched for | No such field | Outvoted |
| `status`: invented text in `merges_held` | No such field | **Shown, with no source** |
| `locate`: false voters | Outvoted | The same |
| `alerts`: an accusation of `c2` that `a1` alone signed, with `a2`, `a3` and `a4` as its `reporters` | **Shown with those reporters** | **The same.** Only `witness` names `a1` |
| `alerts`: a fork with another report as its evidence; a true alert with other details | Not believed | The same |
| `alerts`: a rotation that never was, to end a true alert | No such question | Not believed |
| `audit`: one block every 400 ms | **11.7 s for 29 blocks** | 1.5 s, and `a1` is named |
| `audit`: a false branch | **Prints the false head, and four violations that name every approver** | Names `a1` alone, and exits with 1 |
| `audit --since`: an invented checkpoint and head | Names `a1`, and exits with 1 | The same |
| `charter --fetch`: an amendment that operators signed and never submitted | **Adopted** | Not adopted |
| `submit`: "refused" for a valid decision; "logged" while the log cannot grow | Not believed | The same |
| An empty router gets a false branch's snapshot | **Takes it** | Serves on the true map in 0.9 s |
| An empty router gets 4 MiB of a 128 MiB snapshot every 2 s | **No map after 10 s** | Serves in 1.3 s |

The false reporters matter most. The threat model says that a false accusation lists its author as the only reporter, and the alert advises replacing the honest standby's key.
That one approver can make the audit of a sound log exit with 1 is documented, and is not counted as a win.

## (c) Holding repair

The time is from the kill of a node until it holds no copy and every range is whole, less `dead_after`.

| Tactic | 0.3.0 | `7d10e52` |
|---|---|---|
| None | 1.7 s | 1.0 and 1.3 s |
| `c1` is silent, and the standby restarts empty and gets that slow snapshot | **Not repaired after 27 s** | 5.6 s, and `slow-source` |
| One command in each batch, 2 s late; `a1` seems alive and never votes | 8.9 s | 8.6 s twice |
| The same 3.5 s late; `a1` shows its proposals and votes to two approvers | 7.9 s | 7.3 s twice |
| The same 1 s late; it shows them to one | 7.3 s | 8.0 s |
| 2 s late; `a1` also calls every node suspect, proposes late and gives no blocks | 8.5 s | 8.7 s |
| 2 s late, after balance moves that were ordered as the node died | 9.2 s | 9.0 s |

The last is weak: only one or two such moves were legal.

## Wrong guesses

- The first checker waited for an alert's `count` to rise, and so claimed that a batch under a replaced key goes unreported. Approvers' counts
  are not added up, so a second approver's first report changes nothing. It now watches `last_seen_ms`, and that tactic, run alone, is reported in 15 ms.
- The first slow snapshot came a byte at a time, and lost on both builds, since a short part is refused as a snapshot that ends early.
  Had it not been tried on 0.3.0, that would have passed for evidence of a defence. Full parts, each just inside the timeout, win there.

## Not tried

Floods, replays of nodes' statements, a starting node or approver, epochs, `health`, the console, and any cluster that is large or under load.
The program is not in the repository. Its wins on `7d10e52` have since [become tests, and been fixed](../decisions/stray-messages.md).
