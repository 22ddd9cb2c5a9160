# 450 nodes in cells

> **Speed and scale.** The first run of the product's own cells and rounds at full size.

## The questions

One machine cannot answer these, since they are about packets between machines and about the few starved ones among 186.

1. What do cells gain by themselves over `99e6cc69` on the same machines, and what do rounds add? The skeleton gives the limit.
2. Does a rack's loss at 1.5 million operations a second still fail requests, with the shorter timers of a cell, and with deposits that are synced?
3. Do its 18,000 repairs end within 21 s of the cut, now that a leader starts eight times as many at once?
