# Regular short snapshots kept ids from expiring

**Found by** the independent test of clients.

**How it showed.** A snapshot was made and dropped a little more often than the range's clock ticked. Ids were still kept long after their period.

**Cause.** Each snapshot drew a tick, which was cut to 4 s, and the rest of the counted time was thrown away.

**Fix.** Each copy remembers the time that it counted and that a snapshot kept out of a tick, and adds it to the first tick after the snapshots have ended. With what it counts later, that is never more than the largest tick,
so an id's allowance still covers it. Adding it at once would only have ended the snapshot early, 4 s at a time.

**Test.** `ids_expire_on_time_although_a_short_snapshot_comes_before_each_tick_is_due`.

**Cost.** None. A restart forgets that time, which makes ids last longer by up to one tick.
