# Followers that lacked a router's new key got an honest leader reported

**Found by** the simulator, in `promises` seed 113, with five copies and no liar. A scenario with one liar and one laggard had been an expected failure.

**Cause.** A router blames a leader once two followers' confirmations of a write fail to fit. It took for granted that a follower which lacks the router's new key takes no such write. But it does take one that two voters hold, and any repeat, and then confirms for the old key. Two followers that were one block behind after a power cut were enough. The client got the right answer, but the alert advises revoking the leader.

**Fix.** A bad confirmation counts only if that follower had shown the router its charter's block before the write was sent. The router pings one that has not.

**What failed.** Three versions left the scenario failing, and each was blamed on the router. But the scenarios' `wake` made up a message from every node, with the router's own height. It now gives the node's. Having the follower keep silent under a charter that it lacks was rejected on reading: after any amendment, repeats and logged reads would have waited for the command log.

**Cost.** After an amendment, a lying leader's first bad write may go unreported. None is believed.

**Test.** `a_liar_cannot_have_its_leader_accused_while_a_follower_lacks_a_routers_new_key`, which failed before.
