//! The rows on which a range's copies differ, with nothing to show which is right.
//!
//! The list is replicated state. While a row is on it, no command reaches the row, so each copy's version stays as
//! it is. Only a settlement that operators have signed takes a row off.

use countersign_kv as kv;
use countersign_types::charter::Endorsed;
use countersign_types::codec;
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Queue, Rows, Space, Visit};
use countersign_types::dispute::{
    Beginning, Dispute, DisputeStep, GivenUp, MAX_DISPUTES, MAX_SETTLEMENT_BYTES, Settlement,
};
use countersign_types::sessions::{Floors, last_floor};
use countersign_types::wire::replica::{Cursor, Summary};
use countersign_types::{Bytes, Span};

use crate::action::{Action, Actions};
use crate::env::Env;
use crate::work::background::Task;

type Ruling = (Cursor, Option<Bytes>);

/// Hides the rows that are known to differ, so that copies can agree on the rest.
pub struct Undisputed<'a>(pub &'a mut dyn Rows, pub &'a [Dispute]);

impl Rows for Undisputed<'_> {
    fn get(&mut self, _: Space, _: &[u8]) -> Result<Option<Bytes>, DiskError> {
        unreachable!("a walk only scans")
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        let is_hidden = |key: &[u8]| self.1.iter().any(|it| it.row.space == space && *it.row.key == *key);
        self.0.scan(space, span, reverse, &mut |key, value| is_hidden(key) || visit(key, value))
    }
}

pub fn is_within(bounds: &Span, row: &Cursor) -> bool {
    kv::owns(bounds, &Effect { space: row.space, key: &row.key[..], value: None })
}

pub fn within(bounds: &Span, disputes: &[Dispute]) -> Vec<Dispute> {
    disputes.iter().filter(|dispute| is_within(bounds, &dispute.row)).cloned().collect()
}

/// Why no copy should take this settlement, if there is a reason. This node must know the charter that it names.
pub fn check(settlement: &Endorsed<Settlement>, env: &Env) -> Result<(), &'static str> {
    let (lineage, Settlement { charter, rulings }) = (env.chain.ledger().lineage(), &settlement.value);
    if rulings.len() > MAX_DISPUTES || codec::size(settlement) > MAX_SETTLEMENT_BYTES {
        return Err("the settlement decides too much at once");
    }
    let is_endorsed = settlement.is_endorsed(&lineage.cluster(), &lineage.as_of(*charter));
    if is_endorsed { Ok(()) } else { Err("the settlement lacks its operators' signatures") }
}

/// A range that forgot all numbers would take no write again.
pub fn highest_floor(env: &Env) -> u64 {
    last_floor(env.chain.charter().number)
}

pub fn may_forget(floors: &Floors, env: &Env) -> bool {
    floors.are_within(highest_floor(env))
}

/// For a leader. A follower may have listed any floors.
pub fn forgettable(mut floors: Floors, env: &Env) -> Floors {
    floors.limit(highest_floor(env));
    floors
}

/// Returns the rows that a settlement has decided, which the caller must write.
pub fn apply(step: &DisputeStep, summary: &mut Summary, out: &mut Actions) -> Vec<Ruling> {
    let shedding = summary.shedding();
    let Summary { applied, disputes, shape, sessions, history, resolved, .. } = summary;
    let mut open = |opened: &mut dyn Iterator<Item = Dispute>| {
        for dispute in opened.take(2 * MAX_DISPUTES).filter(|it| is_within(&shape.span, &it.row)) {
            if disputes.len() < MAX_DISPUTES && disputes.iter().all(|open| open.row != dispute.row) {
                out.push(Action::MarkVersion(Box::new((dispute.clone(), shape.span.clone()))));
                disputes.push(dispute);
            }
        }
        Vec::new()
    };
    match step {
        DisputeStep::Open(opened) => open(&mut opened.iter().cloned()),
        DisputeStep::Begin(rows) => open(
            &mut rows
                .iter()
                .map(|row| Dispute { row: row.clone(), since: Beginning::at(shape.range, *applied) }),
        ),
        DisputeStep::Forget(floors) => {
            sessions.forget(floors, shedding);
            history.forgot_below = history.forgot_below.max(floors.highest());
            Vec::new()
        }
        DisputeStep::StopBelow(floor) => {
            resolved.raise(*floor);
            Vec::new()
        }
        DisputeStep::Settle(settlement) => {
            let decide = |(dispute, value): &(Dispute, Option<Bytes>)| {
                let ended = disputes.remove(disputes.iter().position(|open| open == dispute)?);
                out.push(Action::UnmarkVersion(Box::new(dispute.clone())));
                Some((ended.row, value.clone()))
            };
            settlement.value.rulings.iter().filter_map(decide).collect()
        }
    }
}

/// Reads this copy's versions that the rulings turn down. It must begin before they are written.
pub fn turned_down(rulings: Vec<Ruling>) -> Task<Vec<GivenUp>> {
    Task::new(Queue::Walk, move |rows| {
        let mut given_up = Vec::new();
        for (row, value) in rulings {
            let held = rows.get(row.space, &row.key)?.filter(|held| Some(held) != value.as_ref());
            given_up.extend(held.map(|held| GivenUp::Row(row, held)));
        }
        Ok(given_up)
    })
}
