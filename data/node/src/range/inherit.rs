//! What a copy's state becomes at a [`split`], a [`merge`], a [`rebuild`] and an [`image`].
//!
//! Each of the four names every field of [`State`], and the first three every field of [`Summary`] and [`History`]. So a
//! new field does not compile until each says what becomes of it. Rows need no such care: the store keeps them by key,
//! so they belong to whichever range has the key. The exception is a range's list of snapshots, which is handed on here.

use countersign_kv::restore;
use countersign_kv::snapshot::{List, list_key};
use countersign_raft::{Data, Environment, Position};
use countersign_types::block::Warrant;
use countersign_types::clock::RangeClock;
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::dispute::History;
use countersign_types::feed::Overruling;
use countersign_types::holding::Holding;
use countersign_types::marks::Marks;
use countersign_types::order::{Seat, Shape};
use countersign_types::sessions::Sessions;
use countersign_types::transaction::Resolved;
use countersign_types::wire::raft::{CHAIN_START, UNCHAINED};
use countersign_types::wire::replica::Summary;
use countersign_types::{Hash, Millis, RulesVersion};

use super::shed::ShedWrites;
use super::state::State;
use super::{disputed, past};
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::trust::clock;

/// The most of [`Summary::splits`]. A copy that has been away for more takes the first one's upper half as an image too.
const REMEMBERED_SPLITS: usize = 8;

/// Makes the upper half of the split that `parent` has just applied. It already has its rows in the store.
pub fn split(parent: &mut State, shape: Shape, store: &mut dyn Store, env: &Env, out: &mut Actions) -> State {
    let (is_accused, own) = (parent.is_accused(), &mut parent.summary);
    if let Err(error) = past::copy_list(&own.shape.span, &shape.span, store) {
        out.push(Action::Halt(error));
    }
    let raft = parent.raft.split_off(own.link(), shape.clone(), env);
    // An earlier release may have applied it on another copy.
    own.splits.extend(Some(own.link()).filter(|link| link.hash != UNCHAINED));
    own.splits.drain(..own.splits.len().saturating_sub(REMEMBERED_SPLITS));
    let disputes = disputed::within(&shape.span, &own.disputes);
    own.disputes.retain(|dispute| !disputes.contains(dispute));
    let closed = restore::within(&shape.span, &own.closed);
    own.closed = restore::within(&own.shape.span, &own.closed);
    let History { starts, doubted, forgot_below } = own.history.clone();
    let mut summary = Summary {
        applied: own.applied,
        shape,
        steps: Vec::new(),
        ending: None,
        clock: own.clock,
        sessions: own.sessions.clone(),
        surveyed_bytes: own.surveyed_bytes,
        written_bytes: own.written_bytes,
        disputes,
        history: History { starts, doubted, forgot_below },
        keeping: own.keeping,
        closed,
        // A name does not say which half is its home.
        resolved: own.resolved.clone(),
        has_transacted: own.has_transacted,
        absorbed: own.absorbed.clone(),
        chain: own.chain,
        marks: own.marks.clone(),
        changed: own.changed,
        stamp: own.stamp,
        overruled: own.overruled.clone(),
        meaning: own.meaning,
        splits: Vec::new(),
    };
    if let Some(step) = own.steps.last() {
        past::pass_on_dispute(own, &mut summary, &step.warrant, env, out);
    }
    let mut ahead = parent.ahead.anew(&summary);
    ahead.is_still = parent.ahead.is_still;
    State {
        raft,
        summary,
        consistent_at: 0,
        is_unchecked: parent.is_unchecked,
        accused_at: if is_accused { own.applied.index } else { 0 },
        ahead,
        shed: parent.shed.clone(),
        has_deleted: false,
        has_let_another_begin: false,
        clock_seen: parent.clock_seen,
        ticks: None,
        pace: None,
        upgraded_at_ms: parent.upgraded_at_ms,
    }
}

