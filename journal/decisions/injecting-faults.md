# Injecting faults into real processes

> **Checking.** A preloaded library, which needs no privileges.

**Problem.** Partitions, disk errors and date jumps must run under plain `cargo test`: no root, no packages to install, and
the same program that users run.

| Option | Why not |
|---|---|
| Network namespaces with nftables; device-mapper for disks | Needs root, so it would seldom be run. Dropping packets one way also stalls TCP both ways, as acknowledgments are lost |
| A proxy for each pair of processes | Addresses are in the signed charter, and are the same for every dialer. Proxies also change the timing of healthy links |
| Hooks in the program | Tests another build, and only at the places that its author thought of |
| A preloaded C library (chosen) | See below |

None of the first three was built. The library replaces a dozen libc calls and reads the test's wishes from a shared file.
A cut link is a socket that says it has nothing to read, so each direction is cut separately, and the held bytes arrive
late after the heal, which is itself a fault worth having. It counts the calls that it has changed, and a test waits for
that count to rise, so a fault that misses its target fails the test instead of passing it.

**What it cannot do.** `connect` succeeds across a cut. Calls that bypass libc are not seen, and the free-space check is
one of them, so the test of full disks mounts small real file systems and is run separately. SIGKILL leaves unsynced
writes in the page cache, so power loss needs separate machines.

**What the first runs found.**

- A node exited when overwriting its preallocated log gave `ENOSPC`, as it can on a copy-on-write file system. It now waits.
- Of seven planted bugs, `skip-dedup` got through. The test meant for it cut the leader's replies and killed it, but a reset
  socket has no peer address, so the library took it for a stranger and let the held replies out. Every first attempt was
  answered and nothing was retried. The test had passed for the wrong reason, and only the planted bug showed that.
- A soak on three racks stalled. One rack had died, repair had put two copies of some ranges in another, and the soak then
  paused that one. No answer was wrong, and two failures in a range are outside the promise, so the soak now waits for
  moves to end. But `status` had called that cluster fully healthy; it now counts `short_of_racks`.
- Four failures were the tests' own. One required every process to run while it still held one down, one waited for an
  isolated standby to be sent something, and two flipped bits in a folder that had no files yet.

## The first hour

The first hour's soak, at `ebac7fd`, checked 200 million operations and found nothing wrong. Its last check then failed, on a race in
reading the logs of nodes that still ran. The corrected check passed on the same logs, with 107,884 membership steps.

## Soaks

| Command | Operations checked | Fault rounds | Moves | Result |
|---|---|---|---|---|
| `soak --duration 10m --seed 2 --nodes 3 --racks 3 --rest 100ms` | 5.5 million | 115 | 0 | Passed |
| `soak --duration 15m --seed 3 --nodes 9 --racks 3 --rest 100ms` | 8.5 million | 121 | 7,292 | Passed |
| `soak --duration 1h --seed 1`, at `28ee25e` | 284 million | 657 | 39,390 | Passed |

The hour ran on eight cores and a disk that other work shared. Porcupine rechecked 12.5 million of its operations, and 120,969
membership steps were checked. After every fault that left the cluster running, each range took a write within 512 ms. The
slowest answer took 5.0 s, in a round that paused the client's own router. The two shorter runs are of 0.1.0.

## Power loss

SIGKILL leaves unsynced writes in the page cache, so this ran on seven virtual machines whose unsynced writes were dropped:
five nodes, one machine of routers, and one of approvers and coordinators. The load was `bench --keys 20000 --loaded
--distribution uniform --reads 50 --rate 20000 --duration 130s`, which fails any read older than an acknowledged write.

All five nodes lost power together four times, single nodes twice and the approvers once, and one node was cut off in one
direction. Of 2.6 million answers none was wrong, and 5,646 more were errors. No disk was reported old or damaged, the audit
was clean, and the cluster ended in full health. This is one run, of 0.1.0.
