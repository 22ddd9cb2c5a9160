# Draws for keys that grow at one end

> **The rules and the command log.** A split by size draws again once its child is home.

**Problem.** A key could draw 8 windows in a row and one more a week, so that a lying leader could not split until it won. Ascending
keys spend that in their first 8 splits. On 24 nodes, three then held 57 of 75 ranges each.

| Option | Outcome |
|---|---|
| A larger budget | Any fixed one runs out, and all of it is the attacker's too |
| Every split by size draws | A lying leader writes filler and splits again before its copy can be moved, without end |
| The same, but beyond the budget only once the child is in its present window | Chosen. Honest growth waits for moves that it needs anyway. An attacker that loses a draw loses its copy first |

Followers read the lower half themselves before they consent, and need an eighth of a range there. The leader claims a split by size
only above a sixth, so that copies which differ by a few writes agree. In the model the attacker gets 8.4 draws for a key, where the budget is 8.

**Fresh windows were not enough.** Real processes still ended at 1.63, 1.33 and 1.25 times a share, and the model was over 1.3 in 6 seeds of 40.
With 75 ranges the target for a pair of nodes is one range in common, so balance could use only a node that shared nothing with either
other voter. Lifting the target for every node over its cap cured that, but took the patient attacker past its test's limit of 1.5 times chance:
after a rack's death, all nodes are over their caps. Now the target is merely never below two for such a node, which changes nothing in a
larger cluster. The model ends at 1.17 or less in 100 seeds, and real processes at 1.14 to 1.19.
