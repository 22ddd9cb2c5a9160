# Long keys take a node past its `--memory`

**Found by** the independent test of the core. **It is open.**

**How it shows.** With keys of 4,000 bytes, small commands and snapshots, a node took 122 to 156 MiB at a setting of 128 MiB, and over the promised 141 in 2 of 7 runs. With those bytes in the values it took 86. Three later runs took 118 to 126 MiB.

**Cause.** Not traced. One suspect, from reading: each table keeps a sample of up to 128 deleted keys, which no share of the memory counts. That is up to 500 KB for a table of 2 MB. Fewer samples would change when purged spans are cut out, so that was not tried.

**Test.** The script `long-keys-memory` is expected to fail, and does so only in some runs.