/// `lower` has just applied the step with this warrant, which widens it over the frozen range `upper`. Of the upper
/// copy's own state only `clock_seen` and any accusation come with it: a copy that is unchecked or not whole is
/// never absorbed.
pub fn merge(
    lower: &mut State,
    (upper, upper_seen, is_accused): (&Summary, Option<(RangeClock, Millis)>, bool),
    warrant: &Warrant,
    store: &mut dyn Store,
    env: &Env,
    out: &mut Actions,
) -> Result<(), DiskError> {
    let State {
        summary,
        shed,
        clock_seen,
        upgraded_at_ms,
        ahead,
        accused_at,
        // These are about the lower range's log, which goes on.
        raft: _,
        pace: _,
        consistent_at: _,
        is_unchecked: _,
        has_deleted: _,
        has_let_another_begin: _,
        ticks: _,
    } = lower;
    let Summary {
        shape: upper_shape,
        clock: upper_clock,
        sessions: _,
        meaning,
        surveyed_bytes,
        written_bytes,
        disputes,
        history: history @ History { forgot_below, doubted: _, starts: _ },
        closed,
        resolved,
        has_transacted,
        absorbed,
        marks,
        stamp,
        overruled,
        // These are about the upper range's log, which ends.
        applied: _,
        chain: _,
        changed: _,
        splits: _,
        steps: _,
        ending: _,
        // The joined list of snapshots says it anew.
        keeping: _,
    } = upper;
    if is_accused {
        *accused_at = summary.applied.index;
    }
    // No entry after the step has been worked out yet.
    summary.marks = summary.marks.joined(marks);
    (summary.changed, ahead.marks, ahead.is_still) = (summary.chain, summary.marks.clone(), false);
    summary.raise_meaning(*meaning);
    ahead.meaning = summary.meaning;
    summary.sessions.absorb(upper.sessions_for(summary.meaning), summary.shedding());
    summary.sessions.fit(summary.shedding(), store)?;
    summary.history.forgot_below = summary.history.forgot_below.max(*forgot_below);
    *shed = ShedWrites::unknown(summary, env.now());
    let rules = env.chain.ledger().lineage().as_of(warrant.header.charter).rules;
    super::absorbed::join(&mut summary.absorbed, absorbed, (upper_shape.range, history), rules);
    summary.stamp = summary.stamp.max(*stamp);
    overruled.iter().for_each(|it| it.add_to(&mut summary.overruled));
    summary.resolved.absorb(resolved);
    summary.has_transacted |= has_transacted;
    summary.disputes.extend_from_slice(disputes);
    past::pass_on_dispute(upper, summary, warrant, env, out);
    summary.closed = restore::within(&summary.shape.span, summary.closed.iter().chain(closed));
    let clocks = [summary.clock.ms(), upper_clock.ms()];
    let counted = clock::seen_joined([(summary.clock, *clock_seen), (*upper_clock, upper_seen)], env);
    (summary.clock, *upgraded_at_ms) = (summary.clock.joined(*upper_clock), None);
    summary.surveyed_bytes = summary.surveyed_bytes.saturating_add(*surveyed_bytes);
    summary.written_bytes = summary.written_bytes.saturating_add(*written_bytes);

    let (bounds, upper_bounds) = (&summary.shape.span, &upper_shape.span);
    let (own, other) = (List::load(bounds, store)?, List::load(upper_bounds, store)?);
    // The two clocks can be days apart. A step that 0.3.0 logged must still give what it gave there.
    let [own_lead, other_lead] =
        clocks.map(|clock_ms| if rules >= RulesVersion::V3 { clock_ms - summary.clock.ms() } else { 0 });
    let joined = own.clone().set_back(own_lead).joined(&other.set_back(other_lead), rules);
    summary.keeping = joined.keeping();
    // A snapshot may have been renewed since either half began to count.
    *clock_seen = counted.filter(|_| summary.keeping.is_none());
    if joined != own {
        let row = joined.effect(bounds);
        store.write(row.space, &row.key, row.value.as_deref());
    }
    store.write(Space::Past, &list_key(upper_bounds), None);
    Ok(())
}

