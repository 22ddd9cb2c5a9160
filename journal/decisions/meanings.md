# How a logged entry keeps its meaning

> **The data path.** An entry is judged by the highest meaning that its log has stated so far, and every earlier meaning stays in the code.

An entry holds a command, and not its effects. So a release that changes what a command does also changes the entries that are stored, and [one upgrade lost payments so](../bugs/upgrades/replay-dissents-in-silence.md). Several fixes then had to change how entries are judged.

| Option | Verdict |
|---|---|
| Take a checkpoint before each upgrade | A killed node takes none, and a voter that was away still has to catch up |
| Log effects again | An altered leader's result would reach the sound copies |
| Go by the version of the rules | Nodes learn of it at different times, and the fixes would wait for operators |
| Go by the meaning that each entry states | A lying leader could bring back any old fault. Merges and disputes state none |
| Take an old meaning only from two holders | A voter that was away over the upgrade could not catch up beside a down one |
| **Go by the highest meaning so far** | Chosen. It depends on the log alone, and costs one byte of the range's state |

A leader states `kv::MEANING` in each job. `Summary::meaning` is the highest among the applied ones, and passes to both halves of a split. Formats 1 to 6 all stated the first. Where those differ from each other, the hash chain or a variant of the command tells them apart.

A new variant of a command needs none of this, and is the better way where it will do.
