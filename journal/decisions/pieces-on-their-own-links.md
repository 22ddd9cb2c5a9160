# Pieces on links of their own

> **Speed and scale.** A second thread sends, receives and hashes the large pieces of images, on connections of its own. **Its gain in speed was not measured on a quiet machine.**

**Problem.** [A streamed image](staged-and-streamed.md) shared its connection with writes. A lane puts a write ahead of the pieces that wait in the process, but not of the 2 MB that lie in the sockets. The loop also spent 1 to 1.5 ms on each MB, which is a quarter of its time at 220 MB/s.

So a late loop asked for pieces of 256 KiB in place of 1 MiB, two at a time. In a cell of 15 on separate machines, with ranges of 222 MB, a node then took in only 50 MB/s, with a third of its machine idle. An image took about 10 s, which we infer to be two pieces for each round trip. Write p99 rose from 59 to 141 ms.

| Option | Verdict |
|---|---|
| A second port | Every firewall and charter would need it |
| A mark in the greeting | New bytes, for what the first piece shows anyway |
| A second link on the same loop | The sockets are apart, but the work is not |
| **A second loop that dials as a guest** | Chosen. It is the same code as any loop, with the same keys, shares and probes. The receiver's loop hands the link to its own second one after the first large piece |

- Pieces under 96 KiB stay on the usual link, so a rack of small ranges opens no connection.
- The thread starts with the first large piece, and ends two minutes after the last.
- A peer that cannot be dialled gets its pieces the usual way, since it may be able to dial this node.
- Pieces keep their size however late the loop is. The rate still gives way to it, as before.

**The price.** The second loop has its own 48 MiB for what its links hold, which honest peers never come near. A node may need two more descriptors for each other node.

## What was measured

One refill of 206 MB ran on eight cores that other work crowded: 132 MB/s and 13.6 ms of CPU for each MB, of which the new thread took 2.7 and the reading threads 7.8. Write p99 was 81 ms, from 40. That shows only that it works.

## What stands in the way

| | |
|---|---|
| 6.6 ms for each MB | Nothing here saves work. A piece is still copied three times on its way in, and each row is decoded twice |
| 220 MB/s beside a loop that is always late | After 5 s a late node takes half the charter's rate, whatever its clients' waits are |
| Copies with old rows in their span | They still go row by row |
