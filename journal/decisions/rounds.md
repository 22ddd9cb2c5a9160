# Rounds

> **Speed and scale.** A loop that many links keep busy sleeps on the clock between turns, for as long as the round trip or its wait for a core calls for. A cell of 16 nodes holds about 1.6 times as much within 10 ms.

## The problem

Short of its peak, a cell spends three quarters of its CPU on turns and packets. [The gap between turns](gathering.md) began only above 16,000 reads a second, which a node of a cell never reaches.
