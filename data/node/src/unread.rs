//! Notes that a turn has had no room for. They wait in order, so all that their sender can see is a slow network.

use std::collections::{BTreeMap, VecDeque};

use countersign_types::wire::Packed;
use countersign_types::wire::replica::{Body, Note};
use countersign_types::{Height, ProcessId};

use crate::limits::*;
use crate::work::budget::SIGNATURE_WORK;

/// What a note costs, besides its size and any entries that it adds to a log.
pub fn work(body: &Body) -> usize {
    match body {
        Body::AskConsent { .. }
        | Body::Consent { .. }
        | Body::AskElapsed(_)
        | Body::Elapsed(_)
        | Body::AskOutlived(_)
        | Body::Outlived(_) => SIGNATURE_WORK,
        _ => UNUSUAL_WORK,
    }
}

/// Whether it has a longer list than any copy sends. Copies go through such lists again and again.
pub fn is_oversized(note: &Note, bytes: usize) -> bool {
    matches!(note.body, Body::Listing(_)) && bytes > MAX_LISTING_BYTES
}

#[derive(Default)]
pub struct Unread(BTreeMap<ProcessId, Waiting>);

#[derive(Default)]
struct Waiting {
    /// Each is with its sender's height in the command log.
    batches: VecDeque<(Height, Packed<Note>)>,
    /// Whether the sender has had this turn's room already.
    has_had_turn: bool,
}

impl Unread {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Has `read` go through a batch now, unless others from its sender wait. It returns what it leaves.
    pub fn take(
        &mut self,
        from: ProcessId,
        height: Height,
        notes: Packed<Note>,
        read: impl FnOnce(&Packed<Note>, &mut usize) -> Packed<Note>,
    ) {
        let rest = if self.0.contains_key(&from) { notes } else { read(&notes, &mut { NOTES_WORK }) };
        if !rest.is_empty() {
            self.push(from, height, rest);
        }
    }

    /// They are lost if too many wait already.
    fn push(&mut self, from: ProcessId, height: Height, notes: Packed<Note>) {
        let has_had_turn = || Waiting { has_had_turn: true, ..Waiting::default() };
        let batches = &mut self.0.entry(from).or_insert_with(has_had_turn).batches;
        if batches.len() < UNREAD_BATCHES
            && batches.iter().map(|(_, it)| it.bytes().len()).sum::<usize>() < UNREAD_BYTES
        {
            batches.push_back((height, notes));
        }
    }

    /// Gives `read` each sender's batches in order, with the work that the sender may still cause, until it returns
    /// some notes unread.
    pub fn read(
        &mut self,
        mut read: impl FnMut((ProcessId, Height), &Packed<Note>, &mut usize) -> Packed<Note>,
    ) {
        self.0.retain(|&from, Waiting { batches, has_had_turn }| {
            if std::mem::take(has_had_turn) {
                return true;
            }
            let mut room = NOTES_WORK;
            while let Some((height, notes)) = batches.pop_front() {
                let rest = read((from, height), &notes, &mut room);
                if !rest.is_empty() {
                    batches.push_front((height, rest));
                    break;
                }
            }
            !batches.is_empty()
        });
    }
}
