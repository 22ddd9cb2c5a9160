# Two things that no router can tell apart

> **Routers and commands.** A write that crosses an earlier one's error, and a client's resend without `ONCE`, cannot be stopped by any router. Each looks exactly like a request that must run.

The manual admits both. We looked for a fix to each, and found that none exists.

## A write that crosses an error

| Client | What it does | What must happen to `SET a 2` |
|---|---|---|
| A | Pipelines `SET a 1` and `SET a 2`. The second is held up on its way | It fails, since the first will be sent again |
| B | Sends `SET a 1`, reads `TRYAGAINLATER`, gives that write up, and sends `SET a 2` | It runs |

The router gets the same bytes at the same times from both. Refusing B's too only puts the same question to its next write, since A's pipeline may have any length.

| Way out | Why not |
|---|---|
| Refuse the tag until the failed write comes again | B never sends it, nor does the next user of a pooled connection |
| Refuse it until the client sends some new command | No stock client sends one |
| Close the connection after the error | redis-py and go-redis then resend the writes that succeeded |
| Go on refusing for a fixed time | A delay can be longer, and every prompt resend would fail |
| Go by TCP's acknowledgments | They show what the client's kernel has received, and not what its program has read |

No reply is false in either case. A client whose second write depends on the first must wait for that reply, or use `ATOMIC`. `known_issue_a_write_that_crosses_the_error_of_an_earlier_one_fails_too` shows it.

## A resend without `ONCE`

A router dies after `DECRBY balance 30` has committed. Client A lost the reply, and its library sends the command to another router. Client B got the reply just in time, and sends a second debit of 30. The cluster has seen the same in both cases, since only the client knows whether the reply arrived.

So only an id from the client can tell them apart, which is what `ONCE` is. Refusing every write without one would refuse all stock commands. What a router can do is [give no cause](ending-a-connection.md) for a resend while it runs.
