//! A copy compares its own manifest with the other voters'.
//!
//! It gives up its data only if it has seen two checked copies agree against it. A leader also tells any other copy
//! that they contradict, which is only a hint for that copy to compare itself.

use std::sync::Arc;

use countersign_raft::{Environment, Index, Position};
use countersign_types::dispute::MAX_DISPUTES;
use countersign_types::order::Seat;
use countersign_types::report::Kind;
use countersign_types::wire::image::{Hold, ImageNote, Listing, Offer};
use countersign_types::wire::replica::{Action, Body, Cursor, Inspection};
use countersign_types::{Millis, ProcessId, RangeId};

use super::disputes::Disputes;
use super::search::Search;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::transfer::agreement;
use crate::transfer::round::Round;
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Comparison {
    running: Option<Box<Running>>,
    /// Some copies have differed, and no comparison that began since has come to an end.
    is_suspicious: bool,
    /// The copies that have told it so as their leader, and whether it has passed that on to a later one.
    dissenters: Vec<ProcessId>,
    has_told: bool,
    /// It has lost the lead once since they outvoted it.
    has_given_way: bool,
    /// The comparisons that have followed each other closely, and when the next may begin.
    repeats: u32,
    rests_until: Millis,
    /// What it has saved up of the node's rate for comparisons that have no cause.
    earned_bytes: Option<u64>,
}

struct Running {
    round: Round,
    search: Option<Search>,
    is_suspicious: bool,
    /// It counts as a view from the start, so that not all the node's copies begin at once.
    _slot: Arc<()>,
}

impl Comparison {
    pub fn suspect(&mut self, out: &mut Actions) {
        self.is_suspicious = true;
        out.need(Duty::Tick);
    }

    pub fn note_dissent(&mut self, from: ProcessId, out: &mut Actions) {
        self.dissenters.extend((!self.dissenters.contains(&from)).then_some(from));
        self.has_told = false;
        self.suspect(out);
    }

    /// Whether a quorum of other voters have differed from it. They can answer together while the copies are compared.
    pub fn is_outvoted(&self, copy: &State, env: &Env) -> bool {
        // One that needs an image can answer nothing, and says only that its sources differ from each other.
        let counts = |node| !copy.raft.leads() || copy.raft.is_follower_ready(node);
        copy.latest().is_quorum(|node| node != env.me && self.dissenters.contains(&node) && counts(node))
    }

    /// Only once for one suspicion. Two outvoted copies would otherwise trade the lead, and neither end a comparison.
    pub fn should_give_way(&self, copy: &State, env: &Env) -> bool {
        !self.has_given_way && self.is_outvoted(copy, env)
    }

    pub fn is_suspicious(&self) -> bool {
        self.is_suspicious || self.running.as_ref().is_some_and(|it| it.is_suspicious)
    }

    /// The leader has its turn at that rate. `node_bytes` bounds the range's size, whose estimate may be far too high.
    pub fn earn(&mut self, copy: &mut State, node_bytes: u64, env: &Env, out: &mut Actions) {
        let bytes = copy.estimated_bytes().min(node_bytes);
        let earned_bytes = self.earned_bytes.get_or_insert_with(|| head_start(copy.range(), bytes, env));
        *earned_bytes += WALK_BYTES as u64;
        if *earned_bytes >= bytes {
            self.begin(copy, env, out);
        }
    }

    /// Unless there is a cause, it gives way to the images that the node holds.
    fn begin(&mut self, copy: &mut State, env: &Env, out: &mut Actions) {
        let most_views = if self.is_suspicious || copy.is_accused() { MAX_VIEWS / 2 } else { MAX_VIEWS / 4 };
        if self.running.is_none()
            && Arc::strong_count(&env.local.views) <= most_views
            && Round::could_succeed(copy, true, env)
        {
            // An index of its own tells the verdict from any that is older than a copy's latest image.
            if copy.may_log_upkeep(env) {
                let inspection = Inspection { from: Cursor::START, clock_ms: copy.summary.clock.ms() };
                copy.propose(&Action::Inspect(Arc::new(inspection)), out);
            }
            let (mut round, is_suspicious) =
                (Round::new(copy, true, env), std::mem::take(&mut self.is_suspicious));
            round.hold.is_thorough = is_suspicious || copy.is_accused();
            round.ask(env, out);
            if is_suspicious {
                out.push(crate::action::Action::ForgetCached);
            }
            self.earned_bytes = Some(0);
            let _slot = env.local.views.clone();
            self.running = Some(Box::new(Running { round, search: None, is_suspicious, _slot }));
            out.need(Duty::Tick);
        }
    }

    pub fn tick(&mut self, copy: &mut State, is_pulling: bool, env: &Env, out: &mut Actions) {
        if !self.is_suspicious() {
            self.dissenters.clear();
            self.has_given_way = false;
        } else if let Some(leader) = copy.raft.following(env).filter(|_| self.is_outvoted(copy, env))
            && !std::mem::replace(&mut self.has_told, true)
        {
            self.has_given_way = true;
            // Its successor then keeps the lead until it has compared the copies.
            out.send(leader, Body::Image(ImageNote::Differ));
        }
        // Manifests leave out the rows in dispute, so they can make no copy checked until those are settled.
        let is_wanted = self.is_suspicious
            || copy.is_accused()
            || (copy.is_doubted() && copy.summary.disputes.is_empty());
        match self.running.as_deref_mut() {
            _ if is_pulling || !copy.raft.is_ready() => self.end(copy, false, env, out),
            Some(Running { round, search: Some(search), .. }) => {
                round.ask(env, out);
                if !(copy.raft.leads() && search.ask(env, out)) {
                    self.end(copy, false, env, out);
                }
            }
            Some(_) => self.judge(copy, env, out),
            None if is_wanted && env.now() >= self.rests_until => self.begin(copy, env, out),
            None => {}
        }
        if self.running.is_some() || env.now() < self.rests_until {
            out.need(Duty::Tick);
        } else if self.is_suspicious || copy.is_doubted() {
            out.need(Duty::TickLater);
        }
    }

