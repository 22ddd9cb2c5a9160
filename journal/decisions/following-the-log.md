# Following the log, and reporting

> **The rules and the command log.** Freshness, warrants and what counts as an accusation.

These choices were made by reasoning, and then tested; none of the alternatives was built.

## Freshness without signatures

A frozen log looks like a quiet one, so every process needs recent word from three approvers. Signed answers would cost each
approver 500 signatures a second at full size. Links are already authenticated with the same keys, so the answer is a bare nonce
and head. The price is that freshness cannot be passed on: a router that reaches only nodes follows the log through them, and still
reports `stale-head`.

## Warrants travel in snapshots

A leader needs the warrant for its range's open order, even if it started from a snapshot. Fetching it on demand needs a
protocol, retries, and an approver that is up. Instead a snapshot carries the orders of each block that still has an open one, and is
refused unless every open order is covered. Having the map now implies having its warrants.

## Who may take a snapshot

A snapshot skips the rules. If any lagging process took one, three stolen keys could put an arbitrary map on every node just by
claiming to be far ahead. So only a starting process does, and a node only when it has no chain at all. A node that was off for a
week replays 120,000 empty blocks.

"No chain" was at first the whole test for a node, and that was wrong. A quiet log is saved only every 1,024 blocks, and the saved
map is a cache that may be lost, so a node full of data can start with no chain. A false map that called its ranges rebuilt would
have had it drop them. Now a node with data replays from the genesis instead.

## An epoch is an ordinary block

Operators could sign the epoch's block itself, but they would have to compute the map's digest, and every verifier would need a
second kind of certificate. They sign only the parent and the new charter. The new approvers then certify a block whose one entry is
that decision, so replay, snapshots, warrants and the audit have no special case beyond which charter comes next.

## What counts as an accusation

An honest cluster must accuse no one, whatever the faults. That moved three kinds to the other side of the line:

- A **double vote** is proof, but an approver restored from an old disk can cast one.
- A **late batch** is byte for byte a replay. Each copy of a batch therefore travels with its sender's head, and only a sender
  that shows it had seen the verdict is accused. A replayer that lies about its head is still refused and reported.
- A **flood** can be an honest process catching up.

For the same reason a fork blames its common signers by name only when both certificates are of one round. In different rounds
an honest approver may have signed both, so the report lists the signers and blames none.
