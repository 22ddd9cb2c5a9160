# The first seed, and what an offline signer can trust

> **Links and operators.** A first seed that no one picks.

## A seed that no one picks

**The problem.** The genesis seed fixes every first range's window. Whoever can try many seeds, or many inventories under one
seed, can choose one that puts a wanted range on nodes they own.

- Hash a random contribution from each operator: the last to speak tries as many as they like.
- Hash the operators' signatures on the inventory: an Ed25519 signer can make any number of valid ones.
- Commit, then reveal: sound, but it is two trips to each offline machine, with a secret to keep between them. The commitments
  must also be bound to the inventory, or whoever assembles it can reorder the nodes once the seed is known.
- Chosen: each operator gives the output of a verifiable random function on the whole inventory, the same function that
  approvers use for splits. A key has one output, so one trip is enough, nothing is kept, and the proof is also that
  operator's endorsement. `finish` is deterministic, so each operator can make the charter file and compare.

What remains is that the last operator can refuse, and get a second draw from a changed inventory. That takes everyone's
cooperation and cannot be hidden. All operators must take part, not m of n: with a choice of subsets, the assembler would
have a choice of seeds. These options were compared on paper only.

## A proposal holds no words

A diff written by the drafter would let a hacked desk show one change and have another signed. A rebuild is worse: what is
signed is a list of range numbers, which mean nothing without a map. So a proposal carries the certified snapshot that it was
drafted on. The signer's own program checks it against the signer's own charter file, tries the decisions on it with the real
rules, and prints the result. The dry run is the same code. The price is the file's size, which is that of a map: 6.9 MB at
450 nodes and 180,000 ranges, where `draft drain --rack` and `sign` each took under 0.6 s (one run, development build, on a busy
32-core machine).

`submit` likewise ignores what approvers answer, and replays blocks until one holds the decision.
