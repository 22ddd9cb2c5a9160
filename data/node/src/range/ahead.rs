//! What a copy has worked out from the entries that it has not applied yet.
//!
//! Each copy evaluates an entry as soon as it has it, so that its verdict can travel with its acknowledgement.
//! The entry may still be replaced, so its effects wait here, where later entries and reads can see them.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use countersign_raft::{Index, Position, Term};
use countersign_types::command::{Command, Op, Reply};
use countersign_types::disk::{DiskError, Rows, Space, Visit};
use countersign_types::dispute::DisputeStep;
use countersign_types::sessions::Ticket;
use countersign_types::wire::replica::{Inspection, Written};
use countersign_types::{Bytes, Span};
use smallvec::SmallVec;

/// What applying an entry comes to.
pub enum Outcome {
    Nothing,
    Write(Written),
    Step,
    Inspect(Arc<Inspection>),
    Query(Arc<Command>),
    Dispute(Arc<DisputeStep>),
    Doubt(Term),
}

/// Each key's newest value, with the index that wrote it.
type Overlay = HashMap<Bytes, (Index, Option<Bytes>), foldhash::fast::RandomState>;

#[derive(Default)]
pub struct Ahead {
    /// The last entry that has been evaluated.
    pub through: Position,
    /// The number of the node's earliest [hold](crate::cuts) since which no entry has changed the data.
    pub still_since: Option<u64>,
    /// The last entry about a dispute, which changes rows and sessions only as it is applied.
    pub dispute_at: Index,
    outcomes: VecDeque<(Term, Outcome)>,
    overlays: SmallVec<[(Space, Overlay); 1]>,
    /// The spans of clients' keys that entries delete, oldest first.
    purges: Vec<(Index, Span)>,
    /// The highest number and floor of each session among the writes.
    sessions: SmallVec<[Ticket; 2]>,
}

impl Ahead {
    pub fn after(applied: Position) -> Self {
        Self { through: applied, ..Self::default() }
    }

    fn overlay(&mut self, space: Space) -> &mut Overlay {
        let at = self.overlays.iter().position(|(of, _)| *of == space).unwrap_or_else(|| {
            self.overlays.push((space, Overlay::default()));
            self.overlays.len() - 1
        });
        &mut self.overlays[at].1
    }

    fn get(&self, space: Space, key: &[u8]) -> Option<&Option<Bytes>> {
        let overlay = self.overlays.iter().find(|(of, overlay)| *of == space && !overlay.is_empty());
        let is_purged = || space == Space::Data && self.purges.iter().any(|(_, span)| span.contains(key));
        let written = overlay.and_then(|(_, overlay)| overlay.get(key)).map(|(_, value)| value);
        written.or_else(|| is_purged().then_some(&None))
    }

    /// Notes that the last entry also deletes a span.
    pub fn push_purge(&mut self, span: Span) {
        let purged = self.overlay(Space::Data).iter_mut().filter(|(key, _)| span.contains(key));
        purged.for_each(|(_, (_, value))| *value = None);
        self.still_since = None;
        self.purges.push((self.through.index, span));
    }

    /// Takes the span that the entry at `index` deletes, if it deletes one.
    pub fn pop_purge(&mut self, index: Index) -> Option<Span> {
        self.purges.first().is_some_and(|(at, _)| *at == index).then(|| self.purges.remove(0).1)
    }

    /// Adds the outcome of the next entry, which is of `term`.
    pub fn push(&mut self, term: Term, outcome: Outcome) {
        let index = self.through.index + 1;
        self.through = Position { term, index };
        if matches!(outcome, Outcome::Dispute(_)) {
            self.dispute_at = index;
        }
        if let Outcome::Write(Written { client, effects, .. }) = &outcome {
            self.still_since.take_if(|_| effects.iter().any(countersign_kv::snapshot::is_change));
            for effect in effects {
                self.overlay(effect.space).insert(effect.key.clone(), (index, effect.value.clone()));
            }
            if let Some((ticket, _)) = client {
                match self.sessions.iter_mut().find(|seen| seen.session == ticket.session) {
                    Some(seen) => {
                        (seen.number, seen.floor) =
                            (seen.number.max(ticket.number), seen.floor.max(ticket.floor))
                    }
                    None => self.sessions.push(*ticket),
                }
            }
        }
        self.outcomes.push_back((term, outcome));
    }

    /// Takes the oldest outcome, which the caller must apply.
    pub fn pop(&mut self) -> Option<(Position, Outcome)> {
        let (term, outcome) = self.outcomes.pop_front()?;
        let index = self.through.index - self.outcomes.len() as Index;
        if self.outcomes.is_empty() {
            self.sessions.clear();
        }
        if let Outcome::Write(written) = &outcome {
            for effect in &written.effects {
                let overlay = self.overlay(effect.space);
                if let Some((key, newest)) =
                    overlay.remove_entry(&effect.key).filter(|(_, (at, _))| *at != index)
                {
                    overlay.insert(key, newest);
                }
            }
        }
        Some((Position { term, index }, outcome))
    }

    /// The floor that these writes have told of for the ticket's session.
    pub fn floor(&self, ticket: Ticket) -> u64 {
        self.sessions.iter().find(|seen| seen.session == ticket.session).map_or(0, |seen| seen.floor)
    }

    /// The reply to the ticket's write, if that is among these.
    pub fn recall(&self, ticket: Ticket) -> Option<&Reply> {
        self.sessions.iter().find(|seen| seen.session == ticket.session && seen.number >= ticket.number)?;
        self.outcomes.iter().find_map(|(_, outcome)| match outcome {
            Outcome::Write(Written { client: Some((first, reply)), .. }) if first.is_same(ticket) => {
                Some(reply)
            }
            _ => None,
        })
    }

    /// The last of these writes to any key that the command names, or 0.
    pub fn written_at(&self, command: &Command) -> Index {
        let overlay = self.overlays.iter().find(|(space, _)| *space == Space::Data);
        let writes = command.ops().iter().flat_map(Op::keys).filter_map(|key| overlay?.1.get(key));
        writes.map(|(index, _)| *index).chain(self.purges.last().map(|(index, _)| *index)).max().unwrap_or(0)
    }

    /// Whether any of these writes may change the reply to a read.
    pub fn touches(&self, command: &Command) -> bool {
        let is_written = |key: &Bytes| self.get(Space::Data, key).is_some();
        let mut overlays = self.overlays.iter().filter(|(_, overlay)| !overlay.is_empty());
        match command {
            Command::One(_) | Command::Atomic { .. } => {
                command.ops().iter().flat_map(Op::keys).any(is_written)
            }
            Command::At(_) => false,
            _ if !self.purges.is_empty() => true,
            Command::Page { span, .. } => overlays.any(|(space, overlay)| {
                *space == Space::Data && overlay.keys().any(|key| span.contains(key))
            }),
            _ => overlays.next().is_some(),
        }
    }
}

/// The store as it will be once these are applied, which is what writes build on.
pub struct Newest<'a>(pub &'a Ahead, pub &'a mut dyn Rows);

impl Rows for Newest<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        match self.0.get(space, key) {
            Some(value) => Ok(value.clone()),
            None => self.1.get(space, key),
        }
    }

    fn scan(&mut self, _: Space, _: &Span, _: bool, _: Visit<'_>) -> Result<(), DiskError> {
        unreachable!("only commands that name their keys are evaluated ahead")
    }
}
