# `restore --give-up` reported what it had not done

**Found by** the independent tests of backups, of operators' decisions (`give-up-after-rebuild`) and of operators' tools (`give-up-leaves-keys-closed`).

| How it showed | Cause | Fix |
|---|---|---|
| A restore that had just finished was called "given up before it had changed anything" | An open head was taken for one that this command had opened | It goes by whether its own step changed the head, and otherwise fails, saying that another process ended the restore |
| A rebuild brought back one range's closed keys. `--resume` was refused, and `--give-up` called all the keys empty while most were served | Both took the head's stage for every range's, and the report named the restore's whole span | Both work on the keys that are really closed, and name them. `--resume` restores those, and exits 1, since it cannot tell keys that were opened from keys that a rebuild emptied |
| A restore that was given up while it was closing its keys went on, and left them closed | It left without looking back | It opens what it has closed |

While mending these we found a worse case by reading. `--give-up` erased keys that were closed but had never been found empty, which a stalled restore can leave over clients' data. It now opens those untouched.
Our first draft of the fix made that case likelier. Finishing a restore also checks now that no range was left at an earlier stage.

The independent check of these fixes found one more (`resume-after-rebuild-keeps-later-ids`). A range that was rebuilt from a copy in the middle of clearing was still closed, so nothing looked amiss, and the head's stage
vouched for its erasure. `--resume` exited 0 with later ids still kept, and resent payments changed nothing. Each part's writer now finishes the earlier stages of its own keys, just before it writes. That costs a look and an empty export for each part.

**Tests.** `apps/countersign/tests/backup/remains.rs`.

**Cost.** `--give-up` and `--resume` ask every range once or twice more. `--give-up --json` has a new outcome, `remains`, which a second run after an interrupted one may also give.
