# Ending a connection without a double write

> **Routers and commands.** A router closes a connection only at the end of a pipeline, with all its replies sent, unless the client hangs. A stop waits for that.

redis-py and go-redis resend a whole pipeline if their connection closes before its last reply. Five scripts got a double write out of a router that was alive. Each met a timer that closed a connection without asking what it was owed.

RESP does not mark the end of a pipeline. A client that has paused between two commands looks just like one that waits for its replies.

| Option | Verdict |
|---|---|
| Raise the stop's 5 s | Any fixed time is too short for some pipeline, and a hung client would always use all of it |
| Never close, and refuse until the client leaves | A busy client never leaves, and would get errors in place of another router |
| Hold every client's last reply for 3 s | Clients with a timeout of 1 or 2 s would resend at every restart |
| **Wait for as long as the rest of the pipeline could still come** | Chosen |

None of the first three was built.

| What has come | The pause that counts as its end |
|---|---|
| Part of a request | 10 s, after which a client counts as hung |
| Whole requests of 1 KiB or more | Until the last reply is about to be late, which is 3.25 s. For go-redis it is [500 ms](../bugs/clients/stop-times-out-pipeline-on-slow-link.md) |
| Less | The same, but the last byte leaves after 500 ms. With go-redis, or if the connection has never written, that is the end |

Meanwhile the router keeps back only the last byte of the replies, so the client cannot begin another pipeline. Before, it kept back all of them. We first meant to go on doing so, and to close when the oldest fell due. But that moment can fall within any short pause of a long pipeline.

We first took a pipeline of under 1 KiB to be whole, since it fits one packet. [That was wrong](../bugs/clients/sigterm-cuts-pipeline-with-short-head.md): a long one's first piece can look just the same. So the connection stays open after its last byte. What comes then is the rest of that pipeline or the next one, and nothing tells which.

| What to do with it | Verdict |
|---|---|
| Close | The rest of a pipeline is resent with its head |
| Refuse it, and hold that reply for 3 s | Safe, but every busy connection gets an error at every stop |
| Run it, and hold its reply for 3 s | A client with a short timeout makes it twice |
| **If it is short, leave it unread for 3 s, and then run it** | Chosen. A client with a short timeout has hung up by then, and its request is dropped |

A reply counts as sent once the client's host has acknowledged it. Only `ioctl(TIOCOUTQ)` tells that, and no library of ours wraps it, so it is the project's one line of `unsafe`. `/proc/net/tcp` costs a pass over all sockets, and a netlink query needs a kernel module and an address family that service managers often forbid.

A client that stands still for over 3 s exactly between two commands of a pipeline still resends it. No router can wait longer, since the same client would time out if that command had been its last.

A stop gives up after five minutes, so that a user who trickles cannot hold it up for good.
