# Feeders with users of their own could not share a folder

**Found by** the independent test of the connectors.

**How it showed.** The spare exited with "Permission denied".

**Cause.** The program always sets its umask to 077.

**Fix.** A feeder opens its files to the group if the archive's folder has mode 2770, which only an operator can have given it. The log file now has a mode of its own, since it is opened again later.

**Test.** The script `feeders-users-cannot-share-folder`.

**Not chosen.** A umask for the archive's thread alone needs `unshare`, which containers usually forbid.