    pub fn handle_choice(&mut self, hold: Hold, env: &Env, out: &mut Actions) {
        self.running.iter_mut().for_each(|it| it.round.note_choice(hold, env, out));
    }

    pub fn handle_offer(
        &mut self,
        copy: &mut State,
        (from, nonce): (Seat, u64),
        (commit, offer): (Position, Offer),
        env: &Env,
        out: &mut Actions,
    ) {
        if let Some(it) =
            self.running.as_mut().filter(|it| it.round.hold.nonce == nonce && it.search.is_none())
        {
            it.round.note_offer(from, commit, offer, env);
            self.judge(copy, env, out);
        }
    }

    pub fn handle_listing(
        &mut self,
        (copy, disputes): (&mut State, &mut Disputes),
        (from, listing): (Seat, Listing),
        env: &Env,
        out: &mut Actions,
    ) {
        let Some(search) = self.running.as_mut().and_then(|it| it.search.as_mut()) else { return };
        if let Some(found) = search.handle_listing(copy, from, listing, env, out) {
            disputes.open(copy, found, env, out);
            self.end(copy, false, env, out);
        }
    }

    /// Acts on the offers so far.
    fn judge(&mut self, copy: &mut State, env: &Env, out: &mut Actions) {
        let has_led = self.is_outvoted(copy, env);
        let Some(Running { round, search, is_suspicious, .. }) = self.running.as_deref_mut() else { return };
        let (is_sound, leads, me) = (round.is_sound(copy, env), copy.raft.leads(), copy.raft.me());
        // A leader hears the others out, since one of them may be wrong.
        if is_sound.is_none_or(|is_sound| is_sound && leads && round.has_time(env))
            && round.goes_on(copy, env)
        {
            return round.ask(env, out);
        }
        // Only its own manifest shows that it has applied the index, and it would skip the entries before that.
        let Some(own) = round.own(copy) else { return self.end(copy, false, env, out) };
        let holders = Vec::from_iter(round.manifests().filter(|(_, manifest)| manifest.at == own.at));
        let others =
            Vec::from_iter(holders.iter().filter(|(_, it)| it.hash != own.hash).map(|(seat, _)| *seat));
        let (is_final, is_unopposed) =
            (agreement::is_final(&round.words(copy, env)), round.is_unopposed(copy, env));
        *is_suspicious |= !others.is_empty();
        match is_sound {
            Some(false) => {
                (leads || has_led).then(|| blame(copy, me, own.at, out));
                copy.raft.discard_data(env, &mut out.raft);
            }
            _ if others.is_empty() => {}
            _ if !leads => {
                copy.leader(env).into_iter().for_each(|to| out.send(to, Body::Image(ImageNote::Differ)))
            }
            Some(true) => others.iter().for_each(|seat| blame(copy, *seat, own.at, out)),
            None if is_final && copy.summary.disputes.len() < MAX_DISPUTES => {
                let seats = holders.iter().map(|(seat, _)| *seat);
                search.insert(Search::new(round.hold.nonce, own.at, seats, env)).ask(env, out);
                return;
            }
            None => {}
        }
        // Agreement without proof leaves a copy unchecked, but ends an accusation, which would hold up a repair.
        if copy.is_doubted() && (is_sound == Some(true) || is_unopposed) {
            tracing::info!(range = copy.range().0, is_proof = is_sound.is_some(), "doubted copy compared");
            copy.note_compared(own.at, is_sound.is_some() && copy.summary.disputes.is_empty(), out);
        }
        self.end(copy, is_sound.is_some() || is_final || !leads, env, out);
    }

    /// Unless it `is_over`, whatever called for it still does.
    fn end(&mut self, copy: &State, is_over: bool, env: &Env, out: &mut Actions) {
        let Some(running) = self.running.take() else { return };
        running.round.release(None, env, out);
        self.is_suspicious |= running.is_suspicious && !is_over;
        // Anyone can give a cause, and each round has the voters read all of the range.
        if running.is_suspicious || copy.is_doubted() {
            self.repeats =
                if running.round.began_at > self.rests_until + REACH_MS { 0 } else { self.repeats + 1 };
            self.rests_until = env.after_about(ROUND_RETRY.wait_ms(self.repeats));
        }
    }
}

/// What a copy has saved is lost at a restart. So it begins at a point that the date carries round at the node's rate,
/// and that differs from range to range. A node then compares as much after a start as at any time, however large its ranges.
///
/// A disk's first restart delays a comparison only once, so until its second a copy begins from nothing.
fn head_start(range: RangeId, bytes: u64, env: &Env) -> u64 {
    if env.starts.saved.history.number <= 2 {
        return 0;
    }
    let offset = xxhash_rust::xxh3::xxh3_64(&range.0.to_le_bytes());
    let saved = u128::from(env.clock.unix_ms) * u128::from(SCRUBS.per_s * WALK_BYTES as u64)
        / u128::from(1_000 * SCRUB_COST);
    (saved + u128::from(offset)).checked_rem(bytes.into()).unwrap_or(0) as u64
}

fn blame(copy: &State, seat: Seat, index: Index, out: &mut Actions) {
    out.report(copy.report(Kind::CopyDiverged, seat.node, format!("its data differs at entry {index}")));
    out.send(seat, Body::Diverged { index });
    out.diverged.push((seat.node, index));
}
