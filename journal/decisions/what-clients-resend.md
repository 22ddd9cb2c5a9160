# Giving stock clients no cause to resend a write that succeeded

> **Routers and commands.** New error words, logins that outlast a change of rights, and deadlines and stops that suit the two libraries that resend whole pipelines.

## The problem

An independent test found two double writes with honest members and an unbroken connection. go-redis debited 30 four times, because the first command of its pipeline got `TRYAGAIN`. And redis-py raised about 5,000 of 40,000 counters twice, because a change of its user's rights ended its login.

We had reasoned about one command at a time: `TRYAGAIN` is true, so a resend is safe. But these clients resend the **whole pipeline**, and in ours other tags go on. So we read what each common client does on every error, timeout and close.

## What each client does, at its defaults, in standalone mode

| Client | On an error reply | On a timeout | On a closed connection | Known from |
|---|---|---|---|---|
| go-redis 9.24 | The whole pipeline, 3 more times, if its **first** reply begins with `TRYAGAIN `, `LOADING `, `READONLY `, `CLUSTERDOWN `, `MASTERDOWN `, `NOREPLICAS ` or `ERR max number of clients` | The same. One deadline of 5 s covers **all** its replies | The same | Source, and run |
| go-redis 9.21 | The same | The same, after **3 s** | The same | Source, and run |
| redis-py 8.2 | The whole pipeline, 10 more times, if **any** reply's first word is `NOAUTH`, `WRONGPASS` or `LOADING`, or it is one of a few `ERR` texts about passwords and the number of clients | The same, after 5 s without a byte | The same. Under `WATCH` it raises instead | Source, and run |
| valkey-py 6.2 | Nothing. With retries turned on, much as redis-py | It has none | Nothing | Source, and run |
| valkey-go 1.0.81 | A batch of only reads, on `LOADING` | Only reads | Only reads | Source, and run |
| ioredis 6.2 | Nothing. Only its cluster client resends on `TRYAGAIN` | It has none | Commands that had no reply | Source, and run |
| node-redis 6.4, redis-rs 1.8 | Nothing | Nothing | Nothing | A search of the source for error words, and run |
| Jedis | Nothing. Its retrying executor is not the default | Raises after 2 s | Raises | A search of the source |
| Lettuce | Nothing | Raises after 60 s | Commands that had no reply | A search of the source, and its manual |
| StackExchange.Redis | Nothing without `WithRetry`. It classifies an error by its whole first word | Raises after 5 s | Raises | The same |
| Glide 2.7 | Nothing | Raises after 250 ms | Raises, and reconnects | One file of an older version's source, and run |

So two libraries can repeat an acknowledged write: go-redis and redis-py. ioredis and Lettuce repeat only what had no reply, which no server can prevent, and `ONCE` covers.

## Every error that we send

| First word | Who resent on it | Now |
|---|---|---|
| `TRYAGAIN` | go-redis | `TRYAGAINLATER` |
| `NOAUTH`, after a change of rights | redis-py | The login stays |
| `NOAUTH`, after a removal or a new password | redis-py, which can log in again if it fetches passwords, or reaches a router that has not reloaded | `NOAUTHANYMORE`, until the client has paused for a second |
| `NOAUTH` before any login, `ERR max number of clients` | Both, for the second | Unchanged. They go to connections with nothing under way |
| `WRONGPASS`, and `NOAUTH` after `RESET` | redis-py | Unchanged, as in Valkey. The client has pipelined its own `AUTH` or `RESET` |
| `UNKNOWN`, `PARTIAL`, `DISKFULL`, `TAGFULL`, `DISPUTED`, `NOLOG`, `NOSNAPSHOT`, `NOPERM`, `NOPROTO`, `EXECABORT`, `CROSSSLOT`, `BELOWFLOOR`, `CONDITION`, `IDREUSED`, other `ERR`s | No one | Unchanged |

`UNKNOWN` had advised "repeat the write under ONCE", which applies it twice unless the first try was under `ONCE` too. It now says so.

- **Each new word begins with the old one,** so programs that match by prefix go on working. redis-py's `TryAgainError` and redis-rs's `TryAgain` go by the whole word, and no longer match. go-redis also stops retrying single commands, which were safe.
- **`NOAUTHANYMORE` for good** would leave a pool broken until the router closes it after a minute. After a pause no pipeline is half done, so the plain word lets redis-py log in again by itself.
- **Comparing the stored hashes** does not show that a password is unchanged, since rights are changed by adding the user again, with a new salt. So a connection keeps its password in memory. An open transaction is checked against the new rights.

