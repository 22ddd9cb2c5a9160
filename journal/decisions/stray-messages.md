# Stray messages, and one source's word

> **Checking.** Screen every message for its key, its head and its question, and agree each shown field by itself.

[The second attacker](../measurements/second-attacker.md) left seven wins standing. They were of four kinds, and reading for relatives found more of each.
Every test named here failed before its fix. None of the fixes changes the rules, or anything that is stored or signed.

## Refused without a report

A handler had to end in an action, a report or an excuse, and we had taken that for enough. But each asked *is this timely?* first, and excused whatever was not, unread.

| Also found | Why it was silent |
|---|---|
| Testimony or statements under a replaced key, however old the rotation | "It may have been on its way" had no end |
| A forged vote for a decided block; a vote under another charter; a sound proposal out of turn | Nothing counted them, so nothing checked them |
| Testimony from the future; statements on a head that never comes; a coordinator's far head | The receiver might have been behind, and never looked again |
| A false block below what a node remembers | It had nothing to compare it with |
| A forged report sent by way of a node | The node did not check it, and approvers could not tell whom to blame |

| Option | Outcome |
|---|---|
| A report at each of those places | The next handler would have the same fault |
| Keep early messages, and judge them again | Memory for every sender, and nothing for late ones |
| **Three questions for every message: whose key, which head, and who asked** | Chosen (`client/screen.rs`). A claim that waits for the log already existed, and now covers heads and draws |

Most of these reports are notices, since a paused approver sends old votes too. A restarted one no longer repeats the votes on its disk until it has heard from the others, or
each restart could raise one. `strays.rs` has eleven tests.

**Still silent:** a false map that was asked for and comes after another has been taken, a key that was replaced in the last 10 to 15 s,
and headers from before an epoch. An honest member sends each of those shapes, and none has an effect.

## One source's word

`status` took each record from the approver whose figures were second-worst. A liar need only put its figures between the others', and the rest of its record was shown:
a node's start to vouch for, a router's error text, a range's voters. By refusing one approver's polls it could also have that one left out as stale, and so win every tie.
Fields are now agreed one by one (`inspect/agreement.rs`).

We first meant to drop any line that one approver alone gives. But "silent here, but the others do not agree" is by nature one approver's, so such lines are shown under its name.
An alert's evidence could be signed with a replaced key, which made its old owner a reporter. That now takes two approvers' lists.

## A repair that is given back

[Earlier](dated-statements.md) we rejected a follower's refusal to give a repair back, since it repairs nothing and would leave an honest leader stuck. The first is true and beside the point, which is the log's growth.
The second came from the leader's giving up on a timer. Both sides now ask one question, `may_give_back`, and a leader without a reason keeps asking to begin.
With the requests to begin lost for 24 s, the range went through 4 orders before, and keeps its first now. Drains had the same loop.

A rest after each abandonment would have needed new rules, and would delay honest repairs.

## Membership under replaced keys

A copy checked an entry by the charters alone, so that all copies agree. We gave that up for entries that need a replaced key: those count only while the copy's own map holds the order open. If the order has ended,
the copy takes an image, which is checked against the map. So a copy that lags across a rotation may cost a transfer.

Refusing a node's old consent to an order that is still open would stop a range for good: its leader may hold that entry uncommitted, with the third voter dead. That exception stays. So does one for the hour after an epoch,
in which ranges end the void branch's orders.

## The drills against 0.3.0

The link protocol has changed, so the four drills were copied into the source of `4db98ad` and built there. They lost only what that lacks: dated statements, and two kinds of alert, for which they
awaited `uncertified-chain` and `replay` instead. Each ran once, under its own load, against that release's `dev` with 128 MiB nodes. None of their acts was reported as awaited.

| Drill | On 0.3.0 | Now |
|---|---|---|
| `replaced-keys` | A router took the unlogged amendment and the false map, and the fork halted the log. The old key opened no link | Passes |
| `slow-source` | The router had no map when the drill gave up, after 15 s | Passes |
| `replay-statements` | Both replays were logged | Passes |
| `fickle-node` | 1,159 entries in 15 s | Passes |
