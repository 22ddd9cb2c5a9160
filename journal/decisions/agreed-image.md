# The agreed image

> **The data path.** A copy takes only data on which two voters agree.

## The problem

In 0.3.0 a copy took its data from one voter, and voted at once. It therefore shared any fault of its source until all its data had been compared, which took
3 to 39 s. For that time the two were *kin*, and counted as one. [Guards](checking-two-copies.md) kept that safe, and each could stop a range:

| Fault | Result in 0.3.0 |
|---|---|
| One more node paused just after a rack's repair showed as done | 7,281 requests failed over 58 s |
| A leader cut from its third voter while a follower had just copied it | Down until operators acted, with `status` showing the range whole |
| A range of 150 MB overwritten flat out during its repair | Twelve transfers in 90 s, and no alert |
| Two followers in turn copied a parent from past a split | The upper half was on one disk |

The first two have one cause: a copy counted before its data was checked.

## Options

| Option | Why not |
|---|---|
| Compare faster, and keep kin | The window shrinks and every guard stays |
| Copy from one voter, and promote only after a comparison | A voter that is only behind has no promotion to hold back. The data still crosses three nodes twice |
| A running hash of each range, so that no pass is needed | It adds a read to every `SET` and a scan to every split and purge |
| Log an entry at which all voters freeze | A range that cannot commit is the one that most needs an image |
| **Two voters hash a frozen view of one index, and the copy checks each piece against that** | Chosen. It is PBFT's state transfer, with the digest made on demand |

It costs one more read of the range on two nodes before the transfer, in place of one on three nodes after it. It needs a store that can freeze a view.

## What the model changed

`verify/sim/tests/liar/image.rs` runs the node's own `agreement` on three voters. Its four settings have 9,000 to 61,000 states each. A first version, with two entries
beside the lost disks and any number of absent voters, had over eight million and took seven minutes. It found nothing more.

| The plan on paper | What was built |
|---|---|
| A manifest lists the hash of each piece | The pieces form a chain, so a manifest is one hash and fits any note |
| A voter with no data never has to be waited for | Only by a copy that has none either. Otherwise a liar says that it has none, and makes a sound copy unchecked |
| A planned move needs two checked holders | No such rule. It would block the drain of a full disk, and in any other case the voters clear their bit first |
| A copy that is called wrong installs the image that it compared | It has applied later entries by then, so it gives up its data and asks again. That hashes twice, and is rare |
| A leader's verdict on itself is a hint too | It has seen the digests itself, and steps down at once |

"A liar alone never makes a sound copy unchecked" holds only while every copy has data. A liar that keeps a split's child empty can make that child unchecked, and
through it the other follower. Their data is then still true, which is the property that the model checks in that setting.

## What the model missed

It has three voters, one index and no consents. The simulator found these in its first few thousand seeds:

- **Offers did not name their index.** A copy that compared itself across a change of leader saw two manifests of another index, and gave up sound data.
- **The destination of a move may be a voter already,** in an entry that a lagging copy lacks. The copy did not wait for it, and took one source needlessly.
- **With four voters, two can be behind at once.** Each waited for the other. Now two equal manifests let a copy pass a laggard.
- **"My disk has failed" was too narrow.** It meant a fence or a restart, so a copy that had obeyed a verdict waited for a laggard that waited for it. The rule is now
  turned round: any voter without data has lost it, except the child of a split that its node skipped.
- **An accused copy withheld its consent** until it had cleared itself, which an unchecked one cannot do without a third voter. So one false verdict stopped a repair.

One more came from a scenario. We first made a copy apply all of its own committed log before any image. Nearly every laggard has one such entry, so nearly every first
round was thrown away. Only a change of members needs that.

## A repair that ends

The source used to keep entries for 5 s after the last piece. Now the new copy keeps renewing that until it has caught up, and the entries go to the store like any
that a voter has missed, so they take no memory.

We weighed three ways to slow writers. Refusing them with `Overloaded` fails requests. Pausing for a growing share of the time needs a controller, and does little against
many clients. Credits are simple and prove the end: one entry for every two that the copy replays. By themselves they would stop the range whenever the copy stalled,
so writers also run freely for 30 ms in every 250. That floor is the limit of the promise. A copy that replays more slowly than about an eighth of the writers' full rate,
or than one batch from each client in every period, is still outrun. The simulator showed that with slices of 128 bytes, so a slice is now sixteen pieces, up to 256 KiB.

That was not enough on a machine with a load average of 130 to 240. There a range of 157 MB took 21 s to hash and 27 s to send, and had not been replayed a minute later. Its
leader's store had grown to 1.1 GB and the learner's to only 0.5 GB, so the replay made about 5 MB/s. The floor alone gives four clients with 256 KiB in flight 4 MB/s. Two things changed:

- **Writers are slowed during the image too,** once they have written what a range keeps for an absent voter. Credits only close the gap, and nothing had bounded how wide it began.
  The price is that a heavily written range with a slow transfer has writes wait up to 220 ms, where they used to wait only during the replay. A transfer that stands still slows no one.
- **A copy that replays after an image gets slices of 1 MiB.** It has one in flight, so its rate was a quarter of those writers' whenever round trips were the limit. Such a slice can have
  more entries than a message may, which made the copy take a second image, so it is cut at that number.

With both, the fault test's repair took 70 s in one run on two cores that it shared with twelve busy loops. We have no run of the code just before, nor of either change alone.
The floor is still the limit of the promise.

## The clock

Followers used to refuse a leader's clock unless the other follower vouched for it. That was the last question between followers, and it stopped honest ranges after
a power cut. It now only reports. The price is that one liar can end `ONCE` ids early, which the threat model says.

## Size

The plan expected to delete 1,150 lines and add 450. The change deleted 1,759 lines of `data/node/src` and `data/raft/src`, and added 1,659. The estimate had left out what the
copy does when a round fails, the search for rows that differ, which kin's pass had done as a side effect, and the pacing.

## What the simulator still finds

At `36e9e9c` these seeds fail: 1 of 400 in the default mode, and 9, 7 and 3 of 200 in `liar`, `outages` and `disks`. Those that bear on the design:

| Mode and seed | What happens |
|---|---|
| `outages` 15, 127 | No missed entries are stored and the log is a few KiB, so one lost message puts a voter out of reach. A second voter fails before `status` has heard, and the range waits. Taking entries from a leader is safe, so the leader should keep them for a voter that still answers |
| `outages` 144, 163 | With the same options, ranges take image after image under load and are never all whole at once. In 144 each image also takes 8 s, with seconds between its pieces |
| `disks` 23 | In the middle of a move, two voters have no data and one of the two holders has altered rows. The manifests differ, no comparison can commit, and the rounds repeat for ever |
| default 190 | Two sound copies of a split's child have different sessions after a restart. No image is involved |

## Not done

- A copy asks for one piece at a time, from one holder. Asking ahead, or from both, would shorten the transfer of a single large range.
- Repair has not been timed against 0.3.0 on an idle machine.
