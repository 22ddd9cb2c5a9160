//! The leader watches its range's size and load, and asks for a split when either is too great.

use std::collections::VecDeque;

use countersign_kv::once;
use countersign_raft::Environment;
use countersign_rules::is_boundary;
use countersign_types::command::Route;
use countersign_types::disk::{Queue, Space};
use countersign_types::order::{Shape, Statement};
use countersign_types::report::Kind;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Millis, RulesVersion, keys};

use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::storage::walk::{self, Size};
use crate::work::background::Task;
use crate::work::scheduler::Duty;

/// A walk that measures the range.
struct Survey {
    next: Cursor,
    /// The range's count when it began. It may miss what is written later.
    written_bytes: u64,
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
pub struct Splits {
    /// In this second, with a costly one counted as several.
    pub requests: u64,
    hot_seconds: u8,
    samples: VecDeque<Bytes>,
    /// Between pieces. While a task has it, a nonce names that task.
    survey: Option<Box<Survey>>,
    survey_task: Option<u64>,
    has_surveyed: bool,
    split_at: Option<Bytes>,
    /// The survey found enough data below that key for the followers to confirm.
    is_outgrown: bool,
    /// With its size.
    full_tag: Option<(Bytes, u64)>,
}

/// A survey that has read one more piece.
pub struct Surveyed {
    task: u64,
    survey: Box<Survey>,
    next: Option<Cursor>,
}

fn spacing(env: &Env) -> u64 {
    (env.limits().range_bytes / CANDIDATES_PER_RANGE).max(1)
}

fn divides(shape: &Shape, at: &[u8]) -> bool {
    is_boundary(at) && *at > *shape.span.start && shape.span.ends_after(at)
}

impl Splits {
    pub fn wanted(&self, shape: &Shape) -> Option<&Bytes> {
        self.split_at.as_ref().filter(|at| divides(shape, at))
    }

    /// The voters have given the split up, so its cause must be found anew.
    pub fn forget_wish(&mut self, out: &mut Actions) {
        (self.split_at, self.has_surveyed) = (None, false);
        out.need(Duty::CountLoad);
    }

    /// What to ask the command log for.
    pub fn wish(&self, shape: &Shape, env: &Env) -> Option<Statement> {
        let (range, version, at) = (shape.range, shape.version, self.wanted(shape)?.clone());
        Some(if self.is_outgrown && env.chain.map().charter().rules >= RulesVersion::V2 {
            Statement::Outgrown { range, version, at }
        } else {
            Statement::WantSplit { range, version, at }
        })
    }

    pub fn count_request(&mut self, route: Route<'_>, work: u64, out: &mut Actions) {
        out.need(Duty::CountLoad);
        let before = self.requests;
        self.requests += (work / ORDINARY_WORK).max(1);
        if self.hot_seconds > 0
            && self.requests / SAMPLE_EVERY > before / SAMPLE_EVERY
            && let Route::At(key) | Route::Below(Some(key)) = route
        {
            self.samples.truncate(MAX_SAMPLES - 1);
            self.samples.push_front(Bytes::copy_from_slice(keys::group(key)));
        }
    }

    /// Ends a period of counting, and returns its requests a second.
    pub fn count_load(&mut self, copy: &State, elapsed_ms: Millis, env: &Env, out: &mut Actions) -> u32 {
        let rate = std::mem::take(&mut self.requests) * 1000 / elapsed_ms;
        self.hot_seconds = if rate > env.limits().range_ops_per_s { self.hot_seconds + 1 } else { 0 };
        if self.hot_seconds >= HOT_SECONDS {
            self.hot_seconds = 0;
            if self.wanted(copy.shape()).is_none() {
                (self.split_at, self.is_outgrown) = (self.median_sample(copy.shape()), false);
                out.need(Duty::Tell);
            }
        }
        if self.hot_seconds == 0 {
            self.samples = VecDeque::new();
        } else {
            out.need(Duty::CountLoad);
        }
        if self.needs_survey(copy, env) {
            out.need(Duty::Survey);
        }
        rate as u32
    }

    /// Surveys are spaced by bytes written, so their cost is proportional to the writing.
    fn needs_survey(&self, copy: &State, env: &Env) -> bool {
        let (limit, written_bytes) = (env.limits().range_bytes, copy.summary.written_bytes);
        // The gauge for merges may have measured the range since, and so cleared that count.
        let may_shrink = self
            .full_tag
            .as_ref()
            .is_some_and(|(_, bytes)| written_bytes > 0 || copy.estimated_bytes() < *bytes);
        let may_have_grown =
            (!self.has_surveyed || written_bytes > limit / 4) && copy.estimated_bytes() > limit;
        (may_shrink || may_have_grown) && self.survey_task.is_none()
    }

    /// Starts to measure one more piece.
    pub fn survey(&mut self, copy: &State, env: &Env) -> Option<Task<Surveyed>> {
        let mut survey = self.survey.take().or_else(|| {
            self.needs_survey(copy, env)
                .then(|| Survey { written_bytes: copy.summary.written_bytes, ..Survey::new() }.into())
        })?;
        let (task, bounds, spacing) =
            (*self.survey_task.insert(env.random()), copy.shape().span.clone(), spacing(env));
        let size = Size::Stored(MAX_SURVEY_BYTES.min(4 * env.options.piece_bytes));
        Some(Task::new(Queue::Walk, move |rows| {
            let walked = walk::piece(rows, &bounds, &survey.next.clone(), size, |space, key, value| {
                survey.add(space, key, value, spacing);
                true
            })?;
            Ok(Surveyed { task, survey, next: walked.next })
        }))
    }

