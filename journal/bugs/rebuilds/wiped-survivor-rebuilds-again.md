# A former survivor with a new disk made its range again, empty

**Found by** the independent attack on the fixes of operators' decisions, on real processes. [The fix for empty survivors](rebuild-from-empty-only-survivor.md) had brought it in.

**How it showed.** A range had been rebuilt, and had not moved or split since. Its old survivor got a new disk while the other two voters were down. A second rebuild then passed with no slip, retired the two nodes with the data, and `GET` gave nil.

**Cause.** The map names a survivor until its range next changes. With no record of having made the range, the node began it empty and called that whole. The first fix had judged such a copy harmless, since it is behind every real one. That
overlooked the draft, which believes the copy when no real one answers.

**Fix.** Before a survivor begins any keys empty, every other voter that is not retired must say that it has nothing of the new range, and those voters must be enough to serve it. If one has something, the node takes an image like any other voter.

**Test.** The scenario `a_survivor_with_a_new_disk_has_no_whole_copy_until_it_has_an_image`.

**Cost.** A range that is to begin empty waits for all its new voters, or for the retirement of one that is down.
