//! The bounds on a gateway's connections, memory and turns.

use std::time::Duration;

use countersign_types::Millis;
use countersign_types::rate::Rate;

/// Fewer, if the limit on open files leaves no room for so many.
pub(crate) const MAX_CONNECTIONS: usize = 1 << 16;
/// Each has a seat at the links, and a session that ranges must remember.
pub const MAX_THREADS: usize = countersign_net::SEATS;
/// Before any load, a router uses a thread for so many clients, but no more than so many threads.
pub(crate) const CLIENTS_OF_FIRST_THREADS: usize = 16;
pub(crate) const READY_THREADS: usize = 4;
/// It takes another once a thread has been this busy, with turns this long, for so many sweeps.
pub(crate) const FULL_PERCENT: usize = 85;
pub(crate) const LONG_TURN: Duration = Duration::from_millis(1);
pub(crate) const FULL_SWEEPS: u32 = 2;
/// It gives one up once the others would have been only this busy, or all turns have been this short, for so many.
pub(crate) const CALM_PERCENT: usize = 70;
pub(crate) const SHORT_TURN: Duration = Duration::from_micros(200);
pub(crate) const CALM_SWEEPS: u32 = 30;
/// With less of the cores idle than the first, a thread beyond the ready ones may take a node's. Then turns must be this long.
pub(crate) const ROOMY_IDLE_PERCENT: usize = 225;
pub(crate) const CROWDED_LONG_TURN: Duration = Duration::from_millis(4);
/// With less than this idle it takes no such thread, and gives one up while turns are this short.
pub(crate) const CROWDED_IDLE_PERCENT: usize = 100;
pub(crate) const CROWDED_SHORT_TURN: Duration = Duration::from_millis(2);
/// A connection that is to change threads is left unread for this long at most, and until the next sweep.
pub(crate) const LEAVE_WITHIN_MS: Millis = 100;
/// One that has sent anything within this time counts as busy.
pub(crate) const BUSY_CLIENT_MS: Millis = 200;
/// In a full router, this many newcomers may be on their way to displace clients that have not logged in.
pub(crate) const MAX_DISPLACING: usize = 4;
/// The poller, two handles to it, and the waker. The shared links have nearly as many.
pub(crate) const DESCRIPTORS_PER_THREAD: usize = 4;
pub(crate) const ACCEPTS_PER_TURN: usize = 64;
/// A stop waits for clients that go on sending a pipeline, or taking its replies. The longest that a router takes in needs about
/// a minute, so this only keeps one that trickles from holding a stop up for good.
pub(crate) const STOP_WITHIN_MS: Millis = 300_000;
/// Every command is answered within 4 s.
pub(crate) const HURRIED_STOP_WITHIN_MS: Millis = 5_000;
/// After its last client, a stop waits this long at most for locks to be freed. That outlasts a failover.
pub(crate) const CLEAR_WITHIN_MS: Millis = 4_000;
/// The rest of a pipeline is served for this long after a stop has begun, which leaves it time to be answered. Then it is refused.
pub(crate) const SERVE_WHILE_STOPPING_MS: Millis = 1_000;
/// A short request that may be a stopping connection's last waits this long before it runs. By then a client with a timeout of
/// up to 3 s has hung up, and little of the time is left for which a reply is kept back.
pub(crate) const DEFER_WHILE_STOPPING_MS: Millis = 3_050;
/// It then has about 600 ms. If its connection's last write took this long, that is too little.
pub(crate) const SLOW_WRITE_MS: Millis = 200;
/// After a restart, every client's pool dials at once.
pub(crate) const BACKLOG: i32 = 4096;
/// Finds clients whose machines went away without closing.
pub(crate) const KEEPALIVE: Duration = Duration::from_secs(120);
/// A client may go this long without a login. It leaves a person time to type `AUTH`.
pub(crate) const LOGIN_WITHIN_MS: Millis = 60_000;
/// Closing a socket that has unread input resets it, which can destroy the last replies, a protocol error
/// among them. So input is read and dropped until the client closes too, or for at least this long.
pub(crate) const LINGER_MS: Millis = 1_000;
/// Small replies leave in one write. A large value takes three, with what comes before and after it.
pub(crate) const WRITES_PER_VISIT: usize = 3;

