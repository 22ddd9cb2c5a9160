# Pipelined deletes removed keys that were never logged

**Found by** the independent test of [the fix that logs in lots](logged-delete-stalls-router.md) (`pipelined-delete-unlogged`), which had caused it.

**How it showed.** With `--log-writes`, eight pipelined `DEL`s of 512 keys succeeded, and 768 keys had no line. Other sizes got `NOLOG` from a sound log.

**Cause.** A session dropped a command's remaining lines once no entry waited for them. A delete that starts behind 1,024 parts has no entry yet. The next command's lines then released its parts.

**Fix.** The lines also stay while a delete that is still being divided waits for them.

**Test.** `pipelined_deletes_of_many_tags_log_every_key`.

**Cost.** None.
