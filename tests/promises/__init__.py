"""Checks the promises in docs/trust/promises.md from outside, knowing only what the docs say.

A run has two halves, joined by files. `run` starts a cluster, and records what `clients` send and get back
while `faults` and drills strike. `judge` then reads that `record` alone, and `doctor` shows that it can fail.
"""
