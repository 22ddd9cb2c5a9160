# Signs of life before a promotion

> **The data path.** A promotion asks the first cluster's nodes, and watches its feeder. If either shows life, the fence must hold.

**Problem.** Without `--after`, `standby promote` refused only if [beat after beat brought writes](fencing-the-first-cluster.md). A cluster that took one every 2.5 s passed for lost, and the standby lacked 5 of 7. So did any cluster whose feeder alone had failed, which is the likeliest reason for an archive to stop.

| Option | Verdict |
|---|---|
| Watch for manifests for longer | An idle cluster has one a minute, and each real disaster would wait that long |
| A manifest for each idle beat | 86,400 objects a day, for good |
| Have operators give the first cluster's charter | Whoever forgets the option loses the writes |
| **The feeder changes one object at each idle beat** | It already did so during a long beat, for its spares. It works where the standby cannot reach the nodes |
| **The archive lists the nodes, and the promotion knocks** | It works without a feeder |

Both are built. A knock is the first half of a TLS handshake, in which the node proves its key. So another program at the same address stops nothing, and the promotion needs no key of that cluster. It hangs up before it would show one. The list counts only if a feeder's key that operators have named has signed it.

The promotion cannot fence by itself, since that takes operators' signatures. It goes on if the archive shows that the fence holds, and waits for one that is rising. Otherwise operators fence the cluster, stop its nodes, or give `--allow unfenced`.

**Cost.** One small write to the store for each idle second, beside the listing that it had. Every promotion without `--after` waits 3 s, where one within 4 s of a disaster waited 2. If a few nodes have outlived a disaster, operators must stop them or allow it. An idle feeder now keeps its place, where its spare took over whenever manifests were 10 s apart.

**What is left.** A cluster that runs, but reaches neither the archive nor the standby, looks lost. And a fence that is lifted after the feeders have stopped still shows as holding.

**Test.** `a_quiet_cluster_stops_a_promotion_until_it_is_fenced_or_gone`. Five Rust tests and five scripts had promoted beside a live cluster to reach something else, and now allow that.
