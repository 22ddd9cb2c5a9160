# Submitting a split again failed while it was under way

**Found by** the independent test of operators' tools (`split-not-repeatable`).

**How it showed.** `submit` is said to be safe to repeat, but a repeat exited with 1 and "draft it again".

**Cause.** The first `submit` ends once the split is ordered. The repeat looked only for the finished boundary.

**Fix.** An open order to split at that key counts too.

**Test.** `a_split_is_in_force_from_when_it_is_ordered`. **Cost.** None.
