# New approvers knew nothing of earlier alerts

**Found by** the independent test of the control plane, in three forms.

| Script | How it showed |
|---|---|
| `alerts-lost-with-disks` | Each approver in turn got an empty disk, and `alerts` was then empty |
| `honest-alert-shown-as-false` | After three approvers were replaced, a retired node's true alert was shown as the fourth one's forgery |
| `new-approver-floods-for-good` | A new approver proposed old accusations for the log without end, and was reported for `flood` |

**Cause.** An approver learned of alerts only from their reporters and from blocks that it replayed in order. Reporters send nothing twice, retired ones send nothing at all, and a new approver begins at a checkpoint.

**Fix.** Whenever an approver has caught up with the log, it asks the others for their alerts (`control/approver/src/alerts/handover.rs`). It takes each alert, reporter, age and mark of being logged or ended that two of them give, and checks the evidence itself. It proposes no accusation until two have answered.

**Wrong guesses.** Reading the blocks that it backfills would bring back only accusations, and none from an archived log. One approver's signed notice looked like enough, but a liar and the newcomer would then be the two approvers that `alerts` asks for, and could revive an old alert or back a retired key's forgery. For the same reason an alert is made older only once all three have answered.

**What failed.** The independent test of this fix replaced three approvers at once, by an epoch. No two then held any alert, so `possible-data-loss` left `health` (`data-loss-alert-lost-after-epoch`), and ended accusations stood again (`ended-alert-back-after-epoch`). For the hour after such an epoch the newcomers now take the kept approver's word, as operators have for its log. If its key is stolen it can misdate or end old alerts, but not hide a later report.

**Tests.** `alerts_keep_their_age_and_are_not_logged_again_when_each_approver_gets_an_empty_disk` and `a_new_approver_takes_over_no_alert_and_no_age_on_one_approvers_word`.

**Cost.** Two new messages between approvers.
