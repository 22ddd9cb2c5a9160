# `audit --exposure` gave impossible figures

**Found by** the independent test of the operators' tools.

**How it showed.** For one site's nodes, chance gave a majority in 136 of 600 ranges, where none is possible. For a node of each site, an untouched cluster had 22 whole ranges against 7 by chance, which looks like an attack.

**Cause.** Chance drew from distinct racks, whatever their sites. The legal maximum counted every named node of a window, even two in one rack.

**Fix.** Chance counts only the sets that give each site its share. The maximum gives a site, or without sites a rack, its share or what it has already.

**Tests.** `one_site_has_one_copy_by_chance_and_by_legal_moves`, and the script of this name.

**Cost.** The figures of one cluster differ from an earlier release's. The command does more arithmetic for each rack and each range, which was not measured.
