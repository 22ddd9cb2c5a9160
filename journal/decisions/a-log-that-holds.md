# An access log that holds

> **Routers and commands.** A command is logged before it is queued, or refused.

**Problem.** The manual said that no write takes effect unlogged. With the log on `/dev/full`, writes and purges succeeded and `health` was ok,
because `tracing` drops write errors. `--log-level warn` hid logins and the ends of every `DELRANGE`. A renamed file was written for ever.

| Option | Why not, or why |
|---|---|
| Stop the router when its log fails | A full log disk would end reads too, and by default nothing but logins depends on the log |
| Keep gathering a turn's records, and fail that turn's commands if the write fails | A command can wait in its lane for many turns after its record was gathered, and leaves in a batch with reads. The shard would have to know which records belong to which batch |
| **Write inside the session, before the command is queued** | Chosen. The refusal is an ordinary error at the request's own place. It still makes one system call a line, as `tracing` did, and one more to see that the file exists |

**Logins are not refused.** That would turn a full log disk into an outage for clusters that never asked for `--log-writes`. Their lines wait in 8 MiB
of memory and are written in order later. Past that they are counted, and the count is logged. Keeping the unwritten bytes also completes a line that a
full disk tore.

**`NOLOG`, not `TRYAGAIN`.** `TRYAGAIN` promises that the commands queued behind it fail too, and some clients resend on it by themselves. Here the
next write may find room, and the resend would then overtake it.

**A deleted file takes every write.** So a file with no links left is opened again, without waiting for SIGHUP.

**Not done then.** Lines were [not synced](../bugs/clients/access-log-not-synced.md), since a sync for each write would at least double a write's wait.

**Users that differ.** Each router reports a hash of the users in force, and `health` names the groups. Comparing a router's users with its own file
would miss the commoner mistake, which is a file that was not copied. The hash covers salts, so adding one user separately on each host
also counts as a difference: nothing else can tell whether the passwords are the same.
