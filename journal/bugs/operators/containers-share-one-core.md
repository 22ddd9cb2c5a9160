# Nodes in containers pinned themselves to one core

**Found by** an independent test.

**How it showed.** Three busy nodes, each in a network namespace, shared a core while others were free.

**Cause.** A claim is an abstract socket's name, which other namespaces cannot see. An earlier fix only made a clash rarer.

**Fix.** A loop claims a core only in the host's own namespace.

**Test.** The script `containers-share-one-core`. Its set-up no longer demands that some loop pins itself.

**Cost.** Containers lose [the shorter tail](../../decisions/separate-cores.md), unless each is given cores of its own. Deleting claims altogether would have cost hosts that too.
