# A voter that had missed over 131,072 purges could not stand in

**Found by** an independent test, with the script of this name.

**How it showed.** A node missed 170,000 small `DELRANGE`s, and another voter died just after its return. The range stayed stopped.

**Cause.** [Each purge earns a link](heavy-entries-stop-a-preview.md) of the preview, which stopped hashing once it had 131,072. So it never reached the dead voter's claim, and no link counted.

**Fix.** It hashes on to the claim, and keeps only the first links. Once it has used those, it previews the rest again. In one run of the script the range served after 11 s.

**Cost.** The rest is fetched again for each such stretch. A liar can keep a preview hashing until it is revoked, though that takes no more memory.

**Test.** The count of links now follows the logs' memory, so `a_voter_that_owes_heavy_entries_stands_in_for_the_one_that_dies` meets the bound. It failed with that change alone.
