# Stopping at what an operator did not mean

> **Links and operators.** Unusual values need a confirmation.

**Problem.** The rules accept any charter that is legal, and some legal charters are disasters. A node enrolled in rack `R2`
beside `r2` made the rules put two copies in one real rack, with no sign of it. `--for 30M` held a rack for thirty months.
`--keep-once 72ms` would have let every resent payment apply twice. Two signatures did not help, because each signer saw the
same plausible line.

**Where the check goes.**

- *In the rules.* Then a small test cluster could not have 1 MiB ranges, old logs might stop replaying, and every change of
  taste would need a new rules version.
- *In each option's parser.* That leaves out the inventory, and trusts the drafter, whom signers must not trust.
- *A warning.* There were warnings already, below thirty lines of table, and a script does not read them.
- **Chosen:** a comparison of two charters, which the ceremony, the drafter and each signer all run. It fails until that person
  confirms the slip by name. A confirmation is not stored in the proposal, since then the drafter would confirm for everyone.
  Only what a change brings is judged, so an unusual value is confirmed once.

Units are the exception. By the time there is a charter the spelling is gone, so `M`, `Mb` and small bare numbers are refused
where text is parsed.

**Racks.** Edit distance was the first idea, and is useless: `r1` is one edit from `r2`, and `us-east-1a` from `us-east-1b`. Three
narrower tests remain: the same name after folding case and look-alike letters, a name that breaks the others' pattern, and a
rack far smaller than the others. None catches a node typed into a *real* wrong rack. For that the summary groups racks by size,
so that the odd ones stand alone, and two racks on one host are a slip.

**Limits.** Each usual span is set so that the default with a neighbouring unit falls outside it: `60m` for `60s`, `72m` and `72d`
for `72h`, `256KiB` and `256GiB` for `256MiB`. One table takes `Limits` apart by field, so a new limit does not compile until it
has a span and a sentence.

**A wrong guess.** "Fewer racks than copies" first stopped the rebuild after three of six racks were lost, which the test of
five copies found. There the loss has already happened, and a second hurdle helps no one. Beside a rebuild it is a warning.

**Files.** Run against re-saved and damaged forms of each file that operators type, nothing was misread. An empty entry, as a
failed `enrol` leaves, was the dangerous case: `draft replace` would have retired the old member and added no one.
