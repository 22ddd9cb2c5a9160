# Changing the rules without breaking old logs

> **The rules and the command log.** The charter names the rules in force.

**Problem.** Three faults needed the rules to change, for the first time. Every process replays the whole log and
compares digests, so any change would make 0.2.0's blocks fail to replay. The charter had no field for a version, and its
encoding has no tags: a new field would have changed every signature, and the cluster's id.

| Where the version goes | Why not |
|---|---|
| A new kind of log entry | An epoch and a charter file would not carry it, and neither would the genesis |
| A second charter type beside the first | Seven stored types hold a charter, and each would need a twin |
| A zero in `operators_needed`, which no valid charter has, as an escape | It works, but the version would come after a list of any length |
| The upper half of the charter's number | Chosen. A varint does not show its width, so old charters keep their bytes |

A charter from version 2 on ends in operators' names and an opaque tail. The tail lets an old program verify the
signatures on a charter from the future. Without that it could not tell "I am too old" from "this block is malformed", and
would either accuse honest approvers or stop on anyone's word.

**How we know that version 1 is intact.** The frozen samples replay, but hold few kinds of event. So
`tests/rules/versions.rs` plays 3,000 arbitrary steps on each of three clusters, and compares a hash of every order, verdict
and digest with the one that 0.2.0 gives. Its first run failed: a tidier way to pick the refusal for a move past a cap
had changed which refusal was named. No digest depended on that, but an audit's text did, so it was put back. The same
test then guarded the splitting of `Map` into one struct for each job.
