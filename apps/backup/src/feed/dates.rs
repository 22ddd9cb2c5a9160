//! Finds a moment among the dates of an archive's beats.
//!
//! Those are whatever the first feeder's clock said, so they can leap and go back. No search by halves works on them, and
//! once they have gone back nothing shows whether they were wrong before that or after.

use anyhow::{Result, bail};
use countersign_tools::output::exact_date;
use countersign_types::Millis;

use super::limits::*;
use super::manifest::Manifest;
use super::moment::Moment;

#[derive(Clone, Copy, Debug)]
pub struct Dated {
    pub number: u64,
    pub beat: u64,
    pub date_ms: Millis,
}

/// Where a moment lies among some beats.
pub struct Located<'a> {
    moment: Moment,
    beats: &'a [Dated],
    /// How many come before the first that has passed it.
    before: usize,
    /// The place of the beat after which the date went back, if that leaves room for another answer.
    doubt: Option<usize>,
}

impl Dated {
    pub fn of(manifest: &Manifest) -> Self {
        Self { number: manifest.number, beat: manifest.beat, date_ms: manifest.latest_ms() }
    }

    /// Whether it may hold a write that was sent after the moment.
    pub fn has_passed(&self, moment: Moment) -> bool {
        match moment {
            Moment::Time(unix_ms) => self.date_ms > unix_ms,
            Moment::Beat(beat) => self.beat > beat,
            Moment::End => false,
        }
    }

    /// Whether it follows the moment closely, so that a search from the oldest beat on can end. A date far beyond may be wrong.
    pub fn has_just_passed(&self, moment: Moment) -> bool {
        let is_far =
            matches!(moment, Moment::Time(unix_ms) if self.date_ms.saturating_sub(unix_ms) > 2 * MAX_IDLE_MS);
        self.has_passed(moment) && !is_far
    }

    /// Whether the date went further than the beats between explain. It was set forward, or the feed stood still.
    fn leaps_to(&self, next: &Self) -> bool {
        let paced_ms = next.beat.saturating_sub(self.beat).saturating_mul(BEAT_MS).min(MAX_IDLE_MS);
        next.date_ms.saturating_sub(self.date_ms) > 2 * paced_ms
    }
}

impl std::fmt::Display for Dated {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} (beat:{})", exact_date(self.date_ms), self.beat)
    }
}

impl<'a> Located<'a> {
    /// The beats are in the archive's order.
    pub fn new(moment: Moment, beats: &'a [Dated]) -> Self {
        let before = beats.iter().take_while(|it| !it.has_passed(moment)).count();
        // A step back before the moment may have made the dates too early. A later leap need not have mended that, since a
        // stall looks the same. One after the moment may pass it again, or show that a leap before it was wrong.
        let has_leapt = beats.windows(2).take(before).any(|pair| pair[0].leaps_to(&pair[1]));
        let doubt = beats.windows(2).enumerate().position(|(place, pair)| {
            pair[1].date_ms < pair[0].date_ms && (place < before || has_leapt || !pair[1].has_passed(moment))
        });
        Self { moment, beats, before, doubt: doubt.filter(|_| matches!(moment, Moment::Time(_))) }
    }

    /// The last beat that holds nothing from after the moment, whichever dates were right.
    pub fn surely_before(&self) -> Option<Dated> {
        self.beats[..self.doubt.map_or(self.before, |place| self.before.min(place + 1))].last().copied()
    }

    /// The last beat before the moment, if any is. It fails if the dates do not tell which that is.
    pub fn last(&self) -> Result<Option<Dated>> {
        let Some(place) = self.doubt else { return Ok(self.surely_before()) };
        let runs = self.beats.split(|it| it.has_passed(self.moment));
        let ends = Vec::from_iter(runs.filter_map(<[_]>::last).take(BEATS_NAMED).map(Dated::to_string));
        bail!(
            "the feeder's date went back after {}, so it does not show which beats came before that time; give \
             beat:NUMBER instead. By their dates, the last is {}",
            self.beats[place],
            ends.join(", or ")
        )
    }
}
