# A router that ran short of memory skipped a value twice

**Found by** the independent test of clients.

**How it showed.** A value was arriving when the room for one request fell below its size. The router refused it, and dropped as many bytes again. 1,009 later `SET`s got other commands' `OK` and were never stored. In a second script the drop ended inside the next value, whose text ran as a command. A new password did the same, since it lowers the limit to 16 KiB.

**Cause.** The parser judged an argument's header again when more of it had come, and then counted all of the argument as still to be dropped, though it had consumed it.

**Fix.** One function drops an argument's bytes, whether they are held or new. It also checks the line break after them, which was skipped before. So a wrong length ends the connection whether or not its request was refused, and no limit can move a request's end. A request that is being dropped now also counts as unfinished when the router stops.

**Not chosen.** A request could keep the limit under which it began. That is simpler, but many half-sent values could then hold far more than the router's bound.

**Tests.** `a_request_ends_at_the_same_byte_wherever_its_limit_falls` and `limits_refuse_requests_but_never_move_their_ends`. `each_request_gets_its_own_reply_whatever_changes_meanwhile` changes memory, overload and rights at any byte of a session. All three failed without the fix. The scripts are `short-memory-swallows-commands` and `short-memory-runs-value-as-commands`.

**Cost.** None that we know of.
