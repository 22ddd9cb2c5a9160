# Deleting a span under an open snapshot

> **Routers and commands.** Old values are copied aside first, and then the span goes at once.

**Problem.** `DELRANGE` must cost one entry for a range, be atomic there, and keep each turn short. The store drops a span in constant
time. But an open snapshot needs the old values, which a write copies aside key by key.

| Option | Outcome |
|---|---|
| Refuse while a snapshot is open | A nightly backup would block the nightly purge |
| Leave the rows, and hide them behind a tombstone for the span | Every read, listing, comparison and split would have to know of it |
| Apply one entry over many turns | The range answers nothing meanwhile, and a checkpoint may fall in the middle |
| Delete in batches | A reader would see part of a tag |
| Copy the old values aside in pieces, each an entry, and then delete at once | Chosen |

Copying aside changes nothing that a client sees, so the range serves between the pieces. How far it has come is a replicated row, so a new
leader or a client's repeat goes on from there. Without a snapshot there are no pieces.

The reply has no count, since counting would read the keys. An empty end means "no limit" to `RANGE`; here it is refused, because an
unset variable in a script would delete the rest of the store.
