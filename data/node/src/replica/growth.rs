//! The leader watches its range's size and load, and asks for a split when either is too great.

use countersign_kv::once;
use countersign_types::command::Route;
use countersign_types::disk::{Queue, Rows, Space};
use countersign_types::order::Shape;
use countersign_types::report::Kind;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Millis, keys};

use super::Replica;
use crate::host::Host;
use crate::walk::{self, Size};

/// A range must be over its load for this many seconds in a row.
const HOT_SECONDS: u8 = 5;
const SAMPLE_EVERY: u32 = 61;
const MAX_SAMPLES: usize = 256;
/// A tag's writes are refused at this many times the size of a range.
const TAG_LIMIT_RANGES: u64 = 4;
/// A survey notes about this many possible split points per range's worth of data.
const CANDIDATES_PER_RANGE: u64 = 64;
/// A node reads at most one piece in a tick.
const SURVEY_PIECE_MAX_BYTES: usize = 1 << 20;

/// A walk that measures the range.
struct Survey {
    next: Cursor,
    data: Census,
    /// Where small balances change often, the kept `ONCE` ids outweigh the data.
    ids: Census,
}

/// The sizes of the groups in one space.
#[derive(Default)]
struct Census {
    bytes: u64,
    /// Groups at which the range could split, with the bytes before each.
    candidates: Vec<(u64, Bytes)>,
    /// The group being read and the largest so far, each with its size.
    group: (u64, Vec<u8>),
    largest: (u64, Vec<u8>),
}

#[derive(Default)]
pub struct Growth {
    pub requests: u32,
    hot_seconds: u8,
    samples: Vec<Bytes>,
    survey: Option<Box<Survey>>,
    /// Names the job that has the survey.
    survey_job: Option<u64>,
    /// The last piece has just been read.
    has_ended_survey: bool,
    surveyed: bool,
    split_at: Option<Bytes>,
    full_tag: Option<Bytes>,
}

impl Growth {
    pub fn wanted_split(&self, shape: &Shape) -> Option<Bytes> {
        self.split_at.clone().filter(|at| *at > shape.span.start && shape.span.ends_after(at))
    }

    pub fn is_full(&self, route: Route<'_>) -> bool {
        matches!((&self.full_tag, route), (Some(tag), Route::At(key)) if keys::group(key) == tag)
    }

    /// The sampled group that divides the load most evenly, if any takes a fair part off the rest.
    fn median_sample(&mut self) -> Option<Bytes> {
        self.samples.sort_unstable();
        let count = self.samples.len();
        let boundaries =
            (count / 4..=count * 3 / 4).filter(|&at| at > 0 && self.samples[at - 1] != self.samples[at]);
        boundaries.min_by_key(|at| at.abs_diff(count / 2)).map(|at| self.samples[at].clone())
    }
}

impl Survey {
    fn new() -> Self {
        Self { next: Cursor::START, data: Census::default(), ids: Census::default() }
    }

    fn add(&mut self, space: Space, key: &[u8], value: &[u8], spacing: u64) {
        let bytes = walk::item_bytes(key, value) as u64;
        match space {
            Space::Once => self.ids.add(&once::group(key), bytes, spacing),
            _ => self.data.add(keys::group(key), bytes, spacing),
        }
    }

    /// Where to halve the heavier space, or else the other.
    fn middle(&self, spacing: u64, limit: u64) -> Option<Bytes> {
        let spaces = [&self.data, &self.ids].into_iter();
        let middles = spaces.filter_map(|space| Some((space.bytes, space.middle(spacing, limit)?)));
        middles.max().map(|(_, at)| at)
    }
}

impl Census {
    fn add(&mut self, group: &[u8], bytes: u64, spacing: u64) {
        if self.group.1 != group {
            if self.bytes >= self.candidates.last().map_or(0, |(before, _)| *before) + spacing {
                self.candidates.push((self.bytes, Bytes::copy_from_slice(group)));
            }
            self.group.0 = 0;
            group.clone_into(&mut self.group.1);
        }
        self.group.0 += bytes;
        if self.group.0 > self.largest.0 {
            self.largest.clone_from(&self.group);
        }
        self.bytes += bytes;
    }

    fn middle(&self, spacing: u64, limit: u64) -> Option<Bytes> {
        let half = (self.candidates.last()?.0 + spacing).max(self.bytes.min(limit)) / 2;
        self.candidates.iter().min_by_key(|(before, _)| before.abs_diff(half)).map(|(_, at)| at.clone())
    }
}

impl Replica {
    pub(super) fn mark_busy(&mut self, host: &mut Host) {
        if !std::mem::replace(&mut self.listed.busy, true) {
            host.lists.busy.push(self.range());
        }
    }

    pub(super) fn count_request(&mut self, host: &mut Host, key: &[u8]) {
        self.mark_busy(host);
        let Some(growth) = self.leader_mut().map(|leader| &mut leader.growth) else { return };
        growth.requests = growth.requests.wrapping_add(1);
        if growth.hot_seconds > 0
            && growth.requests.is_multiple_of(SAMPLE_EVERY)
            && growth.samples.len() < MAX_SAMPLES
        {
            growth.samples.push(Bytes::copy_from_slice(keys::group(key)));
        }
    }

