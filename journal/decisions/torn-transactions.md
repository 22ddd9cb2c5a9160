# Asking before a transaction is torn

> **Links and operators.** A rebuild, or a restore of some keys, stops for `--allow torn`, but only in a cluster that has run a transaction across tags.

## The problem

A rebuild can lose a range's last writes, and a restore of one account sets it back to the backup. With commands of one tag, operators mended both by sending the later writes again under their ids. A payment across tags breaks that: its id is in one tag only. Restore the payer and send it again, and the payee is paid twice. Restore the payee, and the credit never returns.

Reading the designs side by side found this. `scenarios/transactions/rebuilds.rs` now shows it: a payment of 30 between two accounts of 100 ends as 70 and 100, or as 100 and 130, by which steps the survivor had. In all six cases no key stays locked, which needed no new code. A home that has lost a decision answers as if there had been none.

## Options

| Option | Why, or why not |
|---|---|
| Only warn | A script does not read warnings, and money is at stake |
| Always stop | It breaks every script for these two jobs, at the worst moment, also where nothing can tear |
| Stop once the rules are at version 5 | Every upgraded cluster is |
| Ask nodes whether they have seen a transaction since they started | After a power cut, which is when ranges are rebuilt, none has |
| Read it from heartbeats | They are up to half a second old, and a script can pay, delete and restore in less |
| Record which tags each transaction tied | A row for each payment, for as long as any backup is kept |
| **One bit in each range's summary, asked of the nodes** | Chosen. Splits, merges, images and rebuilds already hand summaries on |

The bit is set when a step of a transaction stores a value. Reads and deletes do not set it, since programs of earlier releases send `MGET` and `DEL` across tags, and expect nothing of them. That was [later reversed](../bugs/backups/torn-guard-misses-transactions.md) for deletes.

All live nodes are asked, and not only those with the keys in question: a survivor that has missed a range's first transaction knows nothing of it, but the other side does. If none answers, the command stops.

## Left open

A backup does not carry the bit. Some keys of it, restored into another cluster that has run no transaction, get only the warning. Nothing is undone there.
