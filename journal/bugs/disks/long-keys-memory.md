# Long keys take a node past its `--memory`

**Found by** the independent test of the core.

**How it shows.** With keys of 4,000 bytes, small commands and snapshots, a node took 122 to 156 MiB at a setting of 128 MiB, and over the promised 141 in 2 of 7 runs. With those bytes in the values it took 86. Three later runs took 118 to 126 MiB.

**Cause.** A heap profile at a peak of 65 MB of live objects had 10 MB in the samples of deleted keys that each table keeps, which no share counted. Another 10 MB were three copies of a manifest that was being written, which listed four keys for each table.

**Fix.** A sample takes at most 16 KiB. The manifest lists a piece's bounds only where they are not its table's, and is encoded once, into a buffer of the right size. Four runs then took 97 to 104 MiB, against 155 in one just before.

**Test.** The script `long-keys-memory`, which showed the bug only in some runs, and a unit test of the sample.
