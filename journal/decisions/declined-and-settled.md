# Declined payments, and an account that never fills

> **Routers and commands.** A refusal is noted before it is reported, and a busy account has a tag for each minute.

**Problem.** The example ledger guarded each posting with its record, which outlives the `ONCE` id. A declined posting has no record, so once its id had
expired, a resend after a deposit paid the bill a second time.

| Option | Why not, or why |
|---|---|
| Keep the ids of refusals for ever | Anyone could fill a tag with ids that no command can delete |
| An `ELSE` branch in `ATOMIC` | It would be one step, but it changes the stored form of writes for one use |
| **A second command notes the refusal, before the caller is told** | Chosen. A crash between the two is harmless, since no one has heard of the refusal and so no one has paid another way |

The note is itself conditional on the record's absence, so a posting and its refusal cannot both exist.

**The settlement account.** One tag holds about 11 million postings.

| Option | Why not, or why |
|---|---|
| Spread postings over a fixed number of tags by a hash of the id | At 5,000 a second, 64 tags are full in a day and a half, and changing the number sends a resend to another tag |
| One tag, whose old records are deleted | 72 hours of ids at that rate are 1.3 billion in one range. Deleting a record also drops its guard |
| **A tag for each minute, chosen by the posting's own date** | Chosen. One marker for a closed book replaces the guards of all its records |

One tag takes far more postings a second than the account needs, so a minute needs no further division. The cost is that the account has no floor.
Four Python processes with eight threads each posted 80,000 in 17.5 s, or 4,600 a second, with an exact balance. That was one run on six nodes, on a 32-core machine
with a load average of 51.
