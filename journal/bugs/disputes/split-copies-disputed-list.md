# A split made a sound copy lose a vote

**Found by** the simulator: `disks` 77001574, the one failure in 10,000 seeds. We traced it on the release before.

**How it showed.** "Node 2 is told to give up its sound copy of range 7." An altered node had lost its range's list of snapshots, and that row was in dispute. A new copy came, with no version of it. Then the range split.

**Cause.** A split copies the list to the child's first key, each copy from its own version, and the new row was in no dispute. So the altered copy and the new one agreed that there was no list, and outvoted the one that had it.
No answer was wrong in that seed, but the child would have kept old values for a snapshot that it did not list.

**Fix.** A list that is made from a disputed one is disputed too, and a node marks its version if it had one of the first (`pass_on_dispute` in `range/past.rs`). A merge joins two lists, and does the same. Voters consent to no merge beside a dispute, so that takes a race, and has no test.

**Test.** `versions::a_split_passes_on_the_dispute_about_a_list_of_snapshots`, among the node's scenarios.

**Cost.** Operators settle one more row. It applies to steps that were ordered under version 4 of the rules, so that older logs replay as they did.

**Wrong guess.** We first looked for a field of the summary on which sound copies differ. Their sessions and clocks were equal, and the child's only row was the list.
