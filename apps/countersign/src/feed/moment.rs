//! From a time that an operator gives to the beat that stands for it.

use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use countersign_types::Millis;

use super::archive::{Archive, Stored};
use super::limits::*;
use super::manifest::Manifest;
use crate::output::exact_date;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moment {
    Time(Millis),
    Beat(u64),
    /// Wherever the archive ends.
    End,
}

impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let time = || chrono::DateTime::parse_from_rfc3339(text).ok()?.timestamp_millis().try_into().ok();
        let moment = match text.strip_prefix("beat:") {
            Some(beat) => beat.parse().ok().map(Self::Beat),
            None if text == "end" => Some(Self::End),
            None => time().map(Self::Time),
        };
        moment.ok_or("give a time with its zone, such as 2027-01-08T14:02:00Z or 2027-01-08T15:02:00+01:00, or beat:NUMBER, or end")
    }
}

impl Moment {
    /// Whether the manifest may hold a write that was sent after it.
    pub fn is_passed_by(self, manifest: &Manifest) -> bool {
        match self {
            Self::Time(unix_ms) => manifest.fixed_ms > unix_ms,
            Self::Beat(beat) => manifest.beat > beat,
            Self::End => false,
        }
    }
}

/// Either form chooses that manifest again.
pub fn describe(manifest: &Manifest) -> String {
    format!("{} (beat:{})", exact_date(manifest.fixed_ms), manifest.beat)
}

impl Archive {
    /// The last manifest that holds nothing from after the moment, and the one that shows that it is the last.
    pub async fn at(&self, moment: Moment) -> Result<[Arc<Stored>; 2]> {
        let (vault, [oldest, newest]) = (&self.vault, self.ends().await?);
        if [Moment::End, Moment::Beat(newest.beat), Moment::Time(newest.fixed_ms)].contains(&moment) {
            return Ok([newest.clone(), newest]);
        }
        ensure!(
            moment.is_passed_by(&newest) && !moment.is_passed_by(&oldest),
            "{vault} does not cover that time: it goes from {} to {}, which is its `end`",
            describe(&oldest),
            describe(&newest)
        );
        let number = self.seek(oldest.number + 1..=newest.number, |it| moment.is_passed_by(it)).await?;
        let (last, next) = (self.require(number - 1).await?, self.require(number).await?);
        self.check_link(last.hash, &next)?;
        // While no feeder runs, all writes fall in one long beat, and nothing says which came before the moment.
        ensure!(
            next.is_idle()
                || !matches!(moment, Moment::Time(unix_ms) if unix_ms > next.opened_ms + MAX_EARLY_MS),
            "{vault} does not cover that time, since the feed was held up; the nearest that it has are {} and {}",
            describe(&last),
            describe(&next)
        );
        Ok([last, next])
    }
}
