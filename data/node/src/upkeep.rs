//! The work that no request waits for. The scheduler says how much of each kind there is room for.

use std::cell::Cell;

use countersign_raft::{Environment, Index, Timer};
use countersign_types::attempt::{Attempt, Epoch, LastChange, Marking};
use countersign_types::command::Route;
use countersign_types::disk::{DiskError, Pressure, Space};
use countersign_types::order::Shape;
use countersign_types::report::{Kind, Report};
use countersign_types::snapshot::{CutRequest, SnapshotId, is_large};
use countersign_types::wire::attempts::ToNode;
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Bytes, Millis, Peer, RangeId, codec};

use crate::attempts::Copies;
use crate::env::Env;
use crate::executor::{Executor, Services};
use crate::limits::*;
use crate::placement;
use crate::range::opening;
use crate::range::state::State;
use crate::replica::copy::Replica;
use crate::replica::saved;
use crate::replicas::Replicas;
use crate::storage::age::DiskAge;
use crate::storage::record::{
    MISSED_KEY, NODE_KEY, NOTEBOOK_KEY, OBJECTIONS_KEY, Record, START_KEY, STARTS_KEY, SavedCopy, SavedNode,
    copy_key,
};
use crate::transactions::drain::Drain;
use crate::transfer::intake::Lane;
use crate::work::scheduler::Duty;

/// Ticks the copies that have asked for it, and those that a change in some node's health concerns.
pub fn tick_copies(executor: &mut Executor) {
    let Executor { env, replicas, services, .. } = executor;
    let (is_all, changed) =
        (std::mem::take(&mut env.peers.has_changed), std::mem::take(&mut env.peers.changed));
    let shared_ms = if services.intake.has_images() { env.peers.scale().extra_checkpoint_ms() } else { 0 };
    services.checkpoints.extra_spacing_ms = shared_ms.max(services.scheduler.extra_checkpoint_ms());
    env.peers.busy_copies = services.scheduler.waiting(Duty::Tick) as u64;
    services.scheduler.notice_ms = env.timeout(Timer::Notice);
    if is_all || !changed.is_empty() {
        let has_changed = |shape: &Shape| shape.members().any(|seat| changed.contains(&seat.node));
        let copies = replicas.all().map(|replica| &replica.state);
        let concerned =
            copies.filter(|copy| is_all || has_changed(copy.latest()) || has_changed(copy.shape()));
        for range in concerned.map(State::range).collect::<Vec<_>>() {
            executor.call(range, |_, turn| turn.out.need(Duty::Tick));
        }
    }
    give_consents(executor);
    let polls = executor.services.scheduler.polls_per_tick();
    for duty in [Duty::PollLearner, Duty::PollOrder, Duty::PollStart] {
        run_some(executor, &[duty], polls);
    }
    for duty in [Duty::TickForNotice, Duty::TickLater, Duty::Tick] {
        executor.run(duty, |_| true);
    }
    start_moves(executor);
}

/// Those that have waited go first. What they leave is for the requests that come before the next tick.
fn give_consents(executor: &mut Executor) {
    let has_steps = |env: &Env| env.local.steps_left.get() > 0;
    let steps = executor.services.scheduler.steps_per_tick();
    executor.env.local.steps_left.set(steps);
    if executor.services.scheduler.lets_one_start_first() {
        executor.run(Duty::ConsentToStart, |env| env.local.steps_left.get() == steps);
    }
    [Duty::Consent, Duty::ConsentToStart].into_iter().for_each(|duty| executor.run(duty, has_steps));
}

/// Nearly every write asks for this, and has passed by now. So a copy is called only if it still waits.
pub fn review_copies(executor: &mut Executor) {
    for _ in 0..executor.services.scheduler.waiting(Duty::Review) {
        let Some(range) = executor.next(Duty::Review) else { break };
        match executor.replicas.state(range).and_then(|copy| copy.raft.review_at()) {
            Some(at) if at <= executor.env.now() => {
                executor.call(range, |replica, turn| replica.state.raft.review(turn.env, &mut turn.out.raft))
            }
            // It asks for the next review.
            Some(_) => executor.nudge(range, |_, _| ()),
            None => None,
        };
    }
}

