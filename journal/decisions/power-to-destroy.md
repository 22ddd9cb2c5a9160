# The power to destroy

> **The rules and the command log.** The charter says who may purge, every copy records it, and links notice a shared key.

**Problem.** Removing one copy took three approvers. But a second router, started with a copy of one router's key and a users file of its own, erased 22,006 keys in 20 ms, and no log, alert or audit showed it. Nor did a full
read with the backup's key, or the operators who had signed a settlement.

## The right

It is a set of routers in the charter, and each copy checks it before it logs a purge. Members' bytes are frozen, so the set is in the extensions that version 2 left for this.

Copies may be at different charters. Had each gone by its own, a follower that was one amendment ahead would have called an honest leader a forger. So the leader asks that both its own charter and the one in the seal
give the right, and followers go by the seal's. A lying leader with a router's key can therefore name an old charter. It could delete the same keys one by one.

Before `draft upgrade` every router may purge, since an older charter cannot say otherwise, and entries that 0.3.0 logged must still be taken.

## The record

| Who writes it | Outcome |
|---|---|
| The router | It is the attacker |
| Approvers, before the purge may run | Writes would wait for the log, which nothing else makes them do |
| The leader | One node could hide it |
| Every copy, as it applies the entry | Chosen. It costs three records for one, which `audit` joins |
| Any of those, as an alert | An alert keeps only its latest report, and a nightly backup is no alarm |

A purge is a series of requests, one for each range, and nothing names the whole. They share an end, and their starts rise with their numbers. That is enough to join them on a node and across nodes, and to tell a repetition from a further step.

Operators' signatures could have been put in the log with the hash that they cover, which would make the record a proof. But anyone could then test guesses at a balance against that hash, and a node could pass off signatures on an amendment as a
settlement. So the signers are the copies' word. The span's two ends are recorded although they are keys, since a record that does not say what was deleted is of little use.

## One key, two hosts

Two open links are no evidence, since a process that has died leaves one that looks open. What only a running process can do is speak again after the other has come, so that is the test, with a second's margin. It also
catches a thief that stays for 20 ms. A node or an approver has only one link, which two processes take from each other, so there the test is that the first comes back.

Embedded clients and operators' commands share keys on one host by design. The attack was run on one host too, so approvers also report two processes that each say that they serve clients. A thief on the router's own
host that does not say so is seen only in the record of what it purged.
