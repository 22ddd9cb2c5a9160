# The feed lacked pipelined `SET`s of one key

**Found by** the independent test of clients and connectors.

**How it showed.** With `--log-writes`, 20 pipelined `SET`s of one key got `OK`, and the feed had only the last. It showed no gap.

**Cause.** A batch left out a `SET` that the next one replaced, unless the feed was on. A connection learnt that the feed was on only in its fast path, which no logged write takes. It could also learn of it late, when the feed was turned on.

**Fix.** The shortcut is gone, and with it the setting. Every acknowledged write reaches its range.

**Tests.** `every_set_of_one_key_leaves`. `gets_and_sets_of_one_key_leave_as_the_first_read_and_the_writes` had expected the shortcut. The script is `feed-lacks-replaced-sets`.

**Cost.** Pipelines that overwrite one key log every value, as they already did with the feed on. That was not measured.
