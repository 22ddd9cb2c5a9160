# Dated statements

> **The rules and the command log.** A node's word counts once, and real events pay for its room in the log.

**Problem.** An attacker with one node and one approver found three ways to use nodes' statements against 0.3.0.

| What it did | What happened |
|---|---|
| Proposed honest nodes' old words that their ranges were small | 29 replays were logged with no alert, and full ranges were paired to merge |
| Called first one fellow stalled and then the other, 90 times a second | The log grew by 7 GB a day, within the node's budget of 64 kB a second |
| As leader, asked to abandon each repair before it began | Its ranges stayed at two copies, and nothing said why |

We had believed that a statement needs no date, since it names its range's version. But a range can fill up, and a vote can lapse, with no change of version.

## Counting once

| Option | Outcome |
|---|---|
| A counter for each node, as for batches | The node must keep it across a lost disk. And a statement that the log passed over, because an order was open, stays valid for ever if the node says nothing later |
| A recent head alone | It can be replayed for 10 s. With the least `dead_after`, a rest time is only 5 s |
| A recent head, and a number that orders entries at one head | Chosen. The node saves nothing, and the map keeps a date only while its head is remembered |

The map's bytes are fixed by old digests, so the dates are in a part that is encoded and hashed only under version 3. The price is that a node whose log is more than 10 s behind can give no receipt
until it has caught up. It stays silent then, so that an ordinary pause does not look like a replay.

A replay by the signer itself is a notice and no accusation. A batch carries its sender's present head for that purpose, but a liar simply names an old one. What an approver can know is whether
this very node has sent it that date before, and a network that repeats a message looks the same.

## Growth

A lower rate was no answer: an honest node needs 64 kB a second during a rack's repair. Two changes work together.

**A vote cannot be taken back.** That alone ends the attack that was found: of 100 alternating accusations, version 2 logs 100 and version 3 logs 2. The same held for a receipt, which a voter
could switch between "moved" and "abandoned": 100 and 1. It does not stop padding, a lapsed vote that is cast again, or wishes to split that the voters refuse.

**Real events pay for the rest.** Each entry is charged to an account that earns 64 bytes a second, and 3 KiB for each order that ends in one of the node's ranges. In the approvers' test, a node that sends 32 kB of
valid padding a second at an honest pace adds under 30 kB a minute, quiet blocks included.

| Tried on paper | Why not |
|---|---|
| Charge only the statements that did not count | The third receipt of every order does not count, so the slowest honest node would be called a flood |
| No credit for an abandoned order | A lying leader could then drain its honest follower's account |
| Charge each wish to split in advance | A bulk load asks for hundreds at once. The wisher pays only if the voters give the split up |

A node in debt can still log entries that are mostly awaited receipts, so no mistake in these figures can stop a repair.

## A repair that is held up

The first idea was for the follower to refuse to abandon a repair that it would have begun. That repairs nothing: with one voter lost the liar is half of the majority, and can as well do nothing. It would also
leave an honest leader stuck, since a leader that has once given up asks for nothing else.

Approvers see that a range stays short, but not who leads it or who withholds consent. The other voter does, so it reports. The two may accuse each other, and operators then go by the number of ranges and reporters.

A leader that gave back each order at once still added a batch and two receipts for each, so we [came back to the first idea](stray-messages.md#a-repair-that-is-given-back).
