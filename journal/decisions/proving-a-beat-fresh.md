# Proving that a beat is fresh

> **The data path.** A planned switch waits for a beat that was closed after a manifest which it saw missing, so no clock decides.

`standby promote --after` [lost writes](../bugs/backups/planned-switch-trusts-date.md) when the feeder's date was ahead. Only the last option was built.

| Option | Why not |
|---|---|
| Measure the feeder's clock against our own | A fast clock beside an equal backlog looks like a right one |
| Wait for so many manifests or beats | Over a dozen can be on their way, and an idle cluster stores one a minute |
| Leave a question in the archive for the feeder | It is quickest, but the standby would need the right to write there |
| Fall back on dates, the store's too, if the archive stands still | A stopped feeder with a fast date is just the case that loses writes |
| **Each manifest names the last beat that was stored when its own began to close** | Chosen |

A manifest that the command finds missing is stored later. A beat that began to close after that has every write that was acknowledged before the command.
A beat that another feeder has outrun names none. The dates must still have passed the time, which is the only guard if operators name a mirror that lags.

It costs a second format of manifests, and a wait for two of them. With the feeders stopped, `--after` is refused.