## Every case in which we close a connection

| Case | Can a pipeline be half done? | Now |
|---|---|---|
| The router gets SIGTERM | Yes. It answered what it had read and dropped the rest, so redis-py resent it all after the restart | Mended, below |
| `QUIT`, a protocol error | Only by the client's own doing | Unchanged |
| No login for 60 s; too many clients without one | No, unless a client goes on sending for a minute after its login has ended | Unchanged |
| All buffers pass 512 MiB; the limit on open files is lowered | Yes | **Left.** The other choice is to stop reading, and the client then times out and resends just the same |
| The router dies | Yes | Only `ONCE` helps |

A router cannot see where a pipeline ends, but these clients write all of it before they read. So a stopping router goes on reading them, **holds their replies back**, and closes once their input has paused for half a second. After a second it refuses what comes, to end within its 5 s.
We first thought of refusing all input until a pause, but a busy worker never pauses once it has replies, and would have got errors for 5 s. Other clients are closed as before, which is safe for them and costs them no error.

## Counting the wait in the socket

A late reply has the effect of a bad error. Three known cases passed 4 s, and reading the clients added four. These are single runs on a busy machine:

| Case | Before | Now |
|---|---|---|
| go-redis 9.24: 10,000 `INCR`s, each followed by a read, in a sound cluster | Timed out after 20 s with no reply. The counter stood at **17,604** | 2,064 made and the rest refused, in 3.3 s. The counter stands at 2,064 |
| go-redis 9.21: a read of a range that is down, and a debit of 30 from 1,000 | Timed out four times, and left **880**. A new word alone would not have helped | 970 |
| 2,000 `SET`s beside bulk loads on a slow access log | 6 to 23 s | 3.7 to 3.9 s in four runs, with 36 to 74% failing |
| redis-py: an `INCR`, and reads with over 64 MiB of replies, all written before any is read | The router stopped reading, so the client timed out in its write and resent | After a second the rest is read and refused |
| `SNAPSHOT` in a large cluster, behind a write of one of the two | Extra time, which may pass 5 s | None |
| Over 4,096 commands behind stuck ones | 3.75 s for each lot | All within 4 s. Answered requests had also counted as filling the session |
| Refusals held back for a client that never pauses | Ever later | Within 4 s. A client with more than that queued on a full link stays refused until it pauses |

| Option | Verdict |
|---|---|
| Count every wait, for every client | The simplest, and it would delete most of the pacing. But it refuses every bulk load whose socket takes 4 s to drain, and healthy pipelines that redis-py completes today. Several fixed bugs would return. Not built |
| Read on past finished commands, so that stuck ones time out together | It refuses the least. But finding a command's lane takes time in proportion to the entries kept, and 256 stuck commands stop the connection anyway. Not built |
| **Count it where it does harm** | Chosen: for go-redis always, for anyone once two requests have run out of time, and for a short pipeline behind a slow log |

One late request is not enough, since a single stuck read would then have 50,000 sound writes behind it refused.
The router knows go-redis by its `CLIENT SETINFO`. We disliked going by a name, but nothing else in the protocol tells a client with one deadline from a bulk loader with none.

**A wrong guess.** We ended a wait when the socket was empty. But the router can empty it faster than the sender refills it, and the test then got 5,461 of 20,000 replies in time. A wait now lasts while a request is only partly there.

## What is left

[These were mended later](timers-of-clients.md).

- A deep pipeline of another client may take over 4 s as a whole, though its replies keep coming. None of those above resends for that.
- go-redis with its identity turned off, or before it sent one, is treated as any client. Version 8 is such a one.
- Clients whose buffers together pass 512 MiB are closed, as above.
- A flooded router that is short of cores has taken 4.7 s.

## valkey-go, and monitoring

valkey-go did not connect, because it sends `CLIENT TRACKING ON OPTIN`. That promises invalidations only for reads behind `CLIENT CACHING YES`, so we accept the first and refuse the second. That was not enough: one of its two ways to cache ignores the error, and keeps the next reply. So that read is refused too.

`redis_exporter` showed 0 keys above 200,000, where `INFO` gives up counting. `INFO` now gives the nodes' estimate there: 249,845 for 250,000 keys.

## Tests

`tests/clients/test_repeats.py` runs redis-py, valkey-py, ioredis, node-redis and Glide. The release before doubles writes in its three tests of users and restarts.
The two Go clients are in none of the registries that the tests install from, so they were run once, from their sources. `data/resp/tests/session/stock_clients.rs` and `io/gateway/src/connection/tests.rs` check what they need.
