# A bucket with Object Lock refused every backup

**Found by** reading other stores' public reports. It was shown on a stand-in, and has not been tried at Amazon.

**Cause.** Such a bucket takes an upload only with a checksum header, and the library sends none unless it is asked to.

**Fix.** Every upload carries its SHA-256. That hash is computed anyway, to sign the request. CRC-64 is cheaper, but fewer stores know it.

**Test.** The bucket in `apps/countersign/tests/backup/bucket.rs` now refuses an upload with no checksum, in every test. rclone's server takes the header.
