# The drill `redirect` blamed a router for asking a new copy

**Found by** the drill's run during a rack's loss, which failed once.

**Cause.** The drill picked a node outside a range, told a router that it led, and counted any request to it as harm. The rack's third node was declared dead half a second after the other two, and after the drill had picked. That node was a voter of the range, and its repair went to the very node that the drill named. The router was right to ask it.

**Now** the drill looks at the router's own map after each turn. If the named node has joined the range, it names another that the router has not asked, and goes on for the same time. Any request to a named node that is outside the range still fails the drill, as the planted bug `follow-any-redirect` shows.
