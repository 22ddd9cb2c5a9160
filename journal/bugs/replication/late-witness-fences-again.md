# A witness's late answer fenced a copy again

**Found by** the simulator: `promises` 10005149. Open.

**How it shows.** A node's disk was emptied, and its copies recovered. Another voter was then lost for good. The third voter's answer to an earlier process of the emptied node arrived, 2.5 s and three starts after it was sent.
The node took it for word of a second host, and waited for the lost voter. Only a rebuild ends that wait.

**Cause.** A witness's answer does not say which start it answers. One that names a start which the disk does not know looks the same whether it is late or a clone has just taken the node's place, and the node must believe the second.

**Why it is open.** A connection ends with its process, so as far as we can see only the simulator's network can deliver such a message. The simulator was not made gentler. The fix is an answer that names the asker's start, which changes the protocol.
Ignoring an answer whose `since` is lower than the witness's last was weighed on paper: a witness that has lost its records gives just that for a real second host.

**Test.** `proofs::witnesses::known_issue_a_witnesss_answer_to_an_earlier_process_fences_no_copy` is expected to fail. The test beside it passes without the late answer.
