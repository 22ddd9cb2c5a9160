# The first upgrade that stops nothing

> **Links and operators.** Until operators sign the new rules, a release sends, signs and stores only what the one before can read. One list says what that signature switches on.

**Problem.** All six upgrades stopped every process, although [links could agree on a protocol](rolling-upgrades.md) since the third. A new user tried a canary rack: it marked its disks at its first start, could reach no peer, and the old program then refused those disks. Both builds called themselves 0.3.0.
The means had been there, but each release changed messages in place, and the only test ran against an imaginary release.

## When new things begin

| Option | Verdict |
|---|---|
| Translate each message for each link, as first planned | It covers messages only. A log entry is stored and passed on, so its form cannot depend on the link. Every changed type needs a twin |
| As soon as all peers speak the new protocol | No way back once the last one has restarted, and nobody chose that moment |
| A version of its own for formats, beside the rules | A second signature and a second state to test, and nothing needs one without the other |
| **When the charter has the new rules** | Chosen. It is signed, logged, seen by every process, and never lowered |

So types only gain variants, and `Protocol::spell` translates nothing. The price is that a fix which needs a new kind waits for the signing.

## What the old program is sent

A table of kinds stops a new *message* from reaching an old peer, but most additions are variants deep inside an old one. Marking each variant with its protocol would cost a walk over every message.
Before the signing nobody makes one. After it, an old peer can only be a node that was down, or a mistake. It would find entries that it cannot decode, and accuse their honest sender. So it is then sent only blocks, checkpoints and charters, from which it learns to stop.

## When a folder is marked

| Option | Verdict |
|---|---|
| At the first start, as before | No canary can go back |
| At the first new byte | Each writer must know which bytes are new, and a node logs entries that it has not decoded |
| When the process sees the new rules | Our first version. But a router that has seen them sends a new step, and a node that has not logs it |
| **That, or a peer's word ahead of its next message** | Chosen. Three bytes once for each link, and passed on, since that node may relay the entry |

A lying node, router or approver can so close the way back. It could anyway, by sending a new kind. Its word switches nothing on and cuts no one off.

## Freezing the bytes

A list of messages written by hand would miss the next variant. A generator answers whatever `Deserialize` asks for, and keeps a value if it holds a variant or an option that no earlier one did.
Run in a checkout of the release, it reached all 649 in 489 values and 127 KB. It does not notice two fields of one type that change places.

## What the work found

- `draft epoch` raised the rules to the newest, since "every program that can link to this one has them". In mid-roll that would have stopped every old process, in an emergency.
- `draft upgrade` did not wait for feeders.
- `roll --exec` failed after a command of 35 s. An approver probes a guest after 30 s and closes the link 3 s later. The tool then read the probe in one turn, met the link's end in the next, and blamed its new question. Any tool that paused had the fault.

## The run

`scripts/rolling-upgrade`, on six nodes with 32 ranges, took 104 s on a crowded machine. It made 463,000 checked requests and 8,224 rounds of the ledger. No request failed but the 96 that were on routers' connections as those stopped, and the slowest took 188 ms, crashes included.
The standby and a restore of five backups by alternating programs both ended with the source's rows. It replaces the imaginary release, whose patch had to be mended after every change of the protocol.

## Left

- Only review and that run catch a new variant that is sent too early inside an old message.
- A stolen router's or node's key can send a new kind before the signing. Old copies cannot read it, and lag until they are upgraded.
- Only the tool holds back the signing. Approvers do not refuse it, since operators may have to go on without a process.
