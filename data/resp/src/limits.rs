//! The bounds on what one client can make a router hold or do.

use std::ops::RangeInclusive;

use countersign_types::Millis;
use countersign_types::rate::Rate;

/// A request is answered at the first tick this long after it arrived, whatever the cluster does. That keeps
/// within the promised 4 s, and ahead of the 5 s after which stock clients resend.
pub const ANSWER_WITHIN_MS: Millis = 3_750;
pub(crate) const CLIENT_TIMEOUT_MS: Millis = 5_000;
/// Replies that leave at the last moment have this long to reach go-redis, whatever its version, on a link of 10 Mbit/s.
pub(crate) const LATE_TRANSFER_MS: Millis = 300;
pub(crate) const SLOW_LINK_BYTES_PER_MS: usize = 1_250;
/// With this much output waiting for go-redis, further refusals give no reason.
pub(crate) const EXPLAINED_BYTES: usize = 4 << 10;
/// A router whose ticks come late ends requests earlier by as much, up to this.
pub(crate) const MAX_LAG_MS: Millis = 500;
/// go-redis up to 9.21 resends after 3 s, so its requests have this much less time.
pub(crate) const EARLIER_FOR_OLD_GO_REDIS_MS: Millis = 1_250;
/// A client that has all its replies and sends nothing for this long is taken to be between two pipelines, if it has never
/// written. A mistake then costs only a repeated read.
pub(crate) const PAUSE_MS: Millis = 1_000;
/// A pipeline below this size leaves its client in one write and one packet. But so may the first piece of a long one.
pub const ONE_PIECE_BYTES: usize = 1 << 10;
/// A client that moves no byte for this long hangs. That is twice the time after which stock clients give up.
pub const HUNG_CLIENT_MS: Millis = 10_000;
/// A pipeline of up to this size is no bulk load, so its wait for a slow access log counts toward its time.
pub(crate) const SHORT_PIPELINE_BYTES: u64 = 128 << 10;
/// `DELRANGE` begins no further range after this long, so that it can say exactly where it stopped.
pub(crate) const PURGE_WITHIN_MS: Millis = 3_000;
/// Reading and sending stop with this much held in requests and unwritten replies. It is generous because
/// some clients write a whole pipeline before they read any of it.
pub(crate) const MAX_HELD_BYTES: usize = 64 << 20;
/// All of a router's connections [share](crate::session::room) this much.
pub(crate) const MAX_BUFFERED_BYTES: usize = 512 << 20;
/// The last of it is for refusals and small requests.
pub(crate) const RESERVED_BYTES: usize = MAX_BUFFERED_BYTES / 8;
/// However short memory is, a connection may hold a few small requests, and their results are kept.
pub(crate) const LEAST_ROOM_BYTES: usize = 4 << 10;
pub const SMALL_RESULT_BYTES: usize = 1 << 10;
/// Room beyond a connection's bound for the refusals of a client that still has not read any. Millions fit, since they are compressed.
pub(crate) const JAMMED_REFUSAL_BYTES: usize = MAX_HELD_BYTES / 4;
/// A full pipeline of replies this large is all that a connection may hold, so it cannot all be sent at once.
pub(crate) const LARGE_REPLY_BYTES: usize = MAX_HELD_BYTES / MAX_REQUESTS;
/// An idle connection keeps room for this many requests.
pub(crate) const KEPT_REQUESTS: usize = 32;

