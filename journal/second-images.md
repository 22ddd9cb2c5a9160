# Why repairs took a second image

**Found by** the simulator's last long run before this release. We traced its seeds on a build of that source.

| Seed | What the trace shows | Outcome |
|---|---|---|
| `outages` 5020021 | The one holder that the copy pulled from fell silent. Two others offered the same manifest after it had chosen, and it never asked them | Fixed |
| `outages` 5019435 | The taker itself was paused for 6.6 s, and holders keep an image for 5 s | The check was wrong |
| `outages` 318 | The only voter that had kept the entries after the image crashed during the replay | The check was wrong |
| `outages` 5021119, 5023030 | The leader's answers were late, so the copy chose the followers' commit, one entry behind. With 8 KiB for logs, the leader had dropped that entry, and the followers did not yet know that it was committed | Not changed: a real node keeps megabytes |
| `outages` 5017572 | One image, in pieces of 128 bytes at 20 KB/s, had ended 65 s before the time was up. We did not follow its replay | Not changed |
| `promises` 5009185 | The long turn came 4 ms after a settlement of 72 rows, and touched 145. We think that it stored the versions that were turned down, which the check does not allow for | Not confirmed |

**Fix.** A copy that pulls an image adds any holder that later offers the same manifest, unless that one has sent a false piece. `refills::a_transfer_goes_on_from_a_holder_whose_manifest_came_late` shows it. It costs nothing.

**The check** demands one transfer "unless something fails meanwhile", but it saw a failure only in a storm or a restart. It now also counts the node that the mode `outages` silences in a calm.
