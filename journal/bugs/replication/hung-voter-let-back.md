# A voter with a hung disk was let back in again and again

**Found by** the second independent test of the core, on real processes.

**How it showed.** Seconds after one voter's log had hung, another rebooted. In 5 of 8 tries its ranges waited for operators, where they should serve in 2 s.

**Cause.** The hung node still answered routine comparisons, and any note let its sender back in. So for much of the time it was not shut out, and the rebooted node had no proof.

**Fix.** Notes from which no promise can come are read without letting their sender back, and do not put off shutting it out. They are those about images, listings and histories, and the question of a copy that recovers.

**Test.** `a_voter_whose_log_hangs_stays_shut_out_although_it_answers_comparisons`, among the node's scenarios.

**Cost.** None.

**Not chosen.** Dropping all notes from an unhealthy node would also lose it as the second source of an image, and would cut short the handover of a node that is stopping.
