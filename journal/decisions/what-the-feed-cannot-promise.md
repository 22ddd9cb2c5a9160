# What the feed cannot promise

> **The data path.** Four limits of the feed's order and of its keys: what was narrowed, and why the rest has no fix.

**Unrelated writes through two connections can change places.** Say that A is acknowledged through one router, and B is then sent through another, to other nodes. Unless some message passes between the two sides meanwhile, every process sees just what it would if B had come first. So only a trusted clock, or a wait in every write for a common party, can order them. The feed promises neither: its order is one in which the writes could have run, and marks follow real time.

**A liar can make a record come a beat late.** That takes an honest voter which has gone on without the third, and which the feeder does not hear. The feeder and the third then see just what they would if that voter had died before the write. Sending an empty write through the log does not help, since the liar can give the third [another history](one-history.md). Only waiting for every voter would, and then one dead node would stop the feed.

**A feeder's key can forge the feed.** Nodes sign no records, so an archive is its feeder's word. The fix would be signatures by a majority of each range on each beat, checked against the command log by every reader. That is possible, but it is a new archive and was not tried. Two things are narrower now. Feeders believe manifests only from members that have been feeders, where they took any reader's. And they take orders and receipts only from present keys, so a revoked one cannot name the keys to which a share is encrypted. A revoked key [counts until another has archived a beat](ending-a-feeders-key.md).

**Two nodes could forge records that only a range's former members have.** The map does not say who those were, so any node may claim it. The first version with two votes won. Now the nodes that disagree must be fewer than a majority too, so two liars beside the true holders make a gap. They still succeed if fewer than two true holders answer within a second. To end that, the map would have to keep every range's past members.
