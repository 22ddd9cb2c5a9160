# Fixes that are written and not applied

> **Checking.** Five patches, and what each still needs.

They lie in `unapplied/`, and most hold their own journal pages. None has passed the whole check, or met a tester.

| Patch | What it mends | What it needs |
|---|---|---|
| `pardons-and-settlements` | Pardons that reach too far, a failed settlement, unreported dropped writes | It was written on top of the first, and its last edits have never been compiled |
| `repeats-and-snapshots` | Repeats under `ONCE` beside watches, snapshots between distant sites | Runs on real processes. It lets commits pause for longer |
