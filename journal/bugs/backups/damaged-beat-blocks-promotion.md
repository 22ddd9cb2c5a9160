# One missing piece kept a standby closed

**Found by** [the check of the feed](../../measurements/checking-the-feed.md).

**How it showed.** The first cluster was gone, and the archive had a manifest without one of its pieces, as a mirror can leave it. Every promotion failed with "is damaged", and named no way on.

**Options.** At a gap the promotion warns and goes on. But damage may be a store that is slow or briefly down, and a promotion cannot be undone. A plain `--allow damage` could, on the next run, give up more than operators had seen.

**Fix.** A promotion checks each beat's pieces before it begins that beat. On any error it names `--allow loss-after-BEAT`, which covers only that place. A follower also checks a beat first if it takes several stretches, since a beat that has been begun cannot be left out.

**Test.** The script `damaged-beat-blocks-promotion`. `promotion-tears-transactions` still holds.

**Left.** If the newest manifest is itself unreadable, the error names that file, and operators must move it away.

**Beside it.** `restore --until end` was refused for a second or two after its backup, whose marks had not been archived yet. It now waits for them.
