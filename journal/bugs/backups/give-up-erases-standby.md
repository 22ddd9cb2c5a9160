# Giving up a few keys erased a standby

**Found by** the independent test of backups.

**How it showed.** `restore --give-up --prefix`, which an error advised, emptied a whole standby and opened it to clients.

**Cause.** It gave up every restore that overlapped the keys, and a standby is a restore of all.

**Fix.** It refuses a restore that has keys beyond those named. A standby needs `--allow standby`, and errors now say that the cluster is one.

**Test.** `a_standby_is_given_up_only_whole_and_on_purpose`, and the script `give-up-of-some-keys-erases-standby`.
