# An epoch on a lone approver's log could be signed, and never submitted

**Found by** the second independent test of operators' tools (`lone-approver-epoch-refused`).

**How it showed.** One approver was left, and its last block bore a key that had been replaced. `draft epoch --branch` took its log on the operators' word, as the manual says. `submit` then failed each time, so the log stayed stopped.

**Cause.** `submit` fetched the map again for every kind of decision, and wanted a second approver to confirm it.

**Fix.** If no confirmed map is to be had, an epoch goes by the one in its proposal, whose block operators have signed for. The nodes are still asked what it would discard.

**Test.** The script, since the case needs the real commands and a log that has stopped.

**Cost.** None.
