# Repairs that took a second image

**Found by** the simulator. Its check had been narrowed after 118 seeds failed it, and four more failed at `95e88e9`, all in `outages`.

| Seeds | Cause | Change |
|---|---|---|
| 5021119, 5023030 | The leader had not held the image, and had dropped the next entry, which every voter had. The holders had it too, but an idle leader tells of a commit only once a second. So they sent nothing, and the copy took that for a refusal | A source that is level with the copy is asked again for 2 s |
| Some of the 118 | A question from an earlier round came late, and ended the holding for the present one | A holder keeps one other round until it expires, if the asker has begun to take that image |
| 5020021 | The copy stopped pulling, though two holders still offered the image | None here. It looks like the case of `a_transfer_goes_on_from_a_holder_whose_manifest_came_late`, which has since been fixed |
| 5019435 | The copy's own node was paused for 6.6 s, and a holding lasts 5 | None. The check already allows for a node that has failed |

**Tests.** `refills::a_copy_with_an_image_waits_for_a_holder_to_learn_of_an_entry_that_the_leader_has_dropped` and `refills::late_messages_of_an_earlier_round_end_no_transfer`, among the node's scenarios. Each failed before its change.

**Cost.** One of two voters that are equally far behind asks for an image 2 s later. A holder may keep a second view for one asker for 5 s.

**The check** no longer passes over the 2 s after a storm, every cluster with a replaced key or a liar, or a restart of just any process. It allows a second image only where one is needed:

| Case | Why |
|---|---|
| The range's keys or other voters have changed, or one of its nodes has restarted | The holders, or the image's keys, are gone. A restart counts from when the first piece was sent: in `promises` 10011112 both holders restarted before it was taken |
| A key was replaced between the two images | No copy may take an entry on the word of a replaced key |
| The liar is a voter | It can drop what it should hold |
| Nodes keep at most 4 KiB of missed entries | Only tests can set that, to bring images about. Such a copy needs another at its first late message |
