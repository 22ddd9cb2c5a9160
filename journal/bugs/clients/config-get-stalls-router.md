# A reader could stall a router, or fill its memory

**Found by** the independent test of clients.

**How it showed.** Twelve `CONFIG GET`s of 52,000 patterns held another user's `SET` for 16 s. And 800 KB of transactions full of `COMMAND` took a router to 2.5 GB, while it counted 5 MB.

**Cause.** The bounds took a request's cost to follow its length. A pattern is compiled. Nine bytes of `COMMAND` become a reply of 20 KB. A read was parsed whole, memory was looked at only after a whole turn, and the
ready replies that `EXEC` moves into its job were not counted at all.

**Fix.**

- A session stops parsing when it is full, and the connection keeps the rest as unread input. A waiting `INFO` counts for its reply.
- A job counts what it holds: `EXEC`'s replies, a listing's buffer and pattern, and `INFO`'s words.
- Memory is counted, and the largest connection closed, after each read and each large result. Reads that share a request get their copies of the reply one at a time, for the same reason.
- Each kind of reading in a turn stops after 50 ms. `CONFIG GET` takes 64 patterns.

**Tests.** `data/resp/tests/session/greed.rs`, which compares what is counted with what is allocated, and `input_that_finds_the_session_full_is_handled_once_it_has_room` in `io/gateway/src/connection.rs`.
The 50 ms have no test of their own. With the transactions above, a debug build now peaked at about 1 GB: the 512 MiB of buffers, and the allocator's overhead on small frames.

**Cost.** A look at the clock for each read.
