# Where a feeder's key ends

> **The data path.** Manifests name the keys that the charter has ended, and none of those signs a later one.

**Problem.** Every key that a feeder had ever had was believed, since its old manifests must stay good and nothing shows when one was signed. So a revoked key could add beats for ever, and a standby that was given both keys for a rotation kept believing the old one.

| Option | Why, or why not |
|---|---|
| The amendment names the key's last beat | It is drafted long before it is submitted, and the honest beats in between would be void |
| Each feeder notes where the archive ended when it heard of the amendment | Feeders would differ, and a standby has no charter of the first cluster |
| The command log records the archive's end | It would also stop a rewrite of the past. But every reader would need that log, which is lost with the cluster |
| **The next manifest names the ended keys** | The position is the same for every reader, and needs only the archive |

A feeder writes a manifest at its next beat when the list changes, even if the cluster is idle. After a restart it first reads its own last manifest.

**Cost.** 32 bytes in each manifest for each ended key, under the seventh rules.

**What is left.** The key counts until another feeder has archived a beat. A reader that starts at a forged end and reads nothing before it is fooled, such as a feeder with an empty folder, or one that is given a rewritten past. So the thief must still lose its access to the store.

**Test.** `a_key_signs_no_manifest_after_the_first_that_ends_it_and_its_earlier_ones_stay`.
