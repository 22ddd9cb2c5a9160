# Outcomes in the access log

> **Routers and commands.** Each logged write gets a number, its `ONCE` id, and a second line with its outcome, for which nothing waits.

## The problem

With `--log-writes`, a declined debit was logged as `adjusts`, like one that was made. Tried as a new user would, a bad batch could not be undone from the log.

## Options

| Option | Verdict |
|---|---|
| One line, after the reply | A router that dies, or a log that is full, would leave a write unlogged |
| A second line, synced before the reply leaves | Another sync for each write, and nothing useful to do if it fails, since the write has happened |
| A second line only for errors | Half the lines, but silence could also mean that the router died |
| **A second line for every write, that nothing waits for** | Chosen |

The log keeps 8 MiB of unwritten lines, and loses the rest. Outcomes come in bursts that no one admits, so they wait in their session while the log is half full. Such a log lets no new write start, which bounds them.

Each write of an `EXEC` has its own number, since each may have its own id and fail by itself. A nil or a 0 means different things to different commands, and a balance must not be logged. So the session works out `UNCHANGED` from the kind of write.

## Cost

A plain `SET` now takes two lines, so a slow log passes half as many. A posting with a record takes three in place of two.

At first every key's line had the write's number. Those ten bytes made a crowd of 190 bulk loaders on a log of 1 MB a second miss their 4 s, for 8 of 771 commands (`tests/bugs/crowded-log-gets-nolog.py`). Only the first line has it now.

## Left open

- A repeat under `ONCE` looks like the first attempt, since nodes give the same reply. The id shows that it is a repeat.
