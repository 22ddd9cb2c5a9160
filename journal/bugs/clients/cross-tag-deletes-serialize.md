# Each DEL across tags took a round trip of its own

**Found by** the independent test of the router's fixes. The fix that keeps writes from overtaking a failed delete had caused it.

**How it showed.** With no fault, 1,400 times `DEL a b; SET a; SET b` on fresh keys took 7.4 s, where it had taken 0.14 s.

**Cause.** A write behind such a delete closed a gate, which held every later entry of every tag until all earlier ones were answered.

**Fix.** Only that write is held, with its own lane. It goes when the delete has succeeded in all its parts. A delete with the very same tags as the one before it is not held at all: it lies behind that one in every lane, so it fails wherever that does.
Held entries count towards the round trips at which the router stops reading, so a long chain of them is slowed and not refused.

**A wrong guess.** Holding the write until the delete is *answered* looks simpler. But replies leave in order, so each delete would wait for the previous group's writes, and the pipeline would be as serial as before.

**Tests.** `a_delete_across_tags_holds_up_only_writes_to_its_own`, and the property test beside it.

**Cost.** A delete behind one that fails may now run in its other tags, and get `UNKNOWN` where it got `TRYAGAIN`. `DEL {a}n {b}n; SET {a}n` on the same two tags still takes round trips for each `n`, as the order within a tag demands.

**Deletes that share only some tags.** `DEL {index}:n item:n` still took a round trip each (`deletes-sharing-a-tag-serialize`, from the same test). Each must fail with the one before, which may fail in a tag that it does not have, so its shared part was held.
But it need not be *unsent* to fail: two deletes leave the same in either order, and its other parts had left anyway. So no delete across tags is held now. It counts as succeeded only after those that it follows, and fails if one of them does: with `UNKNOWN` if it has deleted anything, as before.
The tests are `a_delete_that_has_run_fails_with_an_earlier_one_whose_tag_it_shares_and_so_do_writes_behind_it`, a third case in the test above, and that script.
One case of `a_pipeline_of_many_round_trips_is_slowed_and_not_refused` was a chain of such deletes, and checked that it took long. It now has a `SET` in the chain, which still makes it so.
