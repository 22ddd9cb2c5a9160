# Checking a hundred million operations

> **Checking.** Unique values in place of a search.

**Problem.** An hour of faults gives over 100 million operations, a fifth of them on four keys. Porcupine searches for an
order, and its memory grows so fast that it suits only a few thousand operations on one key. Leaving the hot keys out would
leave out the very operations that overlap.

**Choice.** Every write carries a unique value, so each read names its write and no search is needed: a history is
linearizable exactly if no two writes, each taken with its reads, must both come before the other. `verify/history` checks
this as each answer arrives. The order of calls under a per-key lock is its clock, so there are no timestamps to tie or
drift, and the simulator can use it unchanged. A value is forgotten once no open read could legally return it.

**Considered, not built.** Saving the history and sorting it afterwards needs several gigabytes and finds a fault an hour
late, when the logs around it are hard to tie to it. Keeping only each key's last acknowledged write blames a correct server
whenever two writes overlap.

**How far it is trusted.** It agrees with porcupine on 20,000 random histories, in which a fifth to four fifths must be
illegal or the test fails. Every real run also hands porcupine the start of each sixteenth key's history. With 1,000
clients on one key for two million operations, it never remembers 5,000 values.

**What it cannot see.** Deletes and counters have no unique values. The ledger workload in `verify/faults` covers counters,
`ONCE` and transactions through invariants instead.

**The load generator's check is weaker on purpose.** `bench` must drive a million operations a second over tens of millions
of keys, so it keeps one number per key. Against plain Valkey on loopback it made and checked 1.30 million operations a
second on 0.59 cores. Its first open loop sent each operation the moment it was due: at 200,000 a second that took 1.1
cores and never pipelined, which is why `--send-every` exists.
