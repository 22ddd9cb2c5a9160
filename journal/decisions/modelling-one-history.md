# What the model of one history found

> **Checking.** An exhaustive search beside a liar, through moves and splits. It found why honest copies could stall, and four ways to fork with one failure.

**Problem.** The design of [one history](one-history.md) came with a model of three voters. That model showed a stall with no liar, and left out moves and splits. Both had to be settled before the code was written.
The model is now `verify/sim/tests/liar/one_history`. It describes the rules and not the code: a meeting is one step there. [A second check](a-liar-in-every-check.md#a-liar-with-no-program) runs the code.

## The stall with no liar

The design knew one stall, and guessed that a copy should meet the third before it takes a term's opening. Asking for progress with *any* one copy down, after any number of failures, showed a whole family. The shortest:

> A leads, and sends a write that its disk does not have yet. B syncs it, and asks C for a note. A crashes and loses the write. B dies. C now owes an entry that no living copy has.

C sees exactly what it would see if A were a liar that denies an acknowledged write. So no rule about meetings can help, and the cure must keep such a debt from arising.

| Cure | Result |
|---|---|
| Followers back only what their leader has synced | Still stalls. A follower promises its leader before its own sync, the leader restarts and takes that for passed, and the follower then crashes |
| Only an acknowledgment is a promise to the leader | Still stalls, as above |
| **Both** | No stall in 13,953,590 states |
| The leader writes, without a sync, before it sends | Not modelled. The log bypasses the page cache, so a write alone is no cheaper |
| Voters sign each term's opening, so that a copy can be released by a dead one's word | Not modelled. It needs signatures in logs and images, and an honest copy would still drop what it had passed |

With both, every debt is in every later leader's log. Honest copies then never have to meet because of a debt, or give up what they have passed.

## Forks with one failure

| Where | What happened | Rule |
|---|---|---|
| A restart | The design restored `passed` from the other copy's debt. But a note raises a debt even when it turns out to be no promise, and a liar can claim any debt. The copy then served a second history | What is restored is kept and owed, but has not passed |
| A promotion | B passes a write with C's note, under the old members. D is given its promotion in that write's place, gets a note from C too, and finds B silent. C's two debts are to different copies, so it saw no conflict | A joiner passes its promotion only after every voter that is not out has |
| A removal | A liar appends both steps at once, and the copy accounts only for the last membership | It accounts for every voter from what it has passed to the entry. A copy confirms nothing after its own removal |
| After a move | C sleeps through the move. The removed voter's copy is gone, so C finds it silent, and goes on with the liar under the old members | The removed voter's node answers, and that excuses it only for a log that has the removal |

The first of these was in the design's own model, which missed it because it counted only passing as an answer, and never checked that two copies can go on once the liar is revoked.

A split needed four rules, which were guessed first and then each shown to be needed. A node takes notes for a child that it lacks. A child of a split that had passed must meet. After a node's restart its peers meet it in every range, also in those that it lacks. An owed split counts as a write of every key that it hands on.

One limit grew. A removed voter that never learns of its removal has failed, and never meets the others again. If it later finds them silent too, it forks with the liar, for a router with an old map.

## Sizes

One failure at a time, unless the row says otherwise. Each of 40 guards is taken out in turn, and a promise must then break.

| Setting | Bounds | States | Runs |
|---|---|---|---|
| A liar | One write, with reads, late notes and lost replies | 20,521 | Always |
| | Three terms | 10,752 | Always |
| | Two writes, with reads, late notes and lost replies | 869,737 | Ignored |
| | Two terms, one write | 214,285 | Ignored |
| No liar, any failures | One term, one write | 36,210 | Always |
| | Two terms, one write | 13,953,590 | Ignored |
| A split | One write, with reads | 78,206 | Always |
| | Two writes | 711,088 | Ignored |
| A promotion | The leaver lies | 15,958,235 | Ignored |
| | The joiner lies | 17,349,486 | Ignored |
| | A voter that stays lies. One is silent, or one restarts | 1,390,525, and 8,514,021 | Ignored |
| A removal | The same | 1,917,148, and 11,153,111 | Ignored |

**Not shown.** The promotion and the removal in one search found the last three forks above within a minute each, but with every guard in place it did not end in 15 minutes. Nor did a promotion with silences and restarts together, when a voter that stays lies, which outgrew 20 GB.
Moves are searched without reads or unsynced entries. Five voters are not modelled.

What made the searches small enough: a promise that can no longer be used is forgotten, and with no liar promises are left out altogether, since a copy may always have found the other silent. That took one term with no liar from 2,392,893 states to 36,210.
