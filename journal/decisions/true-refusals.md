# Cancel a refused write, and offer it while its range is in trouble

> **Routers and commands.** No node's word shows that a write was not done.

## The problem

`TRYAGAIN`, `DISKFULL` and the other refusals promise that nothing was written, and clients send the write again on that promise. But a node that has been sent a sealed write can log it whenever it leads, whatever it has said. A test that turned one reply into `DISKFULL` showed the write in the store and the refusal at the client.

[An earlier attempt](../bugs/replication/leaders-word.md) gave up, since the only sound cure that it found made every failed write of an outage `UNKNOWN`. It also assumed that a leader can give its followers two logs, so that nothing logged was final.

## Options

| Option | Why, or why not |
|---|---|
| The other voters *renounce* the write, in memory, as they already did for forgotten numbers | It needs no disk, which is why the first design chose it. But a promise must outlive its holder's restart, so nodes must hand promises over when they meet. It must follow moves, or a liar waits for two. Nothing frees it on a range that logs no more, so 8 MiB of promises (70,000 keys) fill in under a second of refusals on a full disk. And with two voters down it fails just as a cancellation does |
| A floor for each session in place of single promises | A follower that is behind would refuse committed entries below the floor |
| Seals that lapse | The liar runs the write first, and refuses afterwards |
| Always send the seal in a second round | Every write pays a round trip |
| **Log a cancellation under the write's own ticket** | Chosen. A range already runs one command for each ticket, and that memory already follows restarts, splits, merges and images. Nodes needed a command that does nothing, and two exemptions |

The objection to a cancellation was that a range which refuses cannot log. That was a wrong guess for all but outages. A full disk keeps a reserve for deletes, and a cancellation is smaller. A swamped follower already takes 16 KiB of entries that add no data. A leader that is short of memory for a write has room for 100 bytes.

## Outages

A range that is down cannot cancel, so the router must not have sealed the write. It *offers* the write with no tags. No honest copy takes such an entry, so any refusal of an offer is true, and so is silence. The leader runs its usual checks, and asks for the seal if they pass. A probe by a read would not have shown a full disk or a closed key.

| The router offers | Because |
|---|---|
| To a range that has refused a write, or whose leader it has had to guess anew, until a leader asks for a seal | A stream of refusals on a full disk then logs one cancellation, not one each |
| For 5 s, to the nodes of a range that has failed a request for want of a leader | A node that waits for its proof stops 400 ranges. Each would cost a write its outcome |
| Unless it has heard a quorum of the voters in the last 300 ms | An idle router knows nothing. A leader needs 400 ms to miss its followers, and writes in that time were `UNKNOWN` before too |

We also weighed having nodes tell routers of trouble unasked. That spares an idle router its round trip, but a node must then remember its routers, and a new link still knows nothing.

A large write is not offered whole unless its range has refused one, since it would cross a slow link twice. An unsealed cancellation stands in for it.

## What failed

- **Cancelling just before the deadline.** A write that was refused for overload kept its seal until 1 s before its deadline, and then until 300 ms before. Both failed `a_checkpoint_that_does_not_end_keeps_no_delete_from_a_full_node`, whose last deletes find room after 3.2 s. A short margin also leaves an overloaded node too little time to commit. Now the write is cancelled after 700 ms, and goes on waiting as an offer under a new number. So it waits as long as before, and its cancellation has 2.8 s.
- **Sealing whenever the leader asks.** Under a flood this gave more `UNKNOWN`s than before (see below). We guessed that cancellations were being refused. A trace showed instead that most of those writes had been sealed or cancelled in their last half second, at a node that took as long to answer. Now a write is refused rather than sealed once less time is left than three of its node's slowest recent replies. A cancellation starts earlier by as much, and a write that its leader has asked for goes to the head of its queue. We did not measure the three apart.
- **Cancelling a command that breaks a limit.** A key that is too long cannot be cancelled either. The router checks the command itself, and no honest copy takes one that fails.

## No write twice

A write whose number its range has forgotten takes a new one if the followers [disclaim](../bugs/clients/renumbered-write.md) it. A follower that the router could not reach was excused, and one that was behind could speak in its place. So a liar ran the write with the first, and again under the new number.

Now a quorum must disclaim it through the log. With one history that is final, so the nodes' promises to [renounce](../bugs/clients/full-follower-blocks-renumbering.md) a write are gone, with two messages. That alone would have given `UNKNOWN` whenever the followers had restarted since the range forgot, because a copy's list of forgotten writes is in memory. So a disclaimer says how far back that list reaches, rounded down to a power of two. The router tries the 64 possible tags, which needs no new field, and accepts one that reaches back before the write was made. After an unanswered attempt only an unlimited one counts, so no clock decides for an honest range.

## What honest clusters answer

Three nodes on one crowded machine, with debug builds. Each cell lists runs, which alternated. In the outages, 64 connections sent 192 writes that failed, and the cells count the `UNKNOWN`s among them. The rest got `TRYAGAIN`.

| Case | Before | After |
|---|---|---|
| Two nodes are killed under load | 60; 8; 47 | 26; 53; 63 |
| Two are paused under load | 64; 64; 64 | 64; 64; 64 |
| Two are paused, and writes begin a second later | 64; 64; 64 | 0; 0; 0 |

For overload, 128 connections each pipelined 64 writes of 30 KB to nodes with 128 MiB. About 20,000 were answered in a run, and half of them refused.

| Version | `UNKNOWN` | Succeeded, in thousands |
|---|---|---|
| Before | 394; 94; 320; 384; 362; 318; 212 | 9.7; 15.6; 11.3; 11.0; 9.9; 10.4; 12.0 |
| Sealing whenever the leader asks | 463; 383; 1,441 | 13.2; 16.3; 8.8 |
| **Not sealing late** | 6; 48; 64; 42 | 9.8; 8.1; 10.4; 10.3 |

The last row ran beside the last four of the first. Its build also encrypts its disks and chains its logs, so its tenth fewer successes are not all ours. Offers do send some writes twice.

## Cost

- A write to a healthy range from a busy router sends the same bytes. The router looks at three more fields.
- The first write after 300 ms of silence takes one more round trip, and so does the first to each range after a failover. On loopback, a write after a pause of 0.4 s took 1.9 ms against 1.4, in one pair of runs.
- A busy router can get `UNKNOWN` where it got `TRYAGAIN`: for the writes that it seals to a range that is down while most of that range's nodes still answer, until it sees the first refusal.
- An idle router gets `TRYAGAIN` where it got `UNKNOWN`: for a write to a paused leader in an outage. And a write whose first attempt went unanswered now gets a true `DISKFULL`.

The tests are `refusals.rs` of the router and of the node's scenarios, and the drill `false-refusal`. With the router's check taken out, all three of its lies take effect. The router's `chaos.rs` now has its nodes run one sealed write in twenty that they refuse.
