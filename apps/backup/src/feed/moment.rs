//! From a time that an operator gives to the beat that stands for it.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use countersign_tools::output::exact_date;
use countersign_types::Millis;
use futures_util::TryStreamExt;

use super::archive::{Archive, Stored};
use super::dates::{Dated, Located};
use super::limits::*;
use super::manifest::Manifest;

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
        Dated::of(manifest).has_passed(self)
    }
}

pub fn describe(manifest: &Manifest) -> String {
    Dated::of(manifest).to_string()
}

/// For a command that ends with the manifest. If its beat was held up, that is dated long after its last write.
pub fn describe_end(manifest: &Manifest) -> String {
    let (end, closed) = (describe(manifest), exact_date(manifest.closed_ms));
    format!("{end}, with every write that was acknowledged before {closed} by the feeder's clock")
}

impl Archive {
    /// Of those of these manifests that are sound, up to the first that `is_enough`.
    pub(super) async fn dates(
        &self,
        numbers: RangeInclusive<u64>,
        mut is_enough: impl FnMut(&Dated) -> bool,
    ) -> Result<Vec<Dated>> {
        let (mut manifests, mut dates) = (pin!(self.scan(numbers)), Vec::new());
        while let Some(manifest) = manifests.try_next().await? {
            let Ok(manifest) = manifest else { continue };
            dates.push(Dated::of(&manifest));
            if dates.last().is_some_and(&mut is_enough) {
                break;
            }
        }
        Ok(dates)
    }

    /// The last manifest from `first` on that holds nothing from after the moment, and one that shows that it is the last.
    pub async fn at(&self, moment: Moment, first: u64) -> Result<[Arc<Stored>; 2]> {
        let (vault, (_, newest)) = (&self.vault, self.ends().await?);
        if [Moment::End, Moment::Beat(newest.beat)].contains(&moment) {
            return Ok([newest.clone(), newest]);
        }
        let is_enough = |it: &Dated| matches!(moment, Moment::Beat(_)) && it.has_passed(moment);
        let dates = self.dates(first..=newest.number, is_enough).await?;
        let is_covered = |it: &Dated| it.number < newest.number || moment == Moment::Time(it.date_ms);
        let Some(last) = Located::new(moment, &dates).last()?.filter(is_covered) else {
            let [from, to] = [&self.require(first).await?, &newest].map(|it| describe(it));
            bail!(
                "{vault} does not cover that time: from the backup at {from} it goes to {to}, which is its `end`"
            );
        };
        let last = self.require(last.number).await?;
        let after = async |it: &Arc<Stored>| match it.number < newest.number {
            true => self
                .require(it.number + 1)
                .await
                .and_then(|next| self.check_link(it.hash, &next).map(|()| Some(next))),
            false => Ok(None),
        };
        // While the feed is held up, all writes fall in one long beat, and nothing says which came before the moment. That
        // beat may follow an empty one, whose closing took all that time.
        let mut proof = after(&last).await?.unwrap_or_else(|| last.clone());
        loop {
            let adds_nothing = proof.is_idle() || proof.number == last.number;
            let whole_ms = if adds_nothing { proof.closed_ms } else { proof.opened_ms };
            if !matches!(moment, Moment::Time(unix_ms) if unix_ms > whole_ms.saturating_add(MAX_EARLY_MS)) {
                return Ok([last, proof]);
            }
            let later = if adds_nothing { after(&proof).await? } else { None };
            proof = later.with_context(|| {
                let ([last, next], whole) = ([&last, &proof].map(|it| describe(it)), exact_date(whole_ms));
                format!("{vault} does not cover that time, since the feed was held up; the nearest that it has are {last} and {next}, and the first of those has only the writes from before {whole}")
            })?;
        }
    }

    /// Waits for a manifest that, with those before it, holds every write that has been acknowledged by now. Its dates must also
    /// have passed `after_ms`, but they prove nothing: a fast clock dates an old beat late.
    ///
    /// A manifest that is missing now is stored later. So a beat that was closed after that is closed after now.
    pub async fn await_present(&self, after_ms: Millis) -> Result<Arc<Stored>> {
        let (_, mut end) = self.ends().await?;
        let (stored, mut since) = (end.beat, Instant::now());
        while end.closed_after <= stored || end.closed_ms <= after_ms {
            // Idle beats get ever fewer manifests.
            let idle_ms = end.beat.saturating_sub(end.after.beat).saturating_mul(BEAT_MS).min(MAX_IDLE_MS);
            let patience = match end.closed_ms > after_ms {
                true => CONFIRMED_WITHIN + Duration::from_millis(idle_ms),
                false => MANIFEST_WITHIN,
            };
            ensure!(
                since.elapsed() < patience,
                "the archive still ends at {}, and no beat shows that it has every write; that takes a running feeder of \
                 this release, with the right date. If the first cluster is gone, leave out --after",
                describe(&end)
            );
            match self.next(&end).await? {
                // Dates that are far behind would keep it waiting for ever.
                Some(next) if end.closed_after > stored => end = next,
                Some(next) => (end, since) = (next, Instant::now()),
                None => tokio::time::sleep(LOOK_AT_END_EVERY).await,
            }
        }
        Ok(end)
    }
}
