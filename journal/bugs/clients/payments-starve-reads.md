# Payments between distant sites starved reads of a busy balance

**Found by** the independent test of time.

**How it showed.** With sites 80 ms apart, 7 of 8 `GET`s of a reserve got `TRYAGAINLATER`. At 20 ms, so did every `MGET` of three reserves.

**Cause.** A command that has waited 300 ms goes back to its router, and all the `ADD` locks behind it were then granted. And a read across tags took locks only after 16 tries, by when its time was up.

**Fix.** The rows of such a command stay reserved until it comes again, for up to 500 ms. A read across tags also takes locks once two tries have used an eighth of its time.

**Tests.** `a_read_keeps_its_turn_while_it_goes_back_to_its_router` and `a_read_whose_tries_are_slow_takes_locks_in_time`. The scripts are `distant-payments-starve-get` and `read-of-busy-keys-runs-out-of-time`.

**Cost.** If the command does not come again, payments through those keys wait up to 500 ms for nothing.
