# One way to compare copies, and the last second source

> **The data path.** Manifests settle every doubt, and a sole holder keeps the entries that make a second source.

## The problem

Three mechanisms asked which copy was wrong. A logged entry had every copy hash one piece. A poll counted who had matched the leader on one result. And
[the agreed image](agreed-image.md) had manifests. The first two shared a rule for verdicts, and the third had its own. They had drifted apart:

- The piece's digest left out the keys that a restore has closed. The manifest covers the whole summary.
- The leader had to guess whether a voter that sent no digest ever would. Three runs of about 55,000 seeds each had 3 or 4 false `copies-disputed`, which we put down to that without a full trace.
  In a round the voter says so itself, and the next 36,920 seeds had none.
- Every acknowledgment carried the index up to which its sender was unchecked, only for the poll.

## Options

| Option | Result |
|---|---|
| Send digests to every voter, and drop the copies' own rounds | An unchecked copy would have to track a whole pass across leaders. That is what 0.3.0 did |
| Rounds over one piece at a time | The same code as the digests, with a frozen view added to each |
| **One round over the whole range, for every cause** | Chosen. `data/node/src` lost about 330 lines. We had hoped for 600: the search for rows and the long reads are still needed |

A dissent now only tells the leader to compare. When nothing breaks the tie, the holders list their frozen views. The log may no longer reach back to that index, so rows
are first refused, and become a dispute if they differ in a second round. That replaced a scan of the log for writes to them.

**The price.** A wrong leader used to be outvoted at the entry itself. Its key now waits until three copies have hashed the range. A dispute takes two rounds with listings,
and a third to see that nothing is left. We have not timed either on a large range. The fault tests, with 16 MiB, pass unchanged.

## Wrong guesses

- **No entry is needed.** We first logged nothing for a comparison. Followers of an idle range then never learned that all held their missed entries, and kept them. A copy altered just after its image would also
  have taken the verdict for an old one, since both had the same index. So the leader still logs one.
- **Compare first, and charge the rate afterwards.** That is exact, but a node would read every range that it leads as soon as it starts. A range now saves up for its turn. A node that restarts more often than that takes, which is
  days at full size, compares only its smaller ranges without a cause.

## An altered copy as the only source

`disks` 5005234 at `f292430` served an altered counter. We expected the rule for taking one source to be at fault. The trace showed that the laggard was only five entries behind, and that the
holder had given those up because its disk was full. So a second copy could have come.

| Option | Result |
|---|---|
| Never pass a laggard or an absent voter | A connected majority would not serve while a machine is away, which breaks W2. Nothing but time tells away from gone |
| An unchecked copy confirms nothing | The same. And the repair that follows copies the one source anyway |
| Compare the laggard's old rows with the image | Without the entries, a row that was written looks just like one that was altered |
| **A sole holder gives up no missed entries** | Chosen. Its range commits nothing, so they cannot grow |

An emptied voter also used to pass over a learner that differed from the one holder. It now keeps only the log, as between two voters, and the row is disputed.

What is left takes three faults in one range: a voter behind every kept entry, a second silent for `dead_after` or emptied, and an altered third. That range goes on, and reports `single-source`.
`disks` 5013974 at `f88ea8c` is one in 98,400 seeds: the laggard lacked one entry, on nodes that keep none, and an altered id reached every copy. A real node can lose such an entry too. A checkpoint stores missed entries only if a voter
is silent, some are stored already, or the copy is the sole holder. Storing them always would cost every busy range a row and a deletion in each checkpoint, and was not tried.

## A repair that writers cannot outrun

Writers ran freely for 30 ms in every 250, and were not slowed within 1,000 entries of any size. In a scenario whose copy replays 2.5 MiB a second, the gap was still open after a minute.
With credits alone it closes, and no write waits 2 s. We kept the free time beside a copy that takes over a second for half a slice, since a hostile or dying one could otherwise stop the range by creeping. That copy can still be outrun.

The simulator then got a check for one transfer. It passed 600 seeds, and failed 118 of 98,400:

| Seeds | Cause | Change |
|---|---|---|
| 85 | Nodes that keep at most 4 KiB of missed entries, which only the simulator draws. In those that we read, a copy that had caught up fell behind again at once, or the cause was the next row's | The check leaves such nodes out |
| 9 | **The product.** A copy had no memory for a slice just then, took that for the entries being gone, and asked for an image | It asks again for 2 s first |
| 10 | The next entry was signed or sealed with a key that had been replaced | Not changed. The check leaves out clusters with a new key |
| 14 | In the eight that we read, a question from an earlier round came late and ended the holding, or the holders stopped serving in a long transfer | Not changed. The check leaves out the 2 s after a storm, and ranges whose members have changed |

## Copies that count as sound differ

| Seed | Cause |
|---|---|
| 5037116 at `f292430` | The check. A laggard came to an old entry of a parent, and that cleared a later alteration in the child |
| 7128119 at `1ed9681` | The check. A removed copy was still altered when the next episode began |
| 7478099 there | The check, as far as the trace shows. One entry put a session right after the next had been evaluated on it |
| 8122086 at `6a27145` | **The product.** An altered reply and the real one had the same number. A comparison saw the real one until that was paged out, and then the altered one. The latest now counts everywhere. With that change alone this seed passes, and so does 5003000 at `f88ea8c` |

`disks` 5006865 at `f292430`, where a sound copy was given up, was a merge: the upper half had taken an image after consenting, and did not count as frozen until its next checkpoint.
