# Guards that outlast a reload, an expiry and a user's ingenuity

> **Routers and commands.** Reloads, expired ids and write-once users.

## The problem

Version 0.2.0 dropped a connection's `WATCH` and its queue when its user's password changed. After `AUTH`, `EXEC` committed over
another client's write, and in an open `MULTI` the debit vanished while the credit ran alone. The example ledger credited a transfer
twice once its `ONCE` id had expired: a balance of 160 where 130 was right. Both had the same shape. Something that the client
relied on went away, and the next command still succeeded.

## A changed user

Closing the connection is the simplest cure, and we did not take it. Clients that reconnect and resend by themselves would put the
rest of the transaction on a fresh connection, which is the same fault out of our sight. So nothing is forgotten. The marks of a
`WATCH` are positions in a log and owe nothing to the password, so they stay. The queue was checked against the old rights, so it
stays open and is doomed.

Looking for relatives found three more. A `WATCH` that was refused before it reached the transaction (for no login, no argument, or
size) left `EXEC` unguarded. Refusals are now handled in one place by the command's name, and the parser reads that name even from a
request that it is about to skip. We first meant to treat every oversized request as a possible `WATCH`, but then an oversized
`MGET` would abort an unrelated transaction.

## Expired ids

Keeping ids for ever costs a row for each write. But a ledger already keeps a record for ever, so `ATOMIC ABSENT record ...` is a
permanent guard for free. The example uses both: only `ONCE` remembers a refusal, which stops a delayed copy of a declined payment.

A credit was named by the transfer's id alone, so two payers with one id collided. Always adding the payer's name would have credited
again every transfer that 0.2.0 had left between its legs. So the credit tries the old name first, and uses the payer's only if that
record belongs to someone else. Records never change, so every repeat takes the same path.

## Write-once users

| Option | Why not |
|---|---|
| Allow only `SETNX` and `SET NX` | A posting could not write its record and its balance together |
| Rewrite each command in the router, adding `ABSENT` steps | One rule for each command, to be forgotten for the next. It also changes the write, so a `ONCE` repeat by another user would get `IDREUSED` |
| Read first in the router | Two writers race |

The router marks which keys are write-once, outside the part that `ONCE` hashes. The leader runs the write on a draft, and drops the
draft if it touched a marked key that existed. That judges effects, so it covers commands that do not exist yet. A prefix alone could
not name every account's records, because the tag comes first; hence `{*}`.

## Counting keys

An exact counter would make every `SET` read first. The stores' estimate is free, but when we set 20,000 keys, overwrote them and
deleted half, it said 2,000. A background count in each router would have loaded every cluster whose clients send `INFO` on
connecting. So `DBSIZE` and `INFO all` count by paging, which took 0.3 s for a million keys on a busy machine, and only a large cluster
gets the estimate.
