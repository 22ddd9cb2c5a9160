# Late refusals and small replies made go-redis resend writes

**Found by** the independent test of clients (`late-replies-make-go-redis-resend`), with an imitation of the library.

**How it showed.** At 10 Mbit/s one debit was made up to four times. Behind it were 40,000 reads of a range that was down, or 4,000 reads of 800 bytes that stalled for 3 s, or with no fault a pipeline of 60,000 commands.

**Cause.** The time that replies need to arrive was reckoned only for those that were there, and large. Refusals took 63 bytes or more each, and all were made after 3.25 s. Results under 1 KiB never gave way, and what lay in the socket did not count.

**Fix.** Behind 4 KiB of output, a refusal for go-redis is one word of 16 bytes. A pipeline is cut short as soon as the refusals of its unread rest need the time that is left. Any late read that is longer than its refusal may give way, and the socket's bytes count.

**Tests.** `thousands_of_refusals_are_brief_for_go_redis`, `a_pipeline_of_go_redis_is_cut_short_while_the_refusals_of_its_rest_can_still_reach_it` and `many_small_reads_that_come_late_give_way_too_and_what_the_socket_holds_counts`, which all failed before the fix.

**Cost.** With 6 MB of short commands unread, go-redis's pipeline is cut after 1.7 s and not 3.3, on a fast link too. A pipeline that is over a second old costs three more system calls for each write to its socket.

**Left.** The reckoning assumes 10 Mbit/s, and knows nothing of commands that are still in the client's socket.
