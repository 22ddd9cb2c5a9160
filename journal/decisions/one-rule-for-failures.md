# One rule for what fails with a write, and two for `WATCH`

> **Routers and commands.** One queue of dependencies for each connection, in place of four mechanisms, and no more guessing at repeats.

## The problem

A client sends a failed write again, so no later write to that tag may pass it. We had built that one bug at a time: bars with five scopes, a list of deletes across tags, a set of refused keys that forgot their endings to save memory, and a guess at which transaction repeats a failed `EXEC`.
That was 735 lines in five files, and over 500 words of the manual. Three known wrong answers remained, and in one run with full disks the guessing aborted 1,065 transactions that repeated nothing.

## Options

| Option | Verdict |
|---|---|
| Close the connection at a failure | Tried with a relay. redis-py resent its pipeline and debited eleven times. ioredis ran `EXEC` without its `WATCH` |
| An error stops nothing, as in Valkey | It deletes the most. But Valkey has no error that passes within a second, and we do. Programs rely on resending in order |
| One rule, but plain deletes of other keys pass a write that found no room | What we had. It needs the keys of all refused writes, for hours, and had four bugs of its own. It also lets `SET new; DEL old` delete the old key when the new one was not written |
| **One rule for every error** | Chosen: a write fails with any earlier failed write to its tags whose error had not left when it came |

## How it works

`data/resp/src/dependencies.rs` maps each lane to what its next command depends on: an unfinished write to several tags, or a failure. Every failure goes through one function, `fail_with_dependents`, whether it is a result, a timeout or an earlier failure. With `session/order.rs` that is 409 lines.

The cause of a failure decides only three things. For want of room, later writes get that same word, reads pass, and other tags are never dragged in. Without the last two a full tag would stop a busy connection for hours.

**A write to several tags** has an entry in each of their lanes, and one record in the queue. Later writes to any of them wait for that record, and fail with it. So far only `DEL` is such a write.
That record went when commands across tags became atomic, and [took a seat in each lane](pipelines-across-tags.md).

We considered three simpler forms, on paper:

- *A failed write keeps its lanes until it is answered.* Then there is one place to pass failures on. But each read of a full tag would wait a round trip for the write before it, and a busy connection would fall behind.
- *A write waits until the delete before it is answered.* Replies leave in order, so 100 pairs of `DEL a b; SET a` on different keys would take 100 round trips, against 4 at most.
- *Deletes across tags take turns like any write.* 100 deletes that share a tag would take 100 round trips, against 1.

**Two slips in the first version,** both found by reading. A delete's first keys are done with before its reply leaves, so its failure was forgotten too early. And a delete of over 1,024 keys makes its later entries late, which missed a failure in between. Each has a test, and a property test now checks the manual's rule for every pair of writes while replies leave at random.

**Cost.** A delete that is pipelined behind a write that found no room fails with it. In a stream of 600,000 commands with one full tag, its 6,000 deletes now fail, while its 6,000 reads and the 582,000 writes to other tags run. To free room, send deletes by themselves. The session's benchmark shows no change beyond its noise, which was about 30% on a busy machine.

## Two rules for `WATCH`

The guessing existed because a watched `EXEC` could get `TRYAGAIN`, which asks for a repeat, and the repeat has no watches. No router can tell a changed repeat from a new transaction. So we stopped asking:

1. **A watched `EXEC` that did not run gets `EXECABORT`,** with the cause in its text.
2. **An error from `WATCH`, or from the cluster while keys are watched, aborts the next `EXEC`** unless `UNWATCH` comes first. The abort is nil only if a `WATCH` has succeeded since.

The second also ends redis-rs's `Ok(())` for a transaction that was not made. Its helper gives up at a failed read and leaves its watch on, and its next plain transaction took nil for success. The error now drops the watches, so one flag and "is any key watched" hold the whole state.
For the rule to be exact, a watched `EXEC` starts only when the requests before it are answered. It usually waited for them anyway, since they share its tag.

**Cost.** redis-py sends no `UNWATCH` after a failed `WATCH`. So the next transaction on that pooled connection aborts once, even on another tag, which [an earlier fix](../bugs/clients/refused-watch-spoils-pool.md) had spared it. If that one has a `WATCH`, clients retry it by themselves.
And a program that repeats `MULTI` to `EXEC` after `UNKNOWN` or `EXECABORT`, without `WATCH`, runs unguarded, as it does in Valkey.

## What no rule can do

A write that is still on its way when the error leaves looks exactly like a resend, and runs. The manual says so.
