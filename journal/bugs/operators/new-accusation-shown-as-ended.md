# A new accusation was shown as ended

**Found by** the independent test of the control plane (`new-accusation-shown-as-ended`).

**How it showed.** Approvers' dates were a day ahead for seven seconds. A coordinator then got a new key, and that key offered a forged log. The alert was `ended` from the start, and `health` left it out.

**Cause.** `alerts` compared the report's date with the block time of the rotation, and block time never goes back.

**Fix.** No dates are compared. An approver marks the culprit's alerts as ended when it replays the rotation, and unmarks one when a new report comes over 10 s later on its steady clock. `alerts` shows an alert as ended if two approvers say so, and no two say otherwise.

**Test.** `an_offence_under_a_new_key_is_not_ended_though_the_logs_time_is_ahead`.

**Cost.** The approver's file `alerts-ended` takes the place of `key-changes`, from which it is made at the first start.
