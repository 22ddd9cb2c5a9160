# An S3 prefix meant something else than to other tools

**Found by** an independent test.

**How it showed.** A backup that was copied under `März` or `march~1` "had no manifest". A folder that a web console had made "was not empty".

**Cause.** The library percent-encodes a name that it is given as a string. Consoles mark a folder with an empty object, which listings counted.

**Fix.** The prefix is parsed as it is written, and listings skip the folder's own marker.

**Test.** The script `s3-prefix-misread`.

**Cost.** What earlier releases wrote under such a prefix must now be named as the store lists it. The changelog says so.
