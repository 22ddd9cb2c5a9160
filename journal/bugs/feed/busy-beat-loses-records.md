# A busy beat of small writes lost records with no gap

**Found by** the second independent test of clients, with pipelines of `INCR` and no fault.

**How it showed.** The feed and a standby lacked acknowledged writes. There was no gap, and the archive verified.

**Cause.** A packed list yields at most 32,768 items, "as if the rest had been lost on the way". That suits requests, which are sent again. But a page of 4 MiB holds more small rows than that, and a row that a node passes over counts as its word that there is none. All three pages were cut alike.

**Fix.** A node ends a page at that many rows. A feeder takes no page that it cannot read to its end, so no later bound can do this again.

**Elsewhere.** By reading, the other packed lists hold requests, replies, notes and log entries, whose absence proves nothing. The feeder reads lists of copies and stretches with no such bound, and checks each piece's count of records.

**Test.** `a_beat_of_more_small_entries_than_a_message_may_list_is_whole` and `a_page_that_cannot_be_read_to_its_end_denies_nothing`. The scripts `busy-feed-loses-records` and `large-beat-holes-standby`. Every earlier test of many pages had used large values.

**Cost.** More round trips for a backlog of small rows. Archives of earlier releases may have such holes, and nothing can find them, so take a new backup and make standbys anew.
