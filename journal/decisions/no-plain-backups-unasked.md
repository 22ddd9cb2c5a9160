# No backup or archive is plain text unasked

> **Storage.** A new one is refused until operators have chosen, they can choose once in a file beside the charter, and `dev` chooses for its clusters.

**Problem.** Whoever followed the guides got accounts' names and balances in plain text, in the backup and in the feed's archive, while the nodes' disks were encrypted.

A backup must open after the loss of the whole cluster. So its key must lie elsewhere, and only operators know where that is.

| Option | Why, or why not |
|---|---|
| Encrypt to a key of the cluster's, such as the reader's | It is lost with the cluster, and that shows only at the restore |
| Encrypt to the operators' signing keys | They outlast it. But a standby would need one on a running machine, and a former operator would keep all data |
| Derive the key from the digest | `--signed-by` restores have no digest, nor has the feed, and the digest is a name in the backup |
| Refuse every command that has no option | Safe, but every script breaks, even on a trial cluster |
| **Refuse, unless a file beside the charter has the choice** | One step for each host, and no script changes |

**What exists goes on.** A plain chain or archive stays plain until an option says otherwise, since encrypting it would stop its standby. Its feeder raises `plain-archive` every two minutes, unless plain text was chosen. That is a new kind of alert, so under the sixth rules it only logs a warning.

**`dev`** makes one key for each user, outside every cluster's folder, and commands try it beside any that they are given. So a backup goes from one trial cluster to another as before, even once the first is deleted. A key in the folder alone would have been lost with it. No other command makes or encrypts to that key.

`key identity` makes a key, so that the guide needs no other program.

**Cost.** The encryption is [as it was](backups.md), and is now paid by default in `dev`. The beats that an archive had before it was encrypted stay plain.

**Tests.** `a_dev_clusters_backup_and_archive_are_encrypted_and_the_backup_outlasts_its_folder`, `with_no_choice_nothing_new_is_stored_and_what_is_plain_goes_on_with_a_warning`, and `options_come_first_then_what_exists_and_then_the_standing_choice`.
