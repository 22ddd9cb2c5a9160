# One loop per process, and links that own no buffers

> **Links and operators.** One loop for each process, and links that own no buffers.

**The problem.** At full size a node makes about 3,300 operations a second with 449 peers, so almost every message
travels alone, and a 450-node cluster on one machine has 100,000 links. The cost that matters is that of one unbatched
message and of one idle link. That came from arithmetic on the target size, before any code.

**Chosen.** A plain `mio` loop rather than tokio: the roles are already state machines that are handed the time, so
tasks and channels would only carry messages to and from them. rustls's unbuffered interface lets all links share one
read and one write buffer, and a link keeps only a partial record or what the socket refused. A short read counts as
having emptied the socket, so a message costs one `write` and one `read`. [Past runs](../measurements/past-runs.md#links) has the measured cost. No
tokio or buffered version was built, so there is no comparison, only the reasoning.

One trap: rustls keeps offsets into the caller's unread bytes between calls, so encrypting must hand those bytes back
too, rather than an empty slice.

## Noticing a dead path

After a partition TCP's retransmissions back off to many seconds, so a healed network would stay unused. Options:

- A keep-alive on each link is 450 packets per period per node while idle, which is what the per-pair ping budget exists
  to avoid.
- `TCP_USER_TIMEOUT` is free, but sees nothing when a proxy or a middlebox acknowledges bytes and drops them.
- Chosen: a probe of three bytes that rides on a write that was going out anyway, once an earlier write has had no answer
  for a second. It adds no packet to request-and-reply traffic. Its cost is that a peer paused for over 4 s loses its
  links and must shake hands again.

## Crossed dials

"The lower id's dial wins" is not enough alone. If the higher end accepts and drops its own attempt, that attempt's hello
may still be in flight, and would then replace the good link with a dead one. Refusing every hello while a link is open
would instead lock out a peer that restarted behind a half-open link. So greetings carry a boot id and a serial number,
and only a hello older than the open link's greeting is ignored. A test tries 256 interleavings of two dials, and
requires that no message is lost and no failure reported.

## Timeouts that fed on themselves

The first start of 450 nodes and 180,000 ranges on one busy 32-core machine took 90 s, and the run used
1,400 CPU-seconds. We had guessed that 100,000 handshakes would cost under a minute of CPU. In a second start, 119,000
closed sockets had piled up after 12 s, and a profile showed about a quarter of the time in key exchange: starved processes
dropped each other's handshakes after 3 s and began again. Another fifth went to recovering copies searching the map on
every tick.

A cap on dials in flight was the obvious cure, but paused peers would fill it and delay dials to healthy ones. Instead link
deadlines count at most 25 ms for each turn of the loop, so a starved process grows patient; handshakes under way go before new
dials; and a connection whose dialler has left is closed without any cryptography. With that and the map search removed, the
start took 79 s and the run 700 CPU-seconds, with 2,900 closed sockets at its end against 36,000. These are single runs,
and not alike: the machine was about 87% busy before the later one, which also had the default `--dead-after` of 5 s and not
60 s, and was stopped about 10 s sooner after it was ready.
