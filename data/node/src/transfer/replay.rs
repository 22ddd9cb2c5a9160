//! How a copy is getting on with the entries that follow its image.

use countersign_raft::Index;
use countersign_types::Millis;

use super::pace::LAP_MS;
use crate::limits::REPEAT_REPLAYED;

pub struct Replay {
    /// The image's index, when the copy asked for it, and when it had it.
    from: Index,
    asked_at: Millis,
    began_at: Millis,
    /// What it last told the voters, and when.
    told: (Index, Millis),
    /// How often it has repeated that.
    repeats: u32,
}

impl Replay {
    pub fn new(from: Index, asked_at: Millis, began_at: Millis) -> Self {
        Self { from, asked_at, began_at, told: (0, 0), repeats: 0 }
    }

    /// Whether to tell the voters now that it has come this far.
    ///
    /// Time in which it hears no leader says nothing of its speed, and so does not count.
    pub fn is_news(&mut self, replayed: Index, is_led: bool, now: Millis) -> bool {
        let is_news = self.told.0 != replayed || now - self.told.1 >= REPEAT_REPLAYED.wait_ms(self.repeats);
        if is_news {
            self.repeats = if self.told.0 == replayed { self.repeats.saturating_add(1) } else { 0 };
            let unled_ms = if is_led { 0 } else { now - self.told.1.max(self.began_at) };
            (self.asked_at, self.began_at) = (self.asked_at + unled_ms, self.began_at + unled_ms);
            self.told = (replayed, now);
        }
        is_news
    }

    pub fn is_long(&self, now: Millis) -> bool {
        now - self.began_at >= LAP_MS
    }

    /// Writers can leave a very slow copy far more to replay than the range holds. It gives up if the rest would take
    /// longer than its image and its replay have so far. The rest counts twice, since writers go on at half its pace.
    /// The leader rations them during the second image.
    pub fn is_slower_than_an_image(&self, commit: Index, now: Millis) -> bool {
        let (done, left) = (self.told.0.saturating_sub(self.from), commit.saturating_sub(self.told.0));
        let (replay_ms, all_ms) = (now - self.began_at, now - self.asked_at);
        replay_ms >= 3 * LAP_MS
            && done > 0
            && 2 * u128::from(left) * u128::from(replay_ms) > u128::from(done) * u128::from(all_ms)
    }
}

#[test]
fn a_copy_that_was_cut_off_from_its_leader_is_not_taken_for_slow() {
    let is_slow = |is_led| {
        let mut replay = Replay::new(100, 0, 500);
        (500..=60_000).step_by(20).for_each(|now| _ = replay.is_news(110, is_led, now));
        replay.is_slower_than_an_image(1_000, 60_000)
    };
    assert_eq!([true, false].map(is_slow), [true, false]);
}