/// Reading stops with this much in unanswered writes, since more would only use up their time by waiting.
pub(crate) const MAX_WRITING_BYTES: usize = 4 << 20;
/// Reading stops with this many requests, or parts of them, unanswered. No more than twice as many are started.
pub(crate) const MAX_REQUESTS: usize = 4096;
/// Answered requests keep their entries while an earlier command that ran out of time is still in flight. With this many,
/// or 8 MiB, reading stops too.
pub(crate) const MAX_KEPT_REQUESTS: usize = 16 * MAX_REQUESTS;
/// Reading pauses with this many round trips queued one behind another, or twice as many requests waiting to start. A
/// request's time begins when it is read, so more would run out of it in a healthy cluster.
pub(crate) const MAX_QUEUED_TRIPS: usize = 128;
/// That may still be too many, if requests cross ranges or wait for the access log. So in a pipeline that deep, while results
/// keep coming, no more than this much of a wait counts as a request's time. It is then as if it had been read later.
pub(crate) const MAX_QUEUED_MS: Millis = 1_000;
/// With no result for this long reading goes on, so that in an outage a pipeline's requests run out of time together.
pub(crate) const STALLED_MS: Millis = 1_000;
/// What it reads then may have waited for this long, with the two ticks that it takes to notice. That counts as its time.
pub(crate) const HELD_BACK_MS: Millis = STALLED_MS + 200;
/// A stalled connection that is too full to be read has its further input refused once its oldest request is this old.
/// That input has waited too, and would otherwise begin its time only when those requests have used up theirs.
pub(crate) const OVERDUE_MS: Millis = ANSWER_WITHIN_MS - 500;
/// Failed writes stop later commands on this many tags one by one, and beyond that on all.
pub(crate) const MAX_FAILED_TAGS: usize = 2 * MAX_REQUESTS;
/// If a tag goes on failing for this long, only because each stopped write stops the next, all tags fail with it.
pub(crate) const RENEWED_FAILURE_MS: Millis = 1_000;
/// All that a client without a login can make the router hold for one request.
pub(crate) const MAX_UNAUTHENTICATED_BYTES: usize = 16 << 10;
/// About how many requests a connection gets to send before the next has its turn.
pub(crate) const SHARE_REQUESTS: usize = 1024;
/// The size that requests are taken to have at least, as they do before any has been seen.
pub(crate) const LEAST_REQUEST_BYTES: usize = 32;

/// Valkey's bounds on what a request may announce. Within them an oversized request is refused and skipped;
/// beyond them the client is taken not to be speaking RESP.
pub(crate) const MAX_LINE_BYTES: usize = 64 << 10;
pub(crate) const MAX_ANNOUNCED_ARGUMENTS: i64 = i32::MAX as i64;
pub(crate) const MAX_ANNOUNCED_BYTES: i64 = 512 << 20;
/// No command has a longer name.
pub(crate) const MAX_COMMAND_NAME_BYTES: usize = 16;

/// Each is compiled, and there are only four settings to ask for.
pub(crate) const MAX_CONFIG_PATTERNS: usize = 64;
/// What a request for `INFO` counts for until it has its reply.
pub(crate) const INFO_BYTES: usize = 8 << 10;

/// How much of a client's word an error repeats.
pub(crate) const MAX_QUOTED_BYTES: usize = 128;

/// How many groups one connection may have in flight. A batch of reads counts for each large value that its
/// reply could hold, since sizes are not known until the replies are here.
pub(crate) const MAX_IN_FLIGHT: usize = 256;
/// A connection's first reads count against this, and each that ends allows one more. If all their values were of the
/// largest size, a full flight would need 70 MB a second to meet its deadline.
pub(crate) const FIRST_VALUES_IN_FLIGHT: usize = 64;
/// Nothing more leaves while this much is in flight, in writes and in replies of the connection's usual size. Others'
/// requests wait behind it at every station, and a second large value is all that it takes to keep the path busy.
pub(crate) const IN_FLIGHT_BYTES: usize = 3 << 19;
/// The router gets a copy of a lone write up to this size, and a larger one itself.
pub(crate) const MAX_COPIED_BYTES: usize = 1 << 10;
/// A batch is one log entry, and holds up its node's other ranges while it runs. Its usual replies count too.
pub(crate) const MAX_BATCH_COMMANDS: usize = 1024;
pub(crate) const MAX_BATCH_BYTES: usize = 1 << 20;
/// The reads that a batch of writes takes along: their keys, and their usual replies. More would cost the range more in its
/// log than in a round trip of their own.
pub(crate) const MAX_CARRIED_KEYS: usize = 16;
pub(crate) const MAX_CARRIED_BYTES: usize = 16 << 10;
/// A batch across tags waits for the slowest of their ranges, and its locks keep others waiting meanwhile. This counts a
/// tag once for each command that names it.
pub(crate) const MAX_BATCH_TAGS: usize = 512;
/// Such a batch that is refused leaves again in this many parts. Each refusal may take 300 ms, so halving would be too slow.
pub(crate) const DIVIDED_INTO: u16 = 8;

/// How far back in a batch a `GET` or `SET` looks for the last operation on its key.
pub(crate) const FOLDED_WITHIN_COMMANDS: usize = 16;
/// How many parts of one `MGET`, `EXISTS` or `DEL` exist at a time.
pub(crate) const MAX_PARTS: usize = 1024;

