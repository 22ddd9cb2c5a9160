# Messages that can change under a running cluster

> **Links and operators.** Each link agrees on a protocol.

**The problem.** Each release so far changed some message, and so needed every process stopped at once.

| Option | Verdict |
|---|---|
| A format with optional fields, such as Protocol Buffers | Every message pays for tags, signed values would need a second encoding, and a change of meaning needs a version anyway |
| One version for the cluster, raised in the charter | A rollback would need signatures, and a process that lags on the log would speak wrongly |
| Each link uses the newest version that both ends know | Chosen. It needs no coordination in either direction |

Rules are different. All must replay the log alike, so their version is in the charter and only rises. The greeting tells each
peer which rules a process knows, and since every process polls every approver, approvers know it for all.

Messages used to be encoded when they were queued, even before the link was open. Now they wait whole until the version is
known. Translation happens in two methods of `Protocol`, so no role sees an old form.

With one version in the product, none of this would ever run. So the test builds a second program from a patch, in which no
message has today's bytes. A feature flag would have been easier to keep, but would have put an imaginary protocol in the product.

[The first live upgrade](first-live-upgrade.md) needed no translation, and the real release has replaced that patch.
