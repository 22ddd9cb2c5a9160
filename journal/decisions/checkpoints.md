# Beginning the log in the middle

> **The rules and the command log.** Approvers cut their log at snapshots, which need no signatures of their own.

**Problem.** A quiet log grows by 6.3 million blocks and 2.5 GB a year. The console, `audit --since` and a new approver each replayed
all of it, at 14 minutes for each year.

| Option | Why not |
|---|---|
| Fewer empty blocks | They carry the time for budgets and expiries, and a real log would still grow |
| A checkpoint entry in the log, which approvers sign | Every header already has the map's digest under three signatures. An entry would change the rules, and give the coordinator or a proposer something to choose |
| Hand out only the newest snapshot, as for routers | `--since` needs the map from before its time |
| Prune by age, or on an observer's request | Evidence would vanish by default, or by a key that is kept on desks |

**Chosen.** An approver keeps some of the snapshots that it could already make, and cuts its log at them. Nothing is agreed among
approvers, and nothing in the log changes, so a log from 0.2.0 is simply a long first volume.

**How far apart.** A snapshot of 180,000 ranges is 7 MB, as much as a day of empty blocks. One each day would double the disk. One
for each 60,000 blocks adds 28%, and leaves at most three and a half days to replay. A young log is cut from its 64th block on, so that ordinary
tests cross checkpoints with no setting of their own.

**A new approver** could have begun at a snapshot and left it there. But after four replacements no one would hold the early log, and
no one would have checked it. So it replays the earlier volumes afterwards, newest first, while it votes. Following parents' hashes backwards
would have been cheaper, but checks no rule and yields no checkpoints.

**The console** needs every old record for its search. It shows the head at once from one replay, and a second one from the oldest block
hands over its history when it catches up. A search says where its history begins until then. The first version said so only after a
second, and a test read a short history as whole. The console also kept 8 bytes of memory for each empty block, and `audit` 32, or 1 GB for five years. Neither does now.

**A whole replay** now checks certificates on all cores, and takes 17,000 empty blocks a second on eight vCPUs. We did not go further: leaving out the
certificates or digests of empty blocks would make an audit check less.