    /// Ends a period of counting, and returns its requests a second.
    pub fn count_load(&mut self, host: &mut Host, elapsed: Millis) -> u32 {
        self.listed.busy = false;
        let range = self.range();
        let Some(growth) = self.leader_mut().map(|leader| &mut leader.growth) else { return 0 };
        let rate = u64::from(std::mem::take(&mut growth.requests)) * 1000 / elapsed;
        growth.hot_seconds = if rate > host.limits().range_ops_per_s { growth.hot_seconds + 1 } else { 0 };
        if growth.hot_seconds >= HOT_SECONDS {
            growth.hot_seconds = 0;
            if let Some(at) = growth.median_sample() {
                growth.split_at.get_or_insert(at);
                host.lists.telling.push(range);
            }
        }
        if growth.hot_seconds == 0 {
            growth.samples = Vec::new();
        } else {
            self.mark_busy(host);
        }
        rate as u32
    }

    /// An upper bound, since overwrites count as growth.
    pub(super) fn estimated_bytes(&self) -> u64 {
        self.summary.surveyed_bytes.saturating_add(self.summary.written_bytes)
    }

    /// Surveys are spaced by bytes written, so their cost is proportional to the writing.
    pub fn needs_survey(&self, host: &Host) -> bool {
        let limit = host.limits().range_bytes;
        self.leader().is_some_and(|leader| {
            let growth = &leader.growth;
            let shrinking = growth.full_tag.is_some() && self.summary.written_bytes > 0;
            let due = !growth.surveyed || shrinking || self.summary.written_bytes > limit / 4;
            due && self.estimated_bytes() > limit
        })
    }

    /// Measures one more piece. Returns whether there is more to do.
    pub fn survey(&mut self, host: &mut Host) -> bool {
        let (span, limit) = (self.shape().span.clone(), host.limits().range_bytes);
        let Some(growth) = self.leader_mut().map(|leader| &mut leader.growth) else { return false };
        if growth.survey_job.is_some() || std::mem::take(&mut growth.has_ended_survey) {
            return growth.survey_job.is_some();
        }
        let mut survey = growth.survey.take().unwrap_or_else(|| Box::new(Survey::new()));
        let (job, spacing) = (host.nonce(), (limit / CANDIDATES_PER_RANGE).max(1));
        let size = Size::Stored(SURVEY_PIECE_MAX_BYTES.min(4 * host.options.piece_bytes));
        growth.survey_job = Some(job);
        let measure = move |rows: &mut dyn Rows| {
            let walked = walk::piece(rows, &span, &survey.next.clone(), size, |space, key, value| {
                survey.add(space, key, value, spacing);
                true
            })?;
            Ok((survey, walked.next))
        };
        self.read_in_background(host, Queue::Walk, measure, move |replica, host, (mut survey, next)| {
            let Some(growth) = replica.leader_mut().map(|leader| &mut leader.growth) else { return };
            if growth.survey_job.take_if(|running| *running == job).is_none() {
                return;
            }
            match next {
                Some(next) => {
                    survey.next = next;
                    growth.survey = Some(survey);
                }
                None => replica.end_survey(host, *survey, spacing),
            }
        });
        true
    }

    fn end_survey(&mut self, host: &mut Host, survey: Survey, spacing: u64) {
        let limit = host.limits().range_bytes;
        let Some(growth) = self.leader_mut().map(|leader| &mut leader.growth) else { return };
        let bytes = survey.data.bytes + survey.ids.bytes;
        (growth.surveyed, growth.has_ended_survey) = (true, true);
        growth.split_at = growth.split_at.take().or(survey.middle(spacing, limit).filter(|_| bytes > limit));
        // No client can delete ids, so they raise an alert but never close a tag.
        let (data_bytes, tag) = &survey.data.largest;
        growth.full_tag = (*data_bytes > limit.saturating_mul(TAG_LIMIT_RANGES)).then(|| tag.clone().into());
        let (tag_bytes, tag) = survey.data.largest.max(survey.ids.largest);
        if tag_bytes > limit {
            let detail =
                format!("the tag {} holds {tag_bytes} bytes", tag[..tag.len().min(64)].escape_ascii());
            host.report(Kind::TagTooLarge, host.me, Some(self.range()), detail);
        }
        (self.summary.surveyed_bytes, self.summary.written_bytes) = (bytes, 0);
        host.lists.telling.push(self.range());
    }

    /// After a split the old measurements are of another span.
    pub(super) fn forget_growth(&mut self, host: &mut Host) {
        if let Some(leader) = self.leader_mut() {
            leader.growth = Growth::default();
            self.mark_busy(host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_that_is_mostly_ids_is_halved_between_accounts() {
        let (limit, spacing) = (64_000, 1_000);
        let balances: Vec<_> = (0..10).map(|account| format!("{{\0{account}}}:balance")).collect();
        let mut survey = Survey::new();
        balances.iter().for_each(|key| survey.add(Space::Data, key.as_bytes(), b"5", spacing));
        for key in &balances {
            let ids = (0..=u8::MAX).map(|id| once::key(key.as_bytes(), &[id]));
            ids.for_each(|id| survey.add(Space::Once, &id, &[0; 24], spacing));
        }
        assert_eq!(survey.middle(spacing, limit).unwrap(), "{\x005}");
    }
}
