# After an outage, a connection that filled its link was refused for good

**Found by** the independent test of clients (`busy-connection-refused-for-good`). It came with [the fix for overtaken writes](tryagain-leaves-a-gap.md).

**How it showed.** Sixteen workers shared a connection at 1 Gbit/s, and each waited for its reply. After the nodes had paused for 5 s, none of 3,633 commands was served, in an idle cluster.

**Cause.** A write that has begun to arrive when a refusal leaves is refused in its turn. Emptying the socket before the replies leave ends that on loopback, where all our tests ran. On a full link the rest is still in the client, and each refusal sets off another write.

**Fix.** While a connection refuses everything, its replies wait as long as a request is only partly there. A client that waits for replies then runs dry, they all leave together, and nothing renews the bar. Nobody knows how much a client has queued, so a wait may last as long as the refusing has so far. It also ends when the session is full, or the input stalls for half a second.

**Rejected.** Letting the partly arrived write run reopens the gap in every pipeline of large values. Closing the connection loses the replies to writes that did take effect. A fixed wait leaves a client with a longer queue stuck.

**Test.** `a_client_that_waits_for_replies_is_served_again_though_it_fills_its_link`.

**Cost.** A refusal can come later, by the time that the client needs to send what it had queued. If that is over 4 s, so is the reply. A stream that never waits for replies is still refused until it pauses, as order requires.
