# `restore --give-up` reported what it had not done

**Found by** the independent tests of backups, of operators' decisions (`give-up-after-rebuild`) and of operators' tools (`give-up-leaves-keys-closed`).

| How it showed | Cause | Fix |
|---|---|---|
| A restore that had just finished was called "given up before it had changed anything" | An open head was taken for one that this command had opened | It goes by whether its own step changed the head, and otherwise fails, saying that another process ended the restore |
| A rebuild brought back one range's closed keys. `--resume` was refused, and `--give-up` called all the keys empty while most were served | Both took the head's stage for every range's, and the report named the restore's whole span | Both work on the keys that are really closed, and name them. `--resume` restores those, and exits 1, since it cannot tell keys that were opened from keys that a rebuild emptied |
| A restore that was given up while it was closing its keys went on, and left them closed | It left without looking back | It opens what it has closed |

While mending these we found a worse case by reading. `--give-up` erased keys that were closed but had never been found empty, which a stalled restore can leave over clients' data. It now opens those untouched.
Our first draft of the fix made that case likelier. Finishing a restore also checks now that no range was left at an earlier stage.

**Tests.** `apps/countersign/tests/backup/remains.rs`.

**Cost.** `--give-up` and `--resume` ask every range once or twice more. `--give-up --json` has a new outcome, `remains`, which a second run after an interrupted one may also give.
