# The first step of a rotation waited for nothing

**Found by** the independent test of the operator's tools, on real processes.

**How it showed.** One node was down under a hold. The first step of a `draft apply` voided another's key, and every range stopped.

**Cause.** `submit` asked whether the cluster could spare a step's processes only after an earlier step, as if nothing else could be down.

**Fix.** A first step that cuts processes off waits like the rest, unless `--allow outage` is given.

**Cost.** It listens for about a second more.

**What is left.** A proposal of a single step still does not wait, so that a stolen key can be voided at once. The guide runs `can-stop` before such a rotation.

**Test.** The script of this name, which CI runs.