/// While memory is short, a connection that holds at least this much is closed once its client hangs.
pub(crate) const EVICTED_BYTES: usize = 8 << 10;
/// A shard tells the others what it holds whenever that has changed by this much.
pub(crate) const POSTED_BYTES: usize = 256 << 10;
/// Most pipelines are read within this time, and need not be copied. A visit then reads this often.
pub(crate) const READ_AHEAD_AFTER_MS: Millis = 200;
pub(crate) const READS_AHEAD_PER_VISIT: usize = 32;
pub(crate) const READ_BYTES: usize = 256 << 10;
/// Enough for a command or a small transaction, and too little to add up to a flood.
pub(crate) const FAST_PATH_BYTES: usize = 1 << 10;
/// A turn stays short even in a flood, or answers and pongs from nodes would wait behind it.
pub(crate) const VISITS_PER_TURN: usize = 512;
pub(crate) const ADMITTED_BYTES_PER_TURN: usize = 512 << 10;
/// A thread turns to its nodes after writing to so many clients, which takes about as long as a read's round trip.
pub(crate) const WRITES_IN_A_ROW: usize = 16;
/// It does so only for this much of a turn. Under a flood, results and the commands behind them could keep one going.
pub(crate) const DIVIDED_TURN_MS: Millis = 5;
/// Enough to keep up with ten times the load. Past that the excess stays in its sockets, and serving goes on.
pub(crate) const REFUSED_BYTES_PER_TURN: usize = 6 << 20;
/// Each connection in the line gets its part of that, and at least enough for a short pipeline.
pub(crate) const LEAST_REFUSED_BYTES: usize = 8 << 10;
/// Some commands cost a thousand times more than others of their length, so each kind of reading also stops by the clock.
pub(crate) const READING_TIME_PER_TURN: Duration = Duration::from_millis(50);
/// The same while [bystanders](crate::bystanders) are being served. Turns follow at once while input waits.
pub(crate) const BRISK_READING_TIME: Duration = Duration::from_micros(300);
/// What commands with many keys get of each turn to give the access log their lines.
pub(crate) const LOGGING_TIME_PER_TURN: Duration = Duration::from_millis(5);
pub(crate) const SWEEP_EVERY_MS: Millis = 100;
/// A client that stops for this long within a request may be waiting for replies. It outlasts a lost packet.
pub(crate) const STALLED_INPUT_MS: Millis = 500;

/// It leaves a command the time to outlast a failover and still be answered within 4 s.
pub(crate) const MAX_QUEUE_WAIT_MS: Millis = 1_000;
/// Any less would refuse for the length of a turn or a tick, which says nothing about load.
pub(crate) const MIN_QUEUE_WAIT_MS: Millis = 40;
/// Input counts for half as much after each such time.
pub(crate) const HALF_LIFE_MS: Millis = 200;
/// The same for each connection. It is long, or one that floods would seem light after its wait in the queue.
pub(crate) const SHARE_HALF_LIFE_MS: Millis = 2 * MAX_QUEUE_WAIT_MS;
/// A connection that has pressed on a busy node is no bystander for this long, which outlasts its wait in the queue.
pub(crate) const PRESSED_LATELY_MS: Millis = 2 * MAX_QUEUE_WAIT_MS;
/// A full node has room for a moment after each of its answers, so it counts as full for this long.
pub(crate) const FULL_LATELY_MS: Millis = 500;

/// What all clients without a login may hold together. Past it, the one that has waited longest is closed.
pub(crate) const MAX_ANONYMOUS_BYTES: usize = 64 << 20;
/// More than the parser, the output and TLS can hold for one of them.
pub(crate) const MOST_BYTES_OF_ONE_ANONYMOUS: usize = 256 << 10;
/// What a connection takes once it has sent anything, mostly for the state of TLS.
pub(crate) const HANDSHAKE_BYTES: usize = 4 << 10;
/// With a TLS client waiting this long for its handshake to begin, the newest are served first.
pub(crate) const HELLO_BACKLOG_MS: Millis = 100;
/// What they get of each turn to begin handshakes, and again for all else. Turns follow at once while there is nothing else to do.
pub(crate) const ANONYMOUS_TIME_PER_TURN: Duration = Duration::from_millis(1);
/// An issuer's clock may be this far ahead of the router's.
pub(crate) const CERTIFICATE_SKEW_MS: Millis = 60_000;
/// How often the log sums up what was too frequent to log.
pub(crate) const FLOOD_LINES: Rate = Rate { per_s: 1, burst: 1 };

/// Clients are being kept waiting if over one request in a hundred has taken longer than this, in so many of the last seconds.
pub const DELAYED_MS: u16 = 250;
pub const DELAYED_SECONDS: usize = 6;
pub const JUDGED_SECONDS: usize = 10;
