# A third attacker

> **Checking.** The same test after the second round of fixes. **It still won:** seven kinds of message raise no alert.

The control plane was changed so that it trusts no old key, no old statement and no single source. This entry records a test of that by
someone who had read neither the drills nor the changes: only the threat model, the pages on the log and on alerts, the message types, and the control crates' public interfaces.

**It won.** It had seven kinds of message pass with no alert, and it misled `charter --fetch` and `audit` when their charter file was old.
Those two commands [have since changed](#a-second-run). It could not hold repair for more than 10.1 s, or mislead a process or a command whose charter file was current. No win moved a copy or stopped the log.

## Method

The attacker is one program that holds the keys of c1 and a1. It runs the real `Coordinator` and `Approver` on the real network, and drops, delays, rewrites or adds to what they send.
One source builds against both 0.3.0 (`4db98ad`) and the new code (`0931d05`, a debug build).

Each try gets a fresh `countersign dev` cluster on loopback, with 6 nodes, 32 ranges and no client load. The attacker replaces c1 and a1, behaves for 7 s, and then begins.
For tactics with old keys, operators first rotate a2, a3 and a4, and the attacker keeps all three old keys. With them it certifies a rival log of 100 empty blocks.

It wins in three ways:

1. **Unreported.** It sends what no honest member could, and `alerts` shows nothing new within 10 s. Each message goes once to each honest approver, unless the table says otherwise.
2. **Misled.** A starting process or a command takes a lie for the truth.
3. **Held.** A node is killed, and it still has copies in the map 15 s after its death was due.

Most tactics ran once on each release, on a busy machine, so times are rough. With no tactic, no alert was raised, and repair took 1.3 s.

## Unreported messages

| Tactic | 0.3.0 | Now |
|---|---|---|
| A vote for round 2^32 - 1, once or four times a second | **No alert** | **No alert** |
| A poll that names charter 99, once or four times a second | **No alert** | **No alert** |
| Testimony that names process 999, a node's epoch 77, or the coordinator's term 77 | **No alert** | **No alert** |
| Testimony that calls another healthy node silent, four times a second | **No alert**, 83 blocks in 21 s | **No alert**, 80 blocks in 21 s. A quiet log gets 4 or 5 |
| `Noted` for notices that were never sent, with the greatest count | **No alert** | **No alert** |
| A `HeartbeatAck` to a node, with a disk mark that the node did not sign | **No alert** | **No alert** |
| One batch with no commands | **No alert** | **No alert.** Four a second raise `late-batch` |
| Its own testimony again, after 1.5 s or 8 s | No alert | No alert. The manual excuses a repeat of what is logged, so this is not counted |
| The same after 12 s, or testimony 10 minutes old | **No alert** | `late-statement` |
| Testimony dated 10 minutes ahead | **No alert** | `clock-skew` |
| A vote for a far height or charter; a share for a far draw | **No alert** | `late-proposal`, in 6.3 s |
| A forged vote for the last height; a share that does not verify | **No alert** | `malformed`, in 6.3 s |
| Old keys' votes under their old charter | **No alert** | `replaced-key` |
| A poll with a far head | **No alert** | `rival-head`, in 6.1 s |
| A part of a map or a checkpoint, unasked | **No alert** | `slow-source` |
| An unsigned epoch with the present charter's number | **No alert** | `uncertified-chain` |
| Old keys' rival block, as `Fork`, `Compare` or `Blocks` | **The log halts, and a2, a3 and a4 are blamed** | `replaced-key` names a1 |
| That fork as a notice's evidence | **A `fork` alert** | `replaced-key` names a1 |
| Other forged, double or ill-timed votes, proposals, heads, blocks, forks, charters and notices | Reported within 6.2 s | The same |
| Batches that are illegal, replayed, misnumbered, on a false head, or another's | Reported within 1 s | The same |

The test sees only alerts and the log's height, so it cannot always tell a message that was ignored from one that was accepted. After the odd testimony the log
had a block or two more than a quiet one, so that was probably logged. The changing testimony stays within the documented 4 blocks a second, but no real event lies behind it, and no one is told.

## Lies to commands and to starting processes

| Tactic | 0.3.0 | Now |
|---|---|---|
| A false status: a fork, dead nodes, invented text | **`status` and `health` show a fork** | Outvoted, with one honest approver down too. The text is marked "only a1 says" |
| A status that hides a dead node; hidden or reworded alerts; a false location | Outvoted | Outvoted |
| An invented alert, and a false count on a true one | Listed as false evidence. **The false count is shown** | Listed as false evidence, and the count is outvoted. The text does not say which approver to replace, though the JSON does |
| `Listening`, `Refused` or silence for every question; `Logged` or `Refused` for `submit` | No effect | No effect. Silence costs up to 1 s |
| One block for `audit` each 0.9 s | 2.7 to 6.4 s, growing with the log | 1.5 s, and `slow-source` |
| The rival log, or no blocks, for `audit` | Fails | Finds the true head, names a1, and exits with 1 although the log is sound |
| The rival log and its map, for an empty router, node or standby | **The log halts** in one try of five | Refused, and a1 is named |
| A slow or damaged map, for an empty router or standby | No delay | No delay |
| **With the first charter file:** "there is no newer charter", for `charter --fetch` | **Prints charter 0** | **Prints charter 0 while 3 is in force. It exits with 0, and gives no warning** |
| **With that file:** the rival log, for `audit` | **Passes** | **"100 blocks, 0 commands, 0 violations". It exits with 0, and gives no warning** |
| With that file: the rival log, for an empty router | `stale-head` | The router takes it, and reports `stale-head`. The honest router is named in a `rival-head` |

The last three fall under an exception in the threat model: a charter file from before the rotations. Only a1 can then be reached, since the file knows no other present key.
But `status` and `locate` say that they have only one approver's word, and `charter --fetch` and `audit` do not. `charter --fetch` is how an operator brings such a file up to date, and that lie needs no old key.

## Holding repair

These are seconds from when the death was due until the dead node had no copies.

| Tactic | 0.3.0 | Now |
|---|---|---|
| Batches sent to one honest approver, or a different one to each | 2.6 to 2.9 | 2.0 to 3.1 |
| A silent coordinator, with an approver that is silent, gives false hints, changes its testimony or has a wrong clock | 6.2 to 7.4 | 6.4 to 8.5 |
| Batches sent only to a1, which splits its votes | 7.7 | 7.8 |
| The standby restarts empty, and a1 gives it a slow, damaged or rival map | 6.0 to 9.0 | 6.4 to 8.4 |
| Batches that are late, or a late death and then a trickle of repairs, at 13 paces | 7.1 to 9.2 | 8.4 to 10.1 |

## A second run

The wins were tried again on `d7ca1c6`, after the first results had been reported.

- `charter --fetch` now fails, and says that only one approver answered.
- `audit` now warns of that on standard error. It still prints "0 violations" for the rival log, and exits with 0, so a script is still misled.
- All seven kinds of unreported message still raise no alert.
- Old keys' fork is still refused as `replaced-key`. The slowest pace held repair for 8.3 s.

## What failed, and what was not tried

- The first rival log came as one reply of 100 blocks, which both releases refuse for its length. It took effect on 0.3.0 only in replies of four.
- A starting router never asked a1 for the map unless a1 also claimed a far head.
- No tactic held repair on 0.3.0 either, so that table says little about what the changes gained. A map this small travels in one part, and a short part is refused at once. A slow source needs a larger cluster to be tested well.
- Not tried: floods, client load, epochs, old keys of nodes, routers or operators, and proposals that hold replayed entries.