/// Ends a period in which leaders counted their requests.
pub fn count_load(executor: &mut Executor, elapsed_ms: Millis) {
    let busy: Vec<_> = std::iter::from_fn(|| executor.next(Duty::CountLoad)).collect();
    let count =
        |range| Some((range, executor.call(range, |replica, turn| replica.count_load(elapsed_ms, turn))?));
    let mut hot: Vec<_> = busy.into_iter().filter_map(count).collect();
    hot.sort_unstable_by_key(|&(range, rate)| (std::cmp::Reverse(rate), range));
    hot.truncate(HOT_RANGES_LISTED);
    executor.stats().hot = hot;
}

/// A move that is under way needs ticks, and one that waits needs none. So a drain or a change of the
/// copy count, however large, leaves the node's time to repairs. This many get in `at_least`, even if others are stuck.
pub fn admit_moves(executor: &mut Executor, at_least: usize) {
    let duties = [Duty::PollOrder, Duty::PollStart, Duty::StartRepair, Duty::StartMove];
    let busy = duties.map(|duty| executor.services.scheduler.waiting(duty)).iter().sum();
    run_some(executor, &[Duty::AdmitMove], BUSY_ORDERS.saturating_sub(busy).max(at_least));
}

fn start_moves(executor: &mut Executor) {
    let scheduler = &executor.services.scheduler;
    let room = scheduler.starting_window().saturating_sub(scheduler.waiting(Duty::PollStart));
    run_some(executor, &[Duty::StartRepair, Duty::StartMove], room);
}

fn run_some(executor: &mut Executor, duties: &[Duty], most: usize) {
    let room = Cell::new(most);
    duties.iter().for_each(|&duty| executor.run(duty, |_| room.replace(room.get().saturating_sub(1)) > 0));
}

pub fn watch_space(Executor { env, services, .. }: &mut Executor) {
    services.store.cede_memory(env.local.memory.marks + env.local.records.get_mut().memory_bytes());
    let has_bad_sector = services.store.has_bad_sector();
    if !std::mem::replace(&mut env.local.isolation.has_bad_sector, has_bad_sector) && has_bad_sector {
        let detail = "a table of its store cannot be read, so its ranges replace it".into();
        env.chain.report(env.clock, Report::observed(Kind::DiskDamaged, env.me, None, detail));
    }
    let is_full = services.store.nearly_full();
    env.local.log_allowance =
        is_full.then(|| (services.store.usage().free_bytes / FULL_LOG_PART).max(LEAST_FULL_LOG_BYTES));
    env.local.disk_full_at = is_full.then(|| env.now()).or(env.local.disk_full_at);
    if std::mem::replace(&mut env.local.disk_full, is_full) != is_full {
        env.peers.has_changed = true;
        if is_full {
            let detail = "it takes only deletes until space is freed".into();
            env.chain.report(env.clock, Report::observed(Kind::DiskFull, env.me, None, detail));
        }
    }
}

/// Starts the next piece of each walk that goes by the turn, to keep up with any writer or image.
pub fn start_walks(executor: &mut Executor) {
    let pressure = executor.services.store.pressure();
    if pressure < Pressure::Stalled {
        executor.run(Duty::Expire, |_| true);
        executor.run(Duty::SweepPast, |_| true);
    }
    // What is left of a filling buffer is for clients' writes.
    pull_images(executor, pressure == Pressure::Low);
    let Executor { env, replicas, services, .. } = executor;
    if pressure == Pressure::Low {
        services.trash.delete_next(|span| replicas.owned(span), &mut *services.store, env);
        services.keep.expire(&mut *services.store, env);
    }
}

