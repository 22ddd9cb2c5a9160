# One cut link made a copy the "only" source

**Found by** an independent test on real processes, in 5 runs of 5.

**How it showed.** A voter that needed an image could not hear one of the other two, which was sound and running. `health` said `one-source-left`, operators signed, and the voter took the third copy's image. A balance that had been altered there was then served, 9000 for 1000. Only one copy had failed.

**Cause.** The voter gave its peer up after `dead_after` of its *own* silence (`Env::is_absent`). That is right for deciding whom to wait for, and wrong for telling operators that a copy is gone. The same test decided when to ask them about an entry that a copy cannot check.

**Invariant.** No copy takes one source's word while a second copy lives.

**Fix.** `Env::is_lost_as_source` needs the cluster's word as well: the voter is retired, dead by the map, or silent by three approvers' testimony. The copy asks again when it takes the image, so a signature admits nothing once the second voter is back, even if the two still cannot hear each other.

| Option | Why not |
|---|---|
| Have `draft vouch` check the nodes | The second copy can return between the signature and the image |
| Count only a death | A coordinator that declares no death, or the limit on deaths, would keep a range from operators' help |
| Use the new test for comparisons of copies too | A comparison replaces no data, and would wait on every cut |

**Cost.** A laggard that is cut off from a live voter stays behind until the link is mended. If the other two cannot hear each other either, the range stops; operators then mend a link, or stop that voter and sign. A node with a hold is not testified against, so operators end the hold before they can sign.

**Tests.** `a_voter_that_only_the_laggard_cannot_hear_is_still_a_second_source` and `a_signature_admits_no_single_source_once_the_second_has_come_back` in `sources.rs`, and `operators_are_not_asked_about_an_entry_that_a_live_voter_could_second`. All three failed before.
One fault test had relied on the bug: it had operators sign while the third voter was cut off from its peers alone. It now cuts that voter off from the approvers too.
