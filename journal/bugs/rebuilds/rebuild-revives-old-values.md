# New snapshots of a rebuilt range held old values

**Found by** the independent test of operators' tools, on real processes. 0.3.0 had it too. The same fault after a merge was only suspected, and a scenario then showed it.

**How it showed.** The survivor had missed a split, while a snapshot was open. After both halves were rebuilt, a new backup held a value from two writes before and lacked a key, and it verified.

**Cause.** A range counts its snapshots in a row at its first key, and old values carry that count. A split copies the row, but a rebuild did not. The upper half counted from 0 again, and its new snapshots took the parent's old
values for their own. A merge deletes the upper row, so a survivor that was ahead of the map did the same.

**Fix.** A rebuild ends all snapshots anyway, so it now deletes every old value in the span, with the list. That is one deletion of a span, and is right for any sources.

**Tests.** The scenarios `new_snapshots_are_exact_if_the_survivor_had_missed_a_split` and `…_if_the_map_had_missed_a_merge` failed before. The planted bug is `rebuild-keeps-old-values`.

**Cost.** None. A range that an earlier release rebuilt in this way is not mended. Its snapshots are right once it has had as many as its parent had.

**Not chosen.** Writing the greatest count of all sources also works, but must read every list before it writes any, and leaves stale lists inside the span.