    /// If that was the last piece, returns the range's size and what has been written since the first.
    pub fn finish_piece(
        &mut self,
        copy: &State,
        surveyed: Surveyed,
        env: &Env,
        out: &mut Actions,
    ) -> Option<(u64, u64)> {
        let Surveyed { task, mut survey, next } = surveyed;
        self.survey_task.take_if(|running| *running == task)?;
        if let Some(next) = next {
            survey.next = next;
            self.survey = Some(survey);
            out.need(Duty::Survey);
            return None;
        }
        let (bytes, limit) = (survey.data.bytes + survey.ids.bytes, env.limits().range_bytes);
        self.has_surveyed = true;
        // A key that still serves is kept, since the log may be about to order a split there.
        self.split_at.take_if(|at| self.is_outgrown && survey.bytes_below(at) <= limit / CONFIRMED_ONE_IN);
        if self.wanted(copy.shape()).is_none()
            && let Some((lower_bytes, at)) = survey.middle(spacing(env), limit).filter(|_| bytes > limit)
        {
            (self.split_at, self.is_outgrown) = (Some(at), lower_bytes > limit / OUTGROWN_ONE_IN);
        }
        // No client can delete ids, so they raise an alert but never close a tag.
        let (data_bytes, tag) = &survey.data.largest;
        self.full_tag =
            (*data_bytes > limit.saturating_mul(TAG_LIMIT_RANGES)).then(|| (tag.clone().into(), *data_bytes));
        let unseen_bytes = copy.summary.written_bytes.saturating_sub(survey.written_bytes);
        if self.full_tag.is_some() && unseen_bytes > 0 {
            out.need(Duty::CountLoad);
        }
        let (tag_bytes, tag) = survey.data.largest.max(survey.ids.largest);
        if tag_bytes > limit {
            let detail =
                format!("the tag {} holds {tag_bytes} bytes", tag[..tag.len().min(64)].escape_ascii());
            out.report(copy.report(Kind::TagTooLarge, env.me, detail));
        }
        out.need(Duty::Tell);
        Some((bytes, unseen_bytes))
    }

    pub fn is_full(&self, route: Route<'_>, env: &Env) -> bool {
        let (Some((tag, bytes)), Route::At(key)) = (&self.full_tag, route) else { return false };
        keys::group(key) == tag && *bytes > env.limits().range_bytes.saturating_mul(TAG_LIMIT_RANGES)
    }

    /// The sampled group that divides the load most evenly. A tag that has most of the load cannot be divided, so its range
    /// sheds the others, on one side at a time. They then no longer queue behind it in one log.
    fn median_sample(&self, shape: &Shape) -> Option<Bytes> {
        let mut samples = Vec::from_iter(&self.samples);
        samples.sort_unstable();
        let count = samples.len();
        let boundaries = (1..count).filter(|&at| samples[at - 1] != samples[at]);
        // A listing's bound may lie outside the range, or be no key at all.
        let boundaries = boundaries.filter(|&at| divides(shape, samples[at]));
        boundaries.min_by_key(|at| at.abs_diff(count / 2)).map(|at| samples[at].clone())
    }
}

impl Survey {
    fn new() -> Self {
        Self { next: Cursor::START, written_bytes: 0, data: Census::default(), ids: Census::default() }
    }

    fn add(&mut self, space: Space, key: &[u8], value: &[u8], spacing: u64) {
        let bytes = walk::item_bytes(key, value) as u64;
        match space {
            Space::Once => self.ids.add(&once::group(key), bytes, spacing),
            Space::Data => self.data.add(keys::group(key), bytes, spacing),
            // Old values go with their snapshots, and a split would stay.
            Space::Past | Space::Meta | Space::Kept | Space::Locks => {}
        }
    }

    /// It may fall short by the spacing of the candidates.
    fn bytes_below(&self, at: &Bytes) -> u64 {
        let below = |space: &Census| match space.group.1[..] < at[..] {
            true => space.bytes,
            false => space.candidates.iter().rfind(|(_, group)| group <= at).map_or(0, |(before, _)| *before),
        };
        below(&self.data) + below(&self.ids)
    }

    /// Where to halve the heavier space, or else the other, and its bytes before that.
    fn middle(&self, spacing: u64, limit: u64) -> Option<(u64, Bytes)> {
        let spaces = [&self.data, &self.ids].into_iter();
        let middles = spaces.filter_map(|space| Some((space.bytes, space.middle(spacing, limit)?)));
        middles.max().map(|(_, middle)| middle)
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

    fn middle(&self, spacing: u64, limit: u64) -> Option<(u64, Bytes)> {
        let half = (self.candidates.last()?.0 + spacing).max(self.bytes.min(limit)) / 2;
        self.candidates.iter().min_by_key(|(before, _)| before.abs_diff(half)).cloned()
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
        assert_eq!(survey.middle(spacing, limit).unwrap().1, "{\x005}");
    }
}
