# A refusal of `restore --until` looked false

**Found by** the independent test of the core, as a lead. Its archive was not kept, so this is from the code.

**How it showed.** A time was refused "since the feed was held up", between two beats that were dated 0.4 s apart.

**Cause.** The message dates a beat by when it was *fixed*. One whose closing took seconds is sure to have only the writes from before that began, and the next follows it at once. A restore to a time between them could lack those seconds, so the refusal is right.

**Fix.** The message now also gives the time before which the first beat has every write.

**Cost.** None. Only the message changed, and the same times are refused.
