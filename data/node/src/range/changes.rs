//! The one way by which a range's log changes its rows. A copy passes each change through [`store`] in the order of
//! the log, while its summary's `applied` is the position of the entry that makes the change.
//!
//! A late `Finish` then also [corrects](kv::snapshot::late::correct) old values.
//!
//! A node that restarts passes the changes since its last checkpoint again. A copy that takes an image, or is rebuilt,
//! gets rows that never come this way: see [`inherit`](super::inherit).

use countersign_kv as kv;
use countersign_types::command::{Effect, Reply, Value};
use countersign_types::disk::{Space, Store};
use countersign_types::feed::Stamp;
use countersign_types::wire::replica::{Summary, Written};
use countersign_types::{Millis, Span, keys};

use super::stamps::Fed;
use crate::env::Env;

pub enum Change<'a> {
    /// A client's write or the range's own upkeep. A purge also deletes a span of clients' keys.
    Write { effects: &'a [Effect], purged: Option<&'a Span> },
    /// The `ONCE` ids from before this time expire.
    EndIds(Millis),
    /// A disputed row, as operators have decided it.
    Ruling(Effect),
}

#[inline]
pub fn store(change: Change, summary: &mut Summary, store: &mut dyn Store) {
    let Summary { shape, keeping, .. } = summary;
    match change {
        Change::Write { effects, purged } => {
            kv::store(effects, (&shape.span, keeping), store);
            purged.into_iter().for_each(|span| store.delete_span(Space::Data, span));
        }
        Change::EndIds(before_ms) => store.delete_older(&kv::span_in(Space::Once, &shape.span), before_ms),
        // The old value is not kept, so that the ruling also corrects the snapshots that share the row.
        Change::Ruling(row) => {
            let keeping = if row.space == Space::Past { keeping } else { &mut None };
            kv::store(&[row], (&shape.span, keeping), store);
        }
    }
}

/// Gives the range the entry's stamp, and the change feed its records.
#[inline]
pub fn note(Fed { stamp, records, .. }: Fed, summary: &mut Summary, store: &mut dyn Store, env: &Env) {
    summary.stamp = summary.stamp.max(stamp);
    if stamp == Stamp::FALSE {
        // Such records have no order, and other copies have dropped them.
        env.local.records.borrow_mut().begin(&summary.shape.span, stamp);
    } else if let Some(it) = records.filter(|it| !it.tape.bytes().is_empty()) {
        env.local.records.borrow_mut().file(
            env.local.beats.open(),
            (stamp, &it.home),
            it.tape.bytes(),
            store,
        );
    }
}

/// The commonest write goes straight into the feed's memory. No other has this reply and effect, and no records of its own.
#[inline]
pub fn note_plain_set(written: &Written, fed: &Fed, store: &mut dyn Store, env: &Env) {
    if env.keeps_records()
        && fed.records.is_none()
        && let Some((_, Reply::One(Value::Ok))) = written.client
        && let [effect @ Effect { space: Space::Data, key, .. }] = &written.effects[..]
    {
        let mut records = env.local.records.borrow_mut();
        let mut tape = std::mem::take(&mut records.spare);
        tape.rewind(0);
        kv::taping::effect(effect, &mut tape);
        tape.end_record();
        records.file(env.local.beats.open(), (fed.stamp, keys::group(key)), tape.bytes(), store);
        records.spare = tape;
    }
}
