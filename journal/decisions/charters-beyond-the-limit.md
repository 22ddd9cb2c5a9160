# Charters do not count against a checkpoint's limit

> **The rules and the command log.** A new process gets a map however many amendments there have been.

**Problem.** A checkpoint begins with every charter, each [as a difference](many-amendments.md). A receiver takes at most 128 MiB from an approver and 32 MiB from a node, so that a liar cannot fill its memory. A hold on all of 450 nodes adds about 22 KB. After some 1,400 of those no new router could start while approvers were down, and after four times as many none could at all. Nothing ever shortened the list.

| Option | What it covers | Why not |
|---|---|---|
| Make a hold a log entry, like a waiver, under new rules | Holds from then on | This was the first plan. But drains, vouching and new keys are routine too, and each new key repeats all of a member's former keys: by calculation, monthly rotation of 450 nodes passes 100 MB in ten years. A cluster that is near the limit today would stay there |
| Encode a hold as one date and a set of nodes | Holds on many nodes at once | Operators hold one rack at a time, and then the signatures and the rest of the charter weigh as much as the nodes |
| Leave out the charters that the asker says it has | A process with a current charter file | One with an old file still gets none. Each asker would also need its own encoding, where all now share one |
| **Let genuine charters come on top of the limit** | Every amendment, any charter file, and clusters under old rules | |

**Chosen.** The limit exists to bound what a liar can send, and a liar cannot sign charters. `Allowance` in `checkpoint.rs` adds the size of the charters that the receiver has, and of those at the start of the transfer that follow from them. It checks them only when the transfer would otherwise be refused, and then each time that it has doubled. The rules, the messages and the files are as they were.

Charters must follow from the receiver's *newest* one. Counting any line that verifies from the genesis would let operators who were removed long ago sign one without end.

**Cost.** The checkpoint still grows, as the charter file and each process's memory do, and a start checks every signature: about half a second for each thousand amendments in a debug build. A liar can make a receiver hold twice the genuine charters, where that is more than the limit.

**A mistake, found by review.** An approver that fetches its older history gave `Allowance` the latest part, and not all that it held. Once the charters came to half a part, 512 KiB, every part passed, and one lying approver could fill its memory. That approver has every charter already, so it now adds their size to the limit, and needs no `Allowance`. `one_approver_cannot_send_an_endless_checkpoint_however_large_the_charters_are` failed before.

**Tests.** `a_router_gets_a_map_however_many_amendments_there_have_been` sends a checkpoint of over 32 MiB from a node to a router with the first charter file, and failed before. The tests in `checkpoint.rs` try forged and padded ones.