fn pull_images(executor: &mut Executor, has_room: bool) {
    let Executor { env, replicas, services, .. } = executor;
    let healthy_voters =
        |range| replicas.get(range).filter(|it| it.needs_intake()).map(|it| it.state.healthy_voters(env));
    // A repair cannot overtake the images that have begun, so those are no more than the rate allows in a second.
    let pieces_per_s = env.limits().repair_bytes_per_s as usize / env.options.piece_bytes;
    services.intake.most_small =
        services.scheduler.unless_swamped(pieces_per_s.min(CONCURRENT_IMAGES) * SMALL_IMAGES_PER_LARGE);
    services.intake.gives_way = env.local.steps_left.get() == 0 && services.scheduler.is_swamped();
    let [catching_up, imaging] =
        [Lane::Entries, Lane::Images].map(|lane| services.intake.running(lane, env.now(), healthy_voters));
    let mut pulls = 0;
    if imaging.is_empty() {
        services.scheduler.note_no_images();
    } else {
        let (received, rate) =
            (std::mem::take(&mut services.intake.received_bytes), env.limits().repair_bytes_per_s);
        let allowance = services.scheduler.image_allowance(received, rate, env.learner_patience_ms());
        pulls = allowance.div_ceil(services.intake.expected_bytes(env.options.piece_bytes) as u64) as usize;
    }
    for range in catching_up.into_iter().chain(imaging.into_iter().take(pulls)).filter(|_| has_room) {
        placement::make_way_for(executor, range);
        if awaits_parent(executor, range) {
            executor.call(range, Replica::postpone_pull);
        } else if let Some((holder, summary)) = executor.call(range, Replica::pull).flatten() {
            crate::inbox::begin_streamed(executor, range, holder, *summary);
        }
    }
}

/// Whether the first key of an empty copy belongs to another here that may yet split it off.
fn awaits_parent(Executor { env, replicas, .. }: &Executor, range: RangeId) -> bool {
    let empty = replicas.state(range).filter(|copy| !copy.owns_keys());
    let owner = empty.and_then(|copy| replicas.route(range, Route::At(&copy.shape().span.start)));
    // One that waits for operators will split nothing off, and one signature should do for both.
    let owner = owner.and_then(|owner| replicas.get(owner));
    owner.is_some_and(|it| it.is_catching_up() && it.unsigned_wait(env).is_none())
}

/// Stores the applied entries that silent voters are missing, and deletes those that no voter needs any more.
///
/// A checkpoint `insists`, and stores those that any voter may lack, since a restart does not replay them.
pub fn keep_missed(executor: &mut Executor, insists: bool) {
    let Executor { env, replicas, services, .. } = executor;
    let held = |range| replicas.get(range).map_or(Index::MAX, |replica| replica.unwanted_through());
    let is_sole = |range| replicas.state(range).is_some_and(|copy| copy.is_sole_holder(env));
    let commits_alone = |range| replicas.state(range).is_some_and(|copy| copy.raft.commits_alone());
    services.missed.review(held, is_sole, commits_alone, &mut *services.store, env);
    if !insists && env.peers.silent().next().is_none() && services.missed.bytes() == 0 {
        return;
    }
    let is_missed = |copy: &&State| {
        is_ahead_of_a_voter(copy)
            && (insists
                || services.missed.has(copy.range())
                || copy.is_sole_holder(env)
                || copy.latest().voters.iter().any(|seat| env.has_failed(seat.node)))
    };
    let mut ranges: Vec<_> =
        replicas.all().map(|replica| &replica.state).filter(is_missed).map(State::range).collect();
    // If the turn has no room for all, the same ones must not always be left out.
    let first = env.random() as usize % ranges.len().max(1);
    ranges.rotate_left(first);
    ranges.into_iter().all(|range| executor.keep_missed(range, Index::MAX, insists));
}

fn is_ahead_of_a_voter(copy: &State) -> bool {
    copy.raft.held_by_all() < copy.applied()
}

