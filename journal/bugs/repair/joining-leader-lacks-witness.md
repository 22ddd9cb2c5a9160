# A repair stopped its range while both survivors sat out

**Found by** [a run on 450 nodes](../../measurements/450-nodes-again.md). About 17 of 18,001 repairs stood for up to 26 s, and their ranges failed every request. The leaders that `repair-held` named were sound.

**Cause.** Both surviving voters were slow, so they sat out and were on probation. As soon as the new copy could vote, they handed it the lead. A copy that is joining commits only what another voter has witnessed, and a copy asked nothing of a peer that it had left out. So the range stood until one of the two was well again.

We first suspected a large cluster's rarer notices and pings, and then hot ranges. About 19,000 simulated repairs with those showed nothing. The logs then showed that some 25 nodes were still sitting out, a minute after their machines had been full. With such nodes, 26 of 65 simulated runs failed requests.

**Fix.** A copy that is joining or leaving asks every voter that it hears, and so does one that is behind if all are out. None of 52 runs failed a request with a first version, in which a joining copy too asked only if all were out. We widened that when learners stopped going on without a voter on their own word. Neither was run on 450 nodes.