/// Makes the first copy of a rebuilt range, at the position `applied`. `old` has this node's copies of any of its keys,
/// and `origin` names those among them that are whole.
pub fn rebuild(
    (me, shape, applied): (Seat, Shape, Position),
    (old, origin): (&[&State], &[Holding]),
    store: &mut dyn Store,
    env: &Env,
) -> Result<State, DiskError> {
    let (span, mut closed_keys) = (shape.span.clone(), Vec::new());
    // No node can have named this at a hold from before the rebuild.
    let changed = Hash::of("rebuilt", &shape);
    let marks = Marks::rebuilt(shape.range, old.iter().map(|it| &it.summary.marks));
    let stamp = old.iter().map(|it| it.newest_stamp()).max().unwrap_or_default();
    env.local.records.borrow_mut().begin(&span, stamp);
    let mut summary = Summary {
        stamp,
        overruled: vec![Overruling::Rebuild(shape.range)],
        meaning: old.iter().map(|it| it.summary.meaning).max().unwrap_or_default(),
        applied,
        shape,
        steps: Vec::new(),
        ending: None,
        clock: old.iter().map(|it| it.summary.clock).reduce(RangeClock::joined).unwrap_or_default(),
        sessions: Sessions::default(),
        surveyed_bytes: 0,
        written_bytes: 0,
        disputes: Vec::new(),
        history: History { starts: Vec::new(), doubted: Vec::new(), forgot_below: 0 },
        // Snapshots end, since writes may be lost.
        keeping: None,
        closed: Vec::new(),
        resolved: Resolved::default(),
        has_transacted: old.iter().any(|it| it.summary.has_transacted),
        absorbed: Vec::new(),
        chain: CHAIN_START,
        changed,
        splits: Vec::new(),
        marks,
    };
    for source in origin.iter().rev().filter_map(|whole| old.iter().find(|it| it.range() == whole.range)) {
        let State {
            summary: Summary { history, disputes, closed, resolved, .. },
            // `origin` says whether these cast doubt on the copy.
            is_unchecked: _,
            accused_at: _,
            // These are about the old log, or begin again as after a restart.
            raft: _,
            consistent_at: _,
            ahead: _,
            shed: _,
            has_deleted: _,
            has_let_another_begin: _,
            clock_seen: _,
            ticks: _,
            upgraded_at_ms: _,
            pace: _,
        } = source;
        summary
            .sessions
            .absorb(&source.summary.sessions_for(summary.meaning).whole(store)?, summary.shedding());
        summary.sessions.fit(summary.shedding(), store)?;
        summary.history.forgot_below = summary.history.forgot_below.max(history.forgot_below);
        summary.disputes.extend(disputed::within(&span, disputes));
        summary.written_bytes = summary.written_bytes.saturating_add(source.estimated_bytes());
        closed_keys.extend(closed);
        summary.resolved.absorb(resolved);
    }
    summary.disputes.retain(|dispute| dispute.row.space != Space::Past);
    summary.closed = restore::within(&span, closed_keys);
    let mut copy = State::new(me, summary, Data::Whole, env);
    copy.is_unchecked = origin.iter().any(|it| it.is_doubted);
    Ok(copy)
}

/// The copy begins to take an image, whose summary replaces its own whole.
pub fn image(copy: &mut State, imaged: Summary, is_checked: bool, env: &Env, out: &mut Actions) {
    let mut records = env.local.records.borrow_mut();
    if copy.owns_keys() {
        records.end(env.local.beats.open(), &copy.shape().span, copy.summary.stamp);
    }
    records.begin(&imaged.shape.span, imaged.stamp);
    let State {
        raft,
        summary,
        consistent_at,
        is_unchecked,
        accused_at,
        shed,
        clock_seen,
        upgraded_at_ms,
        // The checker empties it while the copy is not whole.
        ahead: _,
        // It lapses by itself.
        pace: _,
        // It counts only at the version and the time that it names.
        ticks: _,
        // These are about the node's own store and its own word.
        has_deleted: _,
        has_let_another_begin: _,
    } = copy;
    raft.begin_image(imaged.link(), imaged.shape.clone(), env, &mut out.raft);
    (*consistent_at, *is_unchecked, *accused_at) = (imaged.applied.index, !is_checked, 0);
    (*shed, *clock_seen, *upgraded_at_ms) = (ShedWrites::unknown(&imaged, env.now()), None, None);
    *summary = imaged;
}
