# A restore dropped keys that begin `countersign:unfinished-restore`

**Found by** the independent test of backups.

**How it showed.** A client wrote such a key, and it was backed up. The restore exited 0 without it and its id, and said nothing.

**Cause.** Up to 0.3.0, a restore kept its progress in keys with that prefix, and left them out of what it restored. The filter outlived the keys, and applied to every backup.

**Fix.** Nothing is left out. A backup that 0.3.0 took in the middle of a restore brings back that restore's notes as the ordinary keys that they were, with the warning that it gave before.
Matching only 0.3.0's exact keys was the other choice, but a client may write those too, and a manifest does not say which release made it.

**Test.** `no_key_is_set_aside_for_the_restores_own_use`.

**Cost.** None.
