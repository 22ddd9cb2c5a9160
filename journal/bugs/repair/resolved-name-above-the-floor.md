# A resolved name above all write numbers kept a voter from its image

**Found by** a reading of [the fix for names that differ](resolved-names-differ.md), and confirmed in a scenario that alters one holder's list.

**How it showed.** The two holders forgot their replies again and again, and never agreed on an image.

**Cause.** The list's floor rose only to the highest number of a write. Names go by a router's date, and can lie above that.

**Fix.** Each holder says how high its names go, and the leader logs that floor in an entry of its own.

**Test.** `so_does_one_whose_holders_differ_in_a_name_above_all_their_writes`, which failed before.

**Cost.** A new kind of entry, and a field in a listing.