/// Once remembered replies outgrow their share of memory, halves them by moving the larger part to the store.
fn page_out_replies(executor: &mut Executor) {
    let Executor { env, replicas, services: Services { pages, store, .. }, .. } = executor;
    let (most_bytes, mut rows_left) = (env.options.reply_bytes(), env.budgets.step_rows());
    pages.delete_unused(rows_left, &mut **store);
    if env.local.memory.replies > most_bytes && pages.due.is_empty() {
        let kept_bytes = most_bytes / 2 / replicas.all().count();
        let large = replicas.all().filter(|replica| replica.books.counted.replies > kept_bytes);
        pages.due.extend(large.map(|replica| replica.state.range()));
    }
    while rows_left > 0
        && let Some(range) = executor.services.pages.due.pop()
    {
        let Executor { replicas, services: Services { pages, store, .. }, .. } = executor;
        let Some(replica) = replicas.get_mut(range) else { continue };
        rows_left =
            rows_left.saturating_sub(pages.take_from(&mut replica.state.summary.sessions, &mut **store));
        executor.call(range, |_, turn| turn.out.need(Duty::Save));
    }
}

/// Ends the checkpoint that is running, and begins the next if it is due.
pub fn checkpoint(executor: &mut Executor, age: &DiskAge) -> Result<(), DiskError> {
    page_out_replies(executor);
    let services = &mut executor.services;
    if services.checkpoints.poll(&mut *services.store)? {
        services.wal.release(services.checkpoints.replay_from);
        // A store that goes back to before this checkpoint shows by this record, and a whole disk by its mark.
        services.wal.append(&Record::Checkpointed(services.checkpoints.replay_from));
        let durable = services.checkpoints.durable;
        for range in std::iter::from_fn(|| executor.next(Duty::AwaitSave)).collect::<Vec<_>>() {
            executor.call(range, |replica, turn| {
                if replica.books.saved_by > durable {
                    turn.out.need(Duty::AwaitSave);
                } else if replica.state.raft.awaits_save() {
                    replica.state.raft.handle_saved(turn.env, &mut turn.out.raft);
                }
            });
        }
    }
    let Executor { env, services, fault, .. } = executor;
    env.local.store_waiting_since = services.checkpoints.stuck_since(&*services.store, env.now());
    let done = (services.wal.end(), services.background.lookups[0]);
    let is_due = fault.is_none() && services.checkpoints.is_due(services.store.pressure(), done, env);
    if is_due && !save_ahead(executor) {
        begin_checkpoint(executor, age);
    }
    let Executor { env, services, .. } = executor;
    env.local.has_spent_allowance = services.checkpoints.holds_log_back(services.wal.end(), env);
    Ok(())
}

/// Gives the store a turn's worth of the copies for a checkpoint that is due, unless the rest should go with its beginning.
/// A copy that changes meanwhile asks to be saved again, as it would after a checkpoint.
fn save_ahead(executor: &mut Executor) -> bool {
    let Executor { env, services, .. } = executor;
    let (waiting, most) = (services.scheduler.waiting(Duty::Save), env.budgets.step_saves());
    let may_wait = services.store.pressure() < Pressure::Stalled && !env.local.is_stopping;
    if !(may_wait && services.checkpoints.may_save_ahead(waiting, most)) {
        return false;
    }
    for _ in 0..most {
        let Some(range) = executor.next(Duty::Save) else { break };
        if executor.replicas.state(range).is_some_and(is_ahead_of_a_voter) {
            executor.keep_missed(range, Index::MAX, true);
        }
        save_copy(executor, range);
    }
    true
}

fn save_copy(Executor { replicas, services, .. }: &mut Executor, range: RangeId) {
    let saved =
        replicas.get(range).map(saved::save).or(replicas.gone.get(&range).cloned().map(SavedCopy::Gone));
    services.store.put(Space::Meta, copy_key(range), saved.map(|saved| codec::encode(&saved).into()));
}

