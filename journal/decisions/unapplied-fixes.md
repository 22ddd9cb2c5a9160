# Fixes that are written and not applied

> **Checking.** Five patches, and what each still needs.

They lie in `unapplied/`, and most hold their own journal pages. None has passed the whole check, or met a tester.

| Patch | What it mends | What it needs |
|---|---|---|
