# Listings of a snapshot that never answered

**Found by** the independent test of clients, in two forms.

| How it showed | Cause | Fix |
|---|---|---|
| With one snapshot open and a million keys rewritten between later ones, `AT ... RANGE ... LIMIT 1` got `TRYAGAIN` at every attempt, and a backup did not end | A listing reads old values a stretch at a time, but those kept for older snapshots counted for nothing, so one stretch ran to the end of the range | Every row that is passed counts |
| A snapshot of two keys could not be listed once one tag had gained six million (`snapshot-listing-crosses-new-keys`) | A page finished its tag, so that a listing sees each tag at one moment | A snapshot is one moment anyway, so its pages may end within a tag |

**Tests.** `a_short_listing_does_not_read_all_that_older_snapshots_keep` and `a_page_of_a_snapshot_ends_among_the_keys_that_a_tag_has_gained_since`.

**Cost.** None. The old values of dropped snapshots are still kept for as long as an older one is open.
