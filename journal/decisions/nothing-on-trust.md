# A copy that is behind applies nothing on trust

> **The data path.** A laggard applies only entries whose hash its creditors have shown. Missed entries carry hashes, and a preview stands in for a creditor that has died.

**Problem.** A copy that lacked a debt applied its leader's entries anyway, if the creditor was silent or had trimmed them. It could not otherwise catch up, since it has no room to hold a long log unapplied.
That seemed safe, because it answers nothing until its log reaches the debt's hash. But [a split carried the rows out of the debt's reach](../bugs/replication/split-hides-a-write.md), and a client read an old value.

## The options

| Option | Wrong answers | Spoiled copies | Honest clusters |
|---|---|---|---|
| Hold back only changes of span. This was built first, and passed 421 scenarios | Five ways round, below | As before | A laggard stalls behind a split if its creditor dies |
| The child inherits its parent's doubt | Needs the doubt on disk, a signal between ranges, and the same again for merges | As before | A child waits if its creditor died just before the split |
| Hold back every change of shape | None found | As before, so the simulator's `forks` would go on failing | The same stall |
| A creditor keeps sparse hashes in memory, and hands them over with the debt | None found | None | They are lost at a restart, so it needs a fallback anyway |
| **Apply nothing that a creditor has not shown** | None found | None of this kind | The same, given the two things below |

The ways round the first were a forged `Remove`, which closes the creditor's account; a forged `Freeze`, which changes no span; an image, before which a copy committed its own log by terms alone; a trimmed witness;
and a *note* of an entry that the creditor had trimmed, which it gave unchecked and which the fix counted as shown. The last two were reachable with both honest nodes up.

The chosen rule deletes the trimmed witness, and needs no list of dangerous entries.

## How a laggard still catches up

- **Each slice of missed entries carries the hash before it,** and so shows all that its sender has passed through there. The sources take turns, so a laggard holds two slices unapplied and fetches nothing twice. A stored row grows by 32 bytes.
  At first each slice began at a row's start, and the sources' rows end at different entries. A test on real processes caught the bytes that this repeated, so a source now cuts them off.
- **A preview stands in for a creditor that gives nothing,** because it has died or kept no entries. If the backlog fits in memory, the copy just holds it until it reaches the debt. Otherwise it fetches the entries once only to hash them, and keeps a link for [each 256 KiB that they weigh](../bugs/replication/heavy-entries-stop-a-preview.md). If they lead to the debt, those links are the creditor's word.
  I weighed using only previews. That is one mechanism, but every long catch-up would move twice the bytes and show no progress for half its time.
- **An image names its range's last eight splits by hash.** I had expected to drop the rule by which a copy applies its own split before an image from past it. An old scenario showed why it is there: the upper half would be left on one disk.

## What followed from it

- A copy that is merely behind now offers images, since what it has applied is true. Only one whose log contradicts a debt holds back.
- A copy asks no creditor for notes, which no longer help it.
- Among three voters, a follower with an older tail on its disk asks for no note until it has synced the term's opening. Two copies could otherwise each be bound to a fork after restarts.
  I first had it ask only for what it had synced. That stopped a learner, whose missed entries are not synced one by one, and cost five voters 6% of their progress beside a liar.

Entries that an earlier release logged have no hashes, and are still taken by their terms.
