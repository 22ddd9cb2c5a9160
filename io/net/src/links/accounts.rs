//! What each key costs this process, over all of its links together.
//!
//! Time is measured, not estimated: a key pays for decrypting, decoding and handling its messages. While it is in
//! debt its links are not read, so TCP slows it down and nothing is lost.

use std::time::{Duration, Instant};

use countersign_types::rate::{Bucket, Rate};
use countersign_types::{Millis, Role};

use crate::limits::*;

pub(super) struct Account {
    share: Rate,
    time_us: Bucket,
    modest_us: Bucket,
    /// Since the start of the turn.
    pub read_bytes: usize,
    pub held_bytes: usize,
    pub guests: usize,
    /// Beyond the first on each guest's link.
    pub further_seats: usize,
    /// What has been read from shared links, and not yet collected.
    pub unclaimed_bytes: usize,
    /// The last two processes to have opened the link of a node or an approver, the later one second.
    pub users: [Option<super::rivals::User>; 2],
    /// The process that is believed to be at the member's address, and that address.
    pub resident: Option<(u64, countersign_types::Hash)>,
    /// Two hosts have used the key at once.
    pub is_contested: bool,
}

impl Account {
    pub fn new(role: Role, own: Role) -> Self {
        let share = match (role, own) {
            (Role::Node, Role::Node) => PEER_SHARE,
            (Role::Node | Role::Router | Role::Reader, Role::Node | Role::Router) => WHOLE_SHARE,
            // An operator's command has nothing else to do.
            (_, Role::Observer | Role::Reader) => WHOLE_SHARE,
            (Role::Approver, Role::Approver) => HALF_SHARE,
            _ => QUARTER_SHARE,
        };
        Self {
            share,
            time_us: Bucket::default(),
            modest_us: Bucket::default(),
            read_bytes: 0,
            held_bytes: 0,
            guests: 0,
            further_seats: 0,
            unclaimed_bytes: 0,
            users: [None; 2],
            resident: None,
            is_contested: false,
        }
    }

    /// Whether the key may be kept waiting while the process has nothing else to do.
    pub fn is_rationed(&self) -> bool {
        self.share.per_s < WHOLE_SHARE.per_s
    }

    /// Whether the key and this process are both nodes.
    pub fn is_peer(&self) -> bool {
        self.share == PEER_SHARE
    }

    /// Counts a peer's work, and returns whether that has just passed a modest share of the loop's time.
    pub fn is_demanding(&mut self, now: Millis, time: Duration) -> bool {
        self.is_peer() && !self.modest_us.take(now, MODEST_SHARE, time.as_micros() as u64)
    }

    /// How long the key's messages may now take.
    pub fn credit(&self, now: Millis) -> Duration {
        let may_read = self.read_bytes.max(self.unclaimed_bytes) < KEY_READ_BYTES_PER_TURN;
        Duration::from_micros(if may_read { self.time_us.available(now, self.share) } else { 0 })
    }

    pub fn charge(&mut self, now: Millis, time: Duration) {
        let most_us = self.share.per_s * MAX_DEBT_MS / 1_000;
        self.time_us.charge(now, self.share, most_us.min(time.as_micros() as u64));
    }

    /// A few bytes can ask for megabytes, so a rationed key pays for its answers too.
    pub fn charge_for_sending(&mut self, now: Millis, bytes: usize) {
        if self.is_rationed() {
            self.charge(now, Duration::from_micros((bytes / SENT_BYTES_PER_US) as u64));
        }
    }

    /// How much may be queued for the key, where all links together may hold `total_bytes`.
    pub fn room_bytes(&self, total_bytes: usize) -> usize {
        if self.is_rationed() { OTHER_KEY_BYTES } else { total_bytes / DATA_KEY_PART }
    }
}

/// Tells the time that the loop worked from the time that it was paused, starved or waiting for a disk, for
/// which no sender is to blame.
#[derive(Default)]
pub(super) struct Stopwatch {
    thread_time: Duration,
    turn_started: Option<Duration>,
}

impl Stopwatch {
    fn lap(&mut self) -> Duration {
        let thread_time = crate::thread_time();
        thread_time.saturating_sub(std::mem::replace(&mut self.thread_time, thread_time))
    }

    /// Returns the thread's work since the last call.
    pub fn start_turn(&mut self) -> Duration {
        self.lap();
        let earlier = self.turn_started.replace(self.thread_time);
        earlier.map_or(Duration::ZERO, |earlier| self.thread_time.saturating_sub(earlier))
    }

    pub fn work_since(&mut self, started: Instant) -> Duration {
        let elapsed = started.elapsed();
        if elapsed <= TRUSTED_WALL_TIME { elapsed } else { elapsed.min(self.lap()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node that is not told takes a flood for its own slowness, and sits out.
    #[test]
    fn a_flooding_peer_gets_short_turns_and_is_called_demanding() {
        let [mut peer, mut router] = [Role::Node, Role::Router].map(|role| Account::new(role, Role::Node));
        assert!(peer.credit(0) < router.credit(0));
        let is_demanding = |account: &mut Account, second: Millis, percent: u64| {
            let each_ms = Duration::from_micros(10 * percent);
            (0..1_000).any(|ms| account.is_demanding(1_000 * second + ms, each_ms))
        };
        assert!(!is_demanding(&mut peer, 0, 10));
        assert!(is_demanding(&mut peer, 1, 50));
        assert!(!is_demanding(&mut router, 1, 50));
    }
}
