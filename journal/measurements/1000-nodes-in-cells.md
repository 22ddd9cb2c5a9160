# 1,000 nodes in cells

> **Speed and scale.** Not run yet.

## The questions

No smaller cluster has 60 routers that forward for each other, or a million ranges on separate machines.

1. Does an operation cost 1,005 nodes at 3 million a second what it costs 450 at 1.5 million?
2. Do the links between routers, which grow as their square, become the limit?
3. Is a snapshot of a million ranges made under load, and how soon?
4. What does a rack's loss fail, and how soon are its 45,000 copies replaced?