fn begin_checkpoint(executor: &mut Executor, age: &DiskAge) {
    keep_missed(executor, true);
    std::mem::take(&mut executor.dropped).into_iter().for_each(|range| save_copy(executor, range));
    while let Some(range) = executor.next(Duty::Save) {
        save_copy(executor, range);
    }
    let Executor { env, replicas, services, .. } = executor;
    let node =
        SavedNode { replay_from: services.wal.close(), disk: age.state, trash: services.trash.spans() };
    services.store.put(Space::Meta, Bytes::copy_from_slice(NODE_KEY), Some(codec::encode(&node).into()));
    services.store.put(
        Space::Meta,
        Bytes::copy_from_slice(START_KEY),
        Some(codec::encode(&age.start).into()),
    );
    services.store.put(
        Space::Meta,
        Bytes::copy_from_slice(MISSED_KEY),
        Some(codec::encode(&services.missed).into()),
    );
    services.pages.save(replicas.all().flat_map(|it| &it.state.summary.sessions.pages), &mut *services.store);
    services.store.write(Space::Meta, STARTS_KEY, Some(&codec::encode(&env.starts.saved)));
    services.store.write(Space::Meta, OBJECTIONS_KEY, Some(&codec::encode(&env.starts.objections)));
    services.store.write(Space::Meta, NOTEBOOK_KEY, Some(&codec::encode(&env.local.notebook.lines())));
    env.local.blocks.save(&mut env.chain, &mut *services.store);
    env.local.records.get_mut().save(env.local.beats.pulse.as_ref(), &mut *services.store);
    env.local.versions.save(&mut *services.store);
    services.checkpoints.begin(
        &mut *services.store,
        (node.replay_from, services.background.lookups[0]),
        env.now(),
    );
}

/// Does the node's part in an attempt at a snapshot. Its sender asks again until this node has its charter.
pub fn attempt(
    Executor { env, replicas, services, .. }: &mut Executor,
    from: Peer,
    (attempt, message): (Attempt, ToNode),
) {
    if attempt.is_possible(env.chain.charter()) {
        let size = (env.chain.map().range_count(), env.chain.map().serving_members());
        env.local.attempts.handle(
            (from, attempt, message),
            (replicas, size),
            env.clock,
            &mut services.outgoing.out,
        );
    }
}

impl Copies for Replicas {
    fn epoch(&self) -> Epoch {
        self.all().filter_map(|it| it.state.summary.keeping).max().unwrap_or(0)
    }

    fn list(&mut self, marking: Marking, is_alone: bool) -> Vec<(RangeId, LastChange)> {
        let mut changes = Vec::new();
        self.all_mut().for_each(|it| opening::list(&mut it.state, marking, is_alone, &mut changes));
        changes
    }
}

/// UNTIL-SIGNED: does the node's part in fixing a snapshot's moment.
pub fn cut(executor: &mut Executor, drain: &mut Drain, driver: Peer, id: SnapshotId, request: CutRequest) {
    let Executor { env, replicas, .. } = executor;
    let (now_ms, may_end_pause) =
        (env.now(), matches!(request, CutRequest::Resume { .. } | CutRequest::Forget));
    let is_alone = env.local.cuts.under_way(now_ms).next().is_none();
    let last_changes =
        || replicas.all_mut().filter_map(|replica| opening::mark(&mut replica.state, is_alone)).collect();
    env.local.cuts.ranges = env.chain.map().range_count();
    env.local.cuts.members = env.chain.map().serving_members();
    env.local.cuts.is_on_probation = env.local.isolation.on_probation;
    let last_event = env.local.cuts.last_event();
    let reply = env.local.cuts.handle(id, request.clone(), last_changes, now_ms);
    let opens_early = env.local.cuts.last_event() != last_event && is_large(env.local.cuts.members);
    if let Some(reply) = drain.handle(executor, (driver, id, &request), reply) {
        executor.services.outgoing.out.send(driver, ClientMessage::CutReply(id, reply));
    }
    if opens_early {
        let Executor { env, replicas, .. } = executor;
        for range in
            Vec::from_iter(replicas.all().filter(|it| it.opens_early(env)).map(|it| it.state.range()))
        {
            executor.call(range, |replica, turn| replica.open_early(turn));
        }
    }
    // The copies that hold writes back are waiting for a tick.
    if may_end_pause {
        executor.run(Duty::Tick, |_| true);
    }
}
