//! Holds each write until the [access log](crate::access) has its lines.

use std::collections::VecDeque;

use countersign_types::{Millis, Span};

use super::{Admission, Session};
use crate::access::{AccessLog, Awaited, Line, Lines, Position};
use crate::frame::Frame;
use crate::lanes::is_before;
use crate::limits::STALLED_MS;
use crate::outcomes::Outcomes;
use crate::service::Service;

#[derive(Debug, Default)]
pub(super) struct Logging {
    /// The numbers of the entries that are held, in order, and what they wait for.
    held: VecDeque<(u32, Awaited)>,
    /// The last request's, while it waits for [`Session::log_more`]. No other starts meanwhile.
    lines: Option<Box<Lines>>,
    /// The number of the session's last purge among the router's.
    last_purge: u64,
    /// Whether the log has taken any of their lines since the last tick, and the last tick at which it had taken anyone's
    /// or owed none.
    has_moved: bool,
    moved_ms: Millis,
    /// The log's, at the last tick that found entries held.
    progress: Option<Position>,
    /// Whether entries are held, and the session or the log has much to write.
    pub(super) is_behind: bool,
    /// When that was last so.
    behind_ms: Option<Millis>,
    pub(super) outcomes: Outcomes,
}

impl Logging {
    pub(super) fn hold(&mut self, number: u32, awaited: Option<Awaited>) {
        self.held.extend(awaited.map(|awaited| (number, awaited)));
    }

    fn is_over(&self, awaited: Awaited, service: &Service) -> bool {
        (awaited == Awaited::Purger || service.access.has_written(awaited))
            && service.purgers.as_ref().is_none_or(|purgers| purgers.has_saved(self.last_purge))
    }

    pub(super) fn holds_first(&self, number: u32) -> bool {
        self.held.front().is_some_and(|&(first, _)| first == number)
    }

    /// Whether the last request has lines that the log has not been given yet.
    #[inline]
    pub(super) fn has_lots(&self) -> bool {
        self.lines.is_some()
    }

    pub(super) fn tick(&mut self, now_ms: Millis) {
        if self.held.is_empty() {
            self.moved_ms = now_ms;
        }
    }

    pub(super) fn note_progress(&mut self, log: &AccessLog, now_ms: Millis) {
        // A purge may be waiting only for the router's disk.
        let awaits_lines = |&(_, first): &(u32, Awaited)| first != Awaited::Purger && !log.has_written(first);
        let progress = self.held.front().is_some_and(awaits_lines).then(|| log.progress());
        let before = std::mem::replace(&mut self.progress, progress);
        if std::mem::take(&mut self.has_moved)
            || before.zip(progress).is_some_and(|(before, now)| before != now)
        {
            self.moved_ms = now_ms;
        }
    }

    pub(super) fn forget_stall(&mut self, now_ms: Millis) {
        self.moved_ms = now_ms;
    }

    /// The request that they belong to stays held, and never leaves.
    pub(super) fn give_up_lots(&mut self) {
        self.lines = None;
    }

    pub(super) fn is_stalled(&self, now_ms: Millis) -> bool {
        now_ms >= self.moved_ms + STALLED_MS
    }

    #[inline]
    pub(super) fn has_held_up_input(&self, since_ms: Millis) -> bool {
        self.behind_ms >= Some(since_ms)
    }

    pub(super) fn bytes(&self) -> usize {
        self.lines.as_deref().map_or(0, Lines::bytes) + self.outcomes.bytes()
    }

    pub(super) fn shrink(&mut self) {
        self.held = VecDeque::new();
        self.outcomes.shrink();
    }
}

impl Session {
    /// Logs what the request that is being started may change. It must not be sent unless this succeeds, nor before
    /// the lines are written.
    pub(super) fn log_changes(
        &mut self,
        service: &mut Service,
        changes: impl FnOnce(&mut Self, &Service) -> Vec<Line>,
    ) -> Result<(), Frame> {
        if self.starting.admission == Admission::Refuse {
            return Ok(());
        }
        // Refused commands must not fill the memory in which unwritten lines wait.
        service.access.flush().map_err(|_| Frame::unlogged())?;
        // Outcomes go first, or a connection that never pauses could leave them no room.
        self.logging.outcomes.give_lines();
        let changes = changes(self, service);
        let Some(&Line { event: first, .. }) = changes.first() else { return Ok(()) };
        let mut lines = Lines::new(&service.access, self.record(first, None), changes);
        lines.give_lot(service);
        if lines.is_empty() {
            self.starting.unlogged = lines.flush(&service.access)?;
        } else {
            (self.starting.unlogged, self.logging.lines) = (Some(Awaited::Lots), Some(Box::new(lines)));
        }
        Ok(())
    }

    /// Holds the purge that is being started until the router has saved who asked for it.
    pub(super) fn note_purger(&mut self, service: &Service, span: &Span) -> Result<(), Frame> {
        if let Some(purgers) =
            service.purgers.as_ref().filter(|_| self.starting.admission != Admission::Refuse)
        {
            self.logging.last_purge = purgers.note(&self.login.user()?.name, span);
            self.starting.unlogged.get_or_insert(Awaited::Purger);
        }
        Ok(())
    }

    /// Gives the access log the next lot of lines, if it holds writes for that. Returns whether anything has moved.
    pub fn log_more(&mut self, service: &mut Service) -> bool {
        let Some(lines) = &mut self.logging.lines else { return false };
        self.logging.outcomes.give_lines();
        let has_given = lines.give_lot(service);
        self.logging.has_moved |= has_given;
        // If lines were lost the request stays held, and is refused when its time is up.
        let Some(Ok(awaited)) = lines.is_empty().then(|| lines.flush(&service.access)) else {
            return has_given;
        };
        let awaited = awaited.or(Some(Awaited::Purger).filter(|&it| !self.logging.is_over(it, service)));
        let own =
            self.logging.held.split_off(self.logging.held.partition_point(|&(_, it)| it != Awaited::Lots));
        for (number, _) in own {
            match awaited {
                Some(awaited) => self.logging.held.push_back((number, awaited)),
                None => self.lanes.release(number),
            }
        }
        self.advance(service);
        true
    }

    /// If it holds writes for the access log: whether [`Session::advance`] would let the first go.
    pub fn awaited_lines_are_written(&self, service: &Service) -> Option<bool> {
        self.logging.held.front().map(|&(_, end)| self.logging.is_over(end, service))
    }

    /// Lets go of the writes whose lines have been written, and of those that have their replies and will never leave.
    pub(super) fn release_logged(&mut self, service: &Service) {
        self.logging.outcomes.give_lines();
        let oldest = self.lanes.number(self.lanes.answered);
        while let Some(&(number, end)) = self.logging.held.front()
            && (is_before(number, oldest) || self.logging.is_over(end, service))
        {
            self.logging.held.pop_front();
            self.logging.has_moved |= !is_before(number, oldest);
            self.lanes.release(number);
        }
        self.logging.lines.take_if(|_| self.logging.held.back().is_none_or(|it| it.1 != Awaited::Lots));
        self.logging.is_behind =
            self.logging.lines.is_some() || (!self.logging.held.is_empty() && service.access.is_behind());
        if self.logging.is_behind {
            self.logging.behind_ms = Some(service.now_ms);
        }
    }
}
