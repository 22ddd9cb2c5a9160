# 450 nodes, forwarded

> **Speed and scale.** What forwarders and a router's threads gain at full size.

## The questions

One machine cannot answer these, since they are about packets between machines and about the few starved ones among 186.

1. What do forwarders gain by themselves over direct links, in latency, packets and CPU at 1.5 million operations a second? The forwarded skeleton gives the limit.
2. What is the peak when a router has several threads on one set of links, and what is full then?
3. Does a rack's loss still fail requests, and how soon is it repaired, with cells dealt so that all racks help?
