# An altered outcome leaves two holders unable to agree on an image

**Found by** the simulator, in `promises` seed 140005844 at `0dae5f2e`. **It is fixed,** since it came up again in a seed of CI, `disks` 21. It takes altered data on one copy, while another needs an image. The range serves on from two copies, and gets no third. [A test](#the-test) shows it.

## The cause

A range's summary lists the transactions that it has resolved, and so will never decide. Each copy takes the name from its own reply to a `Resolve`. The image's hash covers that list, but nothing short of an image makes two lists equal again. A replay that printed each copy's replies showed this:

| When | What happened |
|---|---|
| Entry 278 | A payment across tags committed. All three copies stored its outcome |
| 2.4 s | The simulator added four bytes to that row on node 3 |
| Entry 300 | A router resolved the payment. Nodes 1 and 2 got `Resolved`, and listed its name. **Node 3 could not decode the row, got `Refused(Differs)`, and listed nothing** |
| Entry 304 | The payment was finished, so every copy deleted the outcome. No row was left to show the difference |
| Entry 306 | Node 1 fell behind before it could outvote node 3, and came to need an image |
| From 6.5 s | Operators had settled two other rows, but the holders' hashes still differed. Finding no row, the leader blamed the sessions, and had them forget their replies. It was still doing so at 128 s |

At the end that one name was the only difference between the two summaries. `has_transacted`, the marks and `changed` also follow from a copy's own results. The first is left out of the hash, and any step of a dispute resets the others. The list got neither treatment.

## What it can and cannot do

**We found no way for unaltered copies to differ so.** That rests on reading the code. Only an outcome that does not decode gives this refusal. Otherwise the list changes only as an entry is applied, by the same reply on every copy, and listing a name twice changes nothing. Splits, merges and images carry it whole, and a cut log drops the names that were not yet applied.

**No client got a wrong answer, and we found no way to one.** A copy without the name could run a late `Decide` that the others refuse. But no other copy would confirm its reply, and its rows would then be disputed. The exception is the usual one: operators vouch for the altered copy. A `Decide` that was still under way could then commit a transaction whose locks had been freed.

**What it costs.** The repair and the range's moves wait, so the loss of either holder stops the range. `answers-differ` and `repair-held` were raised, and `disputes` had nothing left to settle. Each round of forgetting ends the range's watches, and can turn a repeated write into `UNKNOWN`. The lead also changed 153 times in the last 115 s, which we did not trace. [A second bug](#a-second-bug-the-holders-trade-the-lead) may be why.

**A wrong guess.** We first thought that the range had stopped serving, since its clock stood. So did every range's, once the clients had finished. It took payments until the writers ended at 14 s, and answered the last reader at 17.5 s.

## Ways around

Neither has been tried.

- The lists become equal by themselves after 257 newer names, since each keeps only 256. That may take long, as most transactions are never resolved.
- Settle every dispute, so that the holders' rows are equal. Revoke the holder that you suspect, restart the routers so that no old `Decide` is under way, and sign `draft vouch` for the other. The range is down from the revocation until the image has arrived.

## Options

| Option | Catch |
|---|---|
| List the name though the reply is a refusal | The reply lacks the name. An altered session could still make a copy skip the step |
| Leave the list out of the hash | A holder that lies could then give a new copy a short list, and the two would confirm a late `Decide` |
| **Raise the list's floor when the copies forget their replies** | Attempts that are under way start again. A name above all the range's write numbers stays until a later write. A leader that lies can push routers' names far ahead, as it can their numbers |

The last was chosen. It adds this to `DisputeStep::Forget` in `data/node/src/range/disputed.rs`, where `raise` lifts the floor and trims the list:

```rust
if *meaning > kv::FIRST_MEANING {
    resolved.raise(floors.highest());
}
```

With it, node 3 still misses the name at entry 300, but node 1's image begins at 7.6 s, and the seed passes. It changes what an entry does, so it waited until entries named their meaning.

## The test

`a_voter_gets_its_image_after_an_altered_outcome_was_resolved` takes three nodes through the events of the first table. A minute later it checks that the range answers, that the holders' rows are equal and that nothing is disputed. Without the fix it then fails, since the third voter has no image.

| Run | Result |
|---|---|
| The product | No image after 60 s |
| With the patch | The image arrives, and the range settles |
| The product, with the outcome written back unaltered | The image arrives, and the range settles |

The first two each gave the same output 20 times, and 20 more with `COUNTERSIGN_LATE=1`.

**Its first version failed with the patch too.** A trace showed that one holder listed the name and the other did not, and that both applied a `Forget` above that name. But the term had reached 2,998. That was the next bug. The runs above came before its fix, and kept it out by losing the `Differ` notes from the third voter to the altered one.

## A second bug: the holders trade the lead

**It is fixed, and needed no transaction.** `two_holders_that_differ_keep_a_leader_while_the_third_voter_needs_an_image` alters a key on one holder, and reads it just as the third voter returns. The lead then changed every 20 ms, to term 2,996 after 60 s, and the voter got no image. `answers-differ` and `repair-held` were raised.

A trace of the first test showed each holder handing over as outvoted. The rest of this account comes from reading `scrub/comparison.rs`:

1. A leader is outvoted once a quorum of other voters have sent it `Differ`. One comes from the other holder. The other comes from the voter that needs an image, which means only that its two offers differ.
2. The leader hands over, and sends its successor `Differ`. With the third voter's note, that one is outvoted too.
3. A copy forgets its dissenters only when it suspects nothing, and each handover brings a new `Differ`.

With the third voter's `Differ` lost on its way to one holder, the lead stays, the row is disputed, and the image arrives once that is settled.

We also varied the read, and got the same results whichever holder was altered:

| The altered key is read | 10 s after the voter's return |
|---|---|
| Never | Term 1, and the row is disputed |
| 3 s before the return | Term 3, and the row is disputed |
| 0.5 s before it, or at it | Term 496, and **nothing is disputed,** so operators have nothing to settle |

In the last case single writes still succeeded, but overwriting the key did not end the handovers. These tests' messages take no time, so we do not know whether it lasted as long on a real network.

**The fix.** A leader hands over as outvoted so that the dissenters can answer together. So it now counts only those that are ready, and a voter that needs an image is not. It judges that at each tick, and not as a note arrives, since a new leader has not yet heard who is ready. The lead then stays, the row is disputed, and the image follows the settlement. No message or entry changes.

**That was only half of it.** [An independent check](../../measurements/checking-the-last-fix.md#what-went-badly) found that two of five voters can each gather a quorum of ready dissenters. They traded the lead in 7 of its 150 cases, where the code before had happened to escape. We had removed one source of dissent, when the missing rule was that handovers must end. So a copy now also gives way only once for one suspicion. If the lead comes back, it keeps it and compares the copies. None of the 150 cases then trades, and `two_outvoted_voters_of_five_do_not_trade_the_lead` keeps ten of them. The cost is that an altered leader that is elected again holds up the keys in question until its comparison ends.