/// A node looks at each watched key when `EXEC` comes.
pub(crate) const MAX_WATCHED_KEYS: usize = 1024;

/// `COUNT` is only a hint, and one `SCAN` looks at no more keys than this.
pub(crate) const MAX_SCAN_KEYS: u64 = 10_000;
/// For a user whose keys lie among others, it reads this many pages of random sizes. Only many tags together can use those up.
pub(crate) const SCATTERED_PAGES: u32 = 20;
pub(crate) const SCATTERED_PAGE_KEYS: RangeInclusive<u64> = 100..=MAX_SCAN_KEYS / SCATTERED_PAGES as u64;
/// One `SCAN` visits no more ranges than this, so that it answers in time even if they are all empty.
pub(crate) const MAX_SCAN_PAGES: u32 = 64;
/// `DBSIZE` counts no more keys than this, which takes a second or two.
pub(crate) const MAX_COUNTED_KEYS: u64 = 4_000_000;
/// `INFO` counts far fewer, since monitoring asks for it every few seconds.
pub(crate) const MAX_KEYS_COUNTED_FOR_INFO: u64 = 200_000;
/// Nor may it keep monitoring waiting, whatever the values weigh or the cluster does.
pub(crate) const INFO_WITHIN_MS: Millis = 500;

/// The oldest `SCAN` cursors are forgotten beyond this. It holds half a million of them for keys of 32 bytes.
pub(crate) const MAX_CURSOR_BYTES: usize = 32 << 20;
/// The longest name that a client may give its connection.
pub(crate) const MAX_NAME_BYTES: usize = 1 << 10;

/// A command gives the access log this many lines at a time, or fewer if their keys are this long together.
pub(crate) const LOT_LINES: usize = 256;
pub(crate) const LOT_KEY_BYTES: usize = 32 << 10;
/// A write's lines beyond so many leave out its address, which would be a seventh of a bulk load's wait for the log.
pub(crate) const WHOLE_LINES: usize = 8;
/// In a crowded log it keeps its place in the line for so many lots, which hold the most keys that one transaction may name.
pub(crate) const LOTS_PER_TURN: usize = 20;
/// Lines of the access log, on each thread, about clients without a login: some 200 MB a day at the most.
pub(crate) const ANONYMOUS_RECORDS: Rate = Rate { per_s: 10, burst: 1_000 };
/// The same for users' logins and refusals. The burst lets every pool reconnect after a restart.
pub(crate) const USER_RECORDS: Rate = Rate { per_s: 200, burst: 65_536 };
/// The keys in those lines. A byte takes up to five in the log, so they at most double what the lines themselves weigh.
pub(crate) const REFUSED_KEY_BYTES: Rate = Rate { per_s: 8 << 10, burst: 2 << 20 };

/// Of each user's slow requests, a router keeps so many, each with so many tags. One reply has at most the third.
pub(crate) const SLOW_KEPT: usize = 256;
pub(crate) const SLOW_TAGS: usize = 8;
pub(crate) const SLOW_SHOWN: usize = 1_024;
/// A thread adds this many of one user's between two publications, and then only slower ones.
pub(crate) const SLOW_RATION: u8 = 16;
/// After this many samples between two publications, a thread takes half as many. Each has at most so many tags.
pub(crate) const BUSIEST_SAMPLES: usize = 32;
pub(crate) const BUSIEST_TAGS: usize = 4;
/// So it does after each sample once they hold this much, since they are all decoded in one turn.
pub(crate) const BUSIEST_BYTES: usize = 32 << 10;
/// Rates are over one to two of these.
pub(crate) const BUSIEST_PERIOD_MS: Millis = 5_000;
pub(crate) const BUSIEST_SHOWN: usize = 1_024;
/// The rows of `SLOWLOG GET` or `BUSIEST` without a count.
pub(crate) const USUALLY_SHOWN: usize = 10;
pub(crate) const MAX_LISTED_IDS: usize = 64;
/// How far `CLIENT LIST` may be behind on what another connection does.
pub(crate) const CARD_EVERY_MS: Millis = 1_000;
/// How often one user may have one thread go through all that.
pub(crate) const LOOKS: Rate = Rate { per_s: 10, burst: 50 };

/// A connection reads ahead by so many keys if its user is in the background, and by this part of its user's rate.
pub(crate) const BACKGROUND_KEYS: usize = 256;
pub(crate) const RATED_LOTS_PER_S: u32 = 16;
