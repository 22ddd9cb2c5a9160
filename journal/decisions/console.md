# One judgement behind the page, the metrics and the webhook

> **Links and operators.** One judgement behind the page, the metrics and the webhook.

**Problem.** Alarms matter most when the coordinator is hostile or gone, and then any one approver or node may be lying too.
Four outlets that each decide what is wrong would also disagree in the middle of an incident.

**Choice.** The console is a separate process with an observer's key. It takes the same merged reading as `status`, turns it
into one list of problems, and renders the page's view and the metrics once a second. Nodes and approvers run no HTTP server,
and viewers cost the cluster nothing. The price is that the figures are those that heartbeats carry:
a mean commit time, and no percentiles.

**Considered, not built.** A metrics port on each of 450 nodes would give histograms, but needs its own credentials and TLS on
every host, and a node's page about itself is no more trustworthy than its heartbeat.

**The log is replayed, not quoted.** Showing an approver's newest blocks would be quick to start, but outcomes of commands exist
only by replaying. So the console audits from the genesis on a thread of its own, and the page says how far it has come. An old
cluster's log panel is therefore behind for a while after each start. At first it kept the last 30 blocks, and in the first
screenshot of a repair the receipts had pushed the deaths and the approval out of view within seconds. It now lists only five
blocks of bare receipts, and the rest are [found by search](console-search.md).

**Hostile text has two exits.** On the page, Trusted Types with no policy makes the browser refuse markup from strings. A chat
system behind a webhook has markup of its own that we cannot escape for, so summaries and labels hold only our words and the
charter's names, and other processes' text travels in a field apart. The browser test with 20-digit numbers found that a liar
could widen the page; panels now scroll instead.

**The webhook has no queue.** Each call is the difference from what the receiver last accepted. That needs no bound and no
replay order, but misses a problem that begins and ends while the receiver is down. Alerts stay open for 15 minutes, so an
accusation is missed only if the receiver is down for longer than that.

**What it turned up.** Merging alerts let the approver with the highest count choose their time, so a liar could have aged an
accusation out of the health check. A backup that borrowed a router's key made that router look down when it left. And a new
cluster could open with a drift notice, because the genesis has time 0 and a full node seemed to have been so for decades.

**A trial.** A model that had seen neither the code nor the docs watched a drill and a rack's loss through screenshots alone. It answered all four questions from the top
cards: whether data is safe, who did it, what to do, and when it will be over. The later forecasts were within 7 s, and the first three a minute long. One sentence misled it: both
alerts said that their coordinator had lost its turn, although the turn had come round to the first again. The card now says who coordinates, and an accusation shows what was tried
without a click. A rack that is down says for how long. Whether an attack and a failure are related, the console cannot know.
