# Tools overlooked an epoch that went on from an empty log

**Found by** the second independent test of operators' tools (`epoch-at-genesis-misleads-tools`).

**How it showed.** The one approver that was left had a new disk. After the epoch was announced, a second `submit` said to draft it again, and a `wait` that began before the epoch's block never ended.

**Cause.** Commands tell every map that they fetch of the epochs in the charter file, except for the genesis, which they make themselves.

**Fix.** They tell that one too.

**Test.** The script.

**Cost.** None.
