# A clearing day

> **Speed and scale.** Not yet run: the questions come first.

## The questions

The feed, a backup and a drill have never run beside 450 nodes, and transfers have not passed 30,000 a second there. One machine cannot hold that load.

1. Do 450 nodes carry 1.4 million plain operations and 100,000 transfers a second?
2. What do the feed, a snapshot and a backup add, and do they keep up?
3. With all of these on, what does a rack's loss fail, and is an attack in it reported within 10 s?

A first run looks for what to mend, and a second measures the last build.

## The questions at 1,000 nodes

1. Is [the collapse](1000-nodes-in-cells.md) gone with the default settings, now that [a router's fallback has a budget](../decisions/bounded-fallback.md)? One machine could not show it.
2. Does a snapshot of a million ranges now spare its router, and what does a rack's loss fail?

## A last question

Do feeders that read a page ahead keep up with 180,000 busy ranges? One machine cannot make that load. 300 nodes with four feeders give each the same work as at full size.
