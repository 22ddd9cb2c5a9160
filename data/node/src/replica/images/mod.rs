//! How a copy that needs data gets it: from missed entries if it can, and otherwise in an image.

mod full;
mod holding;
mod streaming;

use countersign_raft::{Environment, Index, Link, Position, Slice};
use countersign_types::disk::Pressure;
use countersign_types::order::Seat;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::image::{ImageNote, Offer, Piece};
use countersign_types::wire::raft::UNCHAINED;
use countersign_types::wire::replica::{Body, Summary};
use countersign_types::{Millis, ProcessId};

use super::turn::{Finished, Turn};
use crate::action::Action;
use crate::env::Env;
use crate::limits::*;
use crate::membership::verify;
use crate::range::inherit;
use crate::range::state::State;
use crate::range::tail::Tail;
use crate::storage::trash;
use crate::transfer::agreement;
use crate::transfer::catch_up::{CatchUp, Progress};
use crate::transfer::intake::Lane;
use crate::transfer::receiver::Receiver;
use crate::transfer::replay::Replay;
use crate::transfer::round::Round;
use crate::transfer::sidelined::{self, Sidelined};
use crate::transfer::single_source::Wait;
use crate::transfer::sink::{Installed, Sunk};
use crate::transfer::source::Source;
use crate::transfer::stream::Stream;
use crate::work::budget::{Class, bytes_work};
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Images {
    pub source: Source,
    catch_up: Option<Box<CatchUp>>,
    stage: Stage,
    /// Only while it asks.
    stream: Option<Box<Stream>>,
    /// It has had streamed pieces since its last image. If those came to nothing, it asks for no more.
    has_streamed: bool,
    need: Option<Box<Need>>,
    wait: Option<Box<Wait>>,
    sidelined: Option<Box<Sidelined>>,
    /// Rounds in a row that have come to nothing, and when the next may begin.
    failures: u32,
    rests_until: Millis,
    /// The index at which the holders last differed with no leader's choice, and since when they have.
    contested: (Index, Millis),
    /// Where its log ended when an asker first knew of a later commit, and when that was.
    trailing: Option<(Index, Millis)>,
    /// A leader's commit, and since when it has been asked for an image beyond that.
    uncommitted: Option<(Index, Millis)>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// It waits for its rest to end, and then for its turn at the node's intake.
    Wanted {
        queued_at: Option<Millis>,
    },
    Asking(Box<Round>),
    Pulling(Box<Round>, Box<Receiver>),
    Replaying(Box<Round>, Box<Replay>),
}

/// Only an image can take the copy past its commit index.
struct Need {
    commit: Index,
    has_asked: bool,
    /// When it last got a piece, or said that it gets none. Its waits for a turn at the intake move this on.
    moved_at: Millis,
}

impl Images {
    /// Whether it waits for an image or for missed entries, or is taking them.
    pub fn is_pulling(&self) -> bool {
        self.catch_up.is_some() || self.is_past_catching_up()
    }

    pub fn is_past_catching_up(&self) -> bool {
        !matches!(self.stage, Stage::Idle | Stage::Replaying(..))
    }

    /// Whether it has a use for a turn at the node's intake.
    pub fn needs_intake(&self) -> bool {
        self.catch_up.is_some()
            || matches!(
                self.stage,
                Stage::Wanted { queued_at: Some(_) } | Stage::Asking(_) | Stage::Pulling(..)
            )
    }

    /// Its wait for a second source, unless operators have signed for the one or that is silent too.
    pub fn unsigned_wait(&self, copy: &State, env: &Env) -> Option<&Wait> {
        self.wait.as_deref().filter(|it| it.lasts(copy) && it.is_unsigned(env))
    }

    /// Whether it needs an image, and waits for a silent voter that it has not given up.
    pub fn lacks_a_source(&self, copy: &State, env: &Env) -> bool {
        self.need.as_ref().is_some_and(|need| need.commit == copy.raft.commit().index)
            && !matches!(self.stage, Stage::Pulling(..))
            && !Round::could_succeed(copy, false, env)
    }

    fn permitted_source(&self, copy: &State, env: &Env) -> Option<Seat> {
        let wait = self.wait.as_ref().filter(|it| it.lasts(copy) && it.is_permitted(env));
        wait.map(|it| it.source).or(env.local.permit.last_source(copy.range()))
    }

    /// Raft cannot go on from what `origin` has in memory.
    pub fn fetch_from(&mut self, copy: &mut State, origin: Seat, turn: &mut Turn) {
        if copy.is_whole() {
            if !matches!(self.stage, Stage::Replaying(..)) {
                self.enter(Stage::Idle, turn);
            }
            self.catch_up = Some(Box::new(CatchUp::new(copy, origin, turn.env)));
            turn.out.push(Action::AwaitIntake(Lane::Entries));
            turn.out.need(Duty::Tick);
        } else {
            self.want(copy, turn);
        }
    }

    pub fn want(&mut self, copy: &mut State, turn: &mut Turn) {
        let (commit, moved_at) = (copy.raft.commit().index, turn.env.now());
        self.catch_up = None;
        self.enter(Stage::Wanted { queued_at: None }, turn);
        self.need.take_if(|need| need.commit != commit);
        self.need.get_or_insert_with(|| Box::new(Need { commit, has_asked: false, moved_at }));
        self.report_stall(copy, turn);
        self.queue(copy, turn);
    }

    pub fn queue_again(&mut self, copy: &mut State, turn: &mut Turn) {
        if matches!(self.stage, Stage::Asking(_) | Stage::Pulling(..)) {
            self.has_streamed &= self.stream.is_none();
            self.want(copy, turn);
        }
    }

    /// Ends any round that is under way.
    fn enter(&mut self, stage: Stage, turn: &mut Turn) {
        self.stream = None;
        match std::mem::replace(&mut self.stage, stage) {
            Stage::Asking(round) | Stage::Pulling(round, _) | Stage::Replaying(round, _) => {
                round.release(None, turn.env, turn.out)
            }
            Stage::Wanted { queued_at: Some(since) } => {
                self.need.iter_mut().for_each(|need| need.moved_at += turn.env.now() - since)
            }
            Stage::Idle | Stage::Wanted { queued_at: None } => {}
        }
    }

    fn queue(&mut self, copy: &mut State, turn: &mut Turn) {
        let rests = self.unsigned_wait(copy, turn.env).is_some_and(|wait| wait.rests(copy, turn.env));
        let Stage::Wanted { queued_at: queued_at @ None } = &mut self.stage else { return };
        if rests || !Round::could_succeed(copy, false, turn.env) {
            self.abandon(copy, turn);
        } else if turn.env.now() >= self.rests_until {
            *queued_at = Some(turn.env.now());
            turn.out.push(Action::AwaitIntake(Lane::Images));
        } else {
            turn.out.need(Duty::Tick);
        }
    }

    /// Gives up its turn. Raft asks again in due course.
    pub fn abandon(&mut self, copy: &mut State, turn: &mut Turn) {
        if self.is_pulling() {
            copy.raft.abandon_image();
        }
        self.catch_up = None;
        self.enter(Stage::Idle, turn);
        turn.out.need(Duty::TickLater);
    }

    fn fail(&mut self, copy: &mut State, turn: &mut Turn) {
        self.rests_until = turn.env.after_about(ROUND_RETRY.wait_ms(self.failures));
        self.failures = self.failures.saturating_add(1);
        self.abandon(copy, turn);
    }

    pub fn expects_missed(&self, from: Seat, nonce: u64) -> bool {
        self.catch_up.as_ref().is_some_and(|catch_up| catch_up.expects(from, nonce))
    }

    /// Whether the slice that it expects is only to be hashed.
    pub fn is_previewing(&self) -> bool {
        self.catch_up.as_ref().is_some_and(|catch_up| catch_up.is_previewing())
    }

    /// A slice has come when the copy knew its log to be committed through `before`. Raft has taken what it could.
    pub fn note_missed(&mut self, copy: &mut State, before: Index, slice: &Slice, turn: &mut Turn) {
        turn.out.push(Action::CaughtUp(slice.entries.bytes().len()));
        let progress =
            self.catch_up.as_mut().map(|it| it.note_answer(copy, before, slice, turn.env, turn.out));
        self.follow_catch_up(copy, progress, turn);
    }

    fn follow_catch_up(&mut self, copy: &mut State, progress: Option<Progress>, turn: &mut Turn) {
        match progress {
            Some(Progress::GoingOn) => turn.out.need(Duty::Tick),
            Some(Progress::Over) => {
                self.catch_up = None;
                copy.raft.end_catch_up(turn.env, &mut turn.out.raft)
            }
            Some(Progress::NeedsImage) => self.want(copy, turn),
            None => {}
        }
    }

    pub fn tick(&mut self, copy: &mut State, turn: &mut Turn) {
        let (env, commit) = (turn.env, copy.raft.heard_commit());
        self.source.expire(env);
        self.hash(turn);
        self.stand_aside(copy, turn);
        let progress = self.catch_up.as_mut().map(|catch_up| catch_up.tick(copy, env));
        self.follow_catch_up(copy, progress, turn);
        match &mut self.stage {
            Stage::Idle => {}
            Stage::Wanted { .. } => self.queue(copy, turn),
            Stage::Asking(_) => self.decide(copy, turn),
            Stage::Pulling(round, receiver) => {
                round.ask(env, turn.out);
                if !receiver.tick(env) {
                    self.fail(copy, turn);
                }
                self.report_stall(copy, turn);
            }
            Stage::Replaying(round, replay) => {
                if replay.is_news(commit, copy.raft.following(env).is_some(), env.now()) {
                    copy.raft.following(env).into_iter().for_each(|leader| round.include(leader));
                    round.release(Some(commit), env, turn.out);
                }
            }
        }
        if matches!(self.stage, Stage::Asking(_) | Stage::Pulling(..) | Stage::Replaying(..)) {
            turn.out.need(Duty::Tick);
        } else if !self.source.is_empty() {
            turn.out.need(Duty::TickLater);
        }
    }

    fn report_stall(&mut self, copy: &State, Turn { env, out, .. }: &mut Turn) {
        if let Some(need) = self.need.as_mut().filter(|need| env.now() - need.moved_at >= STALLED_IMAGE_MS) {
            need.moved_at = env.now();
            out.report(self.held(copy, env));
        }
    }

    fn held(&self, copy: &State, env: &Env) -> Report {
        let detail = match self.unsigned_wait(copy, env) {
            Some(wait) => format!(
                "its copy here can get its data only from {}, and waits for a second source or for `draft vouch`",
                env.chain.charter().name(wait.source.node)
            ),
            None => format!("its copy here has had no piece of an image for {} s", STALLED_IMAGE_MS / 1000),
        };
        copy.report(Kind::RepairHeld, None, detail)
    }

    /// It has its turn at the node's intake. Gives the summary of a streamed image that it is ready to [take on](Self::begin_streamed).
    pub fn pull(&mut self, copy: &mut State, turn: &mut Turn) -> Option<(ProcessId, Box<Summary>)> {
        let env = turn.env;
        let is_agreed = matches!(self.stage, Stage::Pulling(..));
        if self.stand_aside(copy, turn) || (is_agreed && self.goes_on_weighing(turn)) {
            return None;
        }
        self.catch_up.iter_mut().for_each(|catch_up| catch_up.pull(copy, env, turn.out));
        match &mut self.stage {
            Stage::Wanted { .. } => {
                self.need.iter_mut().for_each(|need| need.has_asked = true);
                let mut round = Box::new(Round::new(copy, false, env));
                round.ask(env, turn.out);
                self.enter(Stage::Asking(round), turn);
                self.note_asked(env);
                self.begin_stream(copy, turn);
                turn.out.need(Duty::Tick);
            }
            Stage::Asking(round) => self.stream.iter_mut().for_each(|it| it.allow(round, env, turn.out)),
            Stage::Pulling(round, receiver) => {
                if let Some(summary) = receiver.proved_summary() {
                    let holder = round.manifests().find(|(_, it)| it.hash == receiver.manifest.hash);
                    return Some((holder.map_or(env.me, |(seat, _)| seat.node), Box::new(summary.clone())));
                }
                receiver.ask(env, turn.out);
                sink(receiver, turn);
            }
            _ => {}
        }
        None
    }

    pub fn handle_offer(
        &mut self,
        copy: &mut State,
        (from, nonce): (Seat, u64),
        (commit, offer): (Position, Offer),
        turn: &mut Turn,
    ) {
        match &mut self.stage {
            Stage::Asking(round) if round.hold.nonce == nonce => {
                // A holder may have applied an entry on this copy's word, which a restart has kept from the leader. The
                // holders agree only once this copy has passed that entry again.
                if !copy.is_whole() {
                    copy.raft.hear_commit(commit, turn.env, &mut turn.out.raft);
                }
                round.note_offer(from, commit, offer, turn.env);
                self.decide(copy, turn);
            }
            Stage::Pulling(round, receiver) if round.hold.nonce == nonce && round.asks(from) => {
                receiver.note_offer(from, offer);
                // One that the holder's manifest has overtaken would undo the agreement.
                let is_overtaken = matches!(offer, Offer::Waiting | Offer::Hashing)
                    && matches!(round.offer_of(from), Offer::Manifest(_));
                if offer != Offer::Refused && !is_overtaken {
                    round.note_offer(from, commit, offer, turn.env)
                }
            }
            Stage::Replaying(round, replay) if round.hold.nonce == nonce => {
                let is_newest = copy.raft.following(turn.env).is_none_or(|leader| leader == from);
                // Nothing else keeps entries for a learner that falls behind again. A slow copy would do so before
                // its move's last step too.
                if is_newest
                    && copy.shape().learner != Some(copy.raft.me())
                    && (copy.shape().has_equal_votes() || !replay.is_long(turn.env.now()))
                    && copy.raft.is_ready()
                    && self.catch_up.is_none()
                    && copy.raft.log().last() >= commit
                {
                    self.enter(Stage::Idle, turn);
                } else if self.catch_up.is_some()
                    && copy.raft.following(turn.env) == Some(from)
                    && Round::heard(copy, turn.env) > 1
                    && replay.is_slower_than_an_image(commit.index, turn.env.now())
                {
                    self.want(copy, turn);
                }
            }
            _ => {}
        }
    }

    /// Acts on the offers so far.
    fn decide(&mut self, copy: &mut State, turn: &mut Turn) {
        let permitted = self.permitted_source(copy, turn.env);
        let (env, Stage::Asking(round)) = (turn.env, &mut self.stage) else { return };
        let (manifest, leader) = (round.choose(copy, permitted, env), copy.leader(env));
        self.stream.iter_mut().for_each(|stream| stream.tick(round, env, turn.out));
        let stream = self.stream.as_deref();
        let goes_on = match manifest {
            Some(_) => stream.is_some_and(Stream::is_flowing),
            None => round.goes_on(copy, env) || stream.is_some_and(|it| it.awaits_a_holder(round, env)),
        };
        if goes_on {
            round.ask(env, turn.out);
            // It has chosen the index itself.
            if self.stream.take_if(|it| it.nonce != round.hold.nonce).is_some() {
                self.begin_stream(copy, turn);
            }
            return;
        }
        if let Some(leader) = leader.filter(|_| agreement::differ(&round.words(copy, env))) {
            turn.out.send(leader, Body::Image(ImageNote::Differ));
        }
        // A range that has only lost its leader for a moment needs no copy without data to commit.
        let contested = round.contested(copy, env).filter(|manifest| {
            if self.contested.0 != manifest.at {
                self.contested = (manifest.at, env.now());
            }
            env.now() - self.contested.1 >= env.learner_patience_ms()
        });
        let Some(manifest) = manifest.or(contested) else {
            let source = round.single_source(copy, env);
            source.iter().for_each(|source| turn.out.push(Action::Probe(source.node)));
            if source.is_some_and(|source| Wait::note(&mut self.wait, copy, source, round, env)) {
                turn.out.report(self.held(copy, env));
            }
            return self.fail(copy, turn);
        };
        self.wait.take_if(|_| permitted.is_none());
        // The leader has the most else to do.
        let mut sources = Vec::from_iter(
            round.manifests().filter(|(_, it)| it.hash == manifest.hash).map(|(seat, _)| seat),
        );
        // And a stream's sender has been too slow or has lied, if anything is left to pull.
        let sender = stream.map(|it| it.sender);
        sources.sort_by_key(|seat| (Some(*seat) != sender, Some(*seat) != leader));
        let mut receiver = Box::new(Receiver::new(round.hold.nonce, manifest, sources));
        self.stream.take().into_iter().for_each(|it| it.hand_over(&mut receiver, round, turn.out));
        if let Stage::Asking(mut round) = std::mem::take(&mut self.stage) {
            // Manifests can overtake the leader's choice, and a new leader must not choose again.
            round.hold.at.get_or_insert(manifest.at);
            self.stage = Stage::Pulling(round, receiver);
            self.weigh(copy, manifest, turn);
        }
    }

    /// Returns whether the piece is taken. `is_blocked` says that another copy here still owns some of its keys.
    pub fn handle_piece(
        &mut self,
        (copy, tail): (&mut State, &mut Tail),
        (from, piece): (ProcessId, Piece),
        is_blocked: bool,
        turn: &mut Turn,
    ) -> bool {
        // A forgery is reported even if no one has asked for it.
        let is_genuine = piece.summary.as_ref().is_none_or(|summary| {
            summary.shape.range == copy.range()
                && (self.is_pulling() || copy.latest().has_voter(from))
                && verify::is_genuine_image(from, summary, turn.env, &mut turn.out.list)
        });
        if self.stream.is_some() {
            return is_genuine && self.handle_streamed(copy, from, piece, turn);
        }
        let Stage::Pulling(_, receiver) = &mut self.stage else { return false };
        turn.env.budgets.charge(Class::Upkeep, bytes_work(piece.items.len()));
        if !receiver.admit(from, piece) {
            return false;
        }
        // One that has come early counts against the rate of repair too.
        let Some(mut piece) = receiver.next_proved() else { return true };
        let is_possible = is_genuine && !is_blocked;
        if piece.summary.take().is_some_and(|it| !self.take_on((copy, tail), it, is_possible, turn)) {
            return false;
        }
        self.receive(copy, Some(piece), turn);
        true
    }

    /// Begins the agreed image that has this summary, or ends the round. Returns whether its rows are wanted.
    fn take_on(
        &mut self,
        (copy, tail): (&mut State, &mut Tail),
        summary: Summary,
        is_possible: bool,
        turn: &mut Turn,
    ) -> bool {
        let permitted = self.permitted_source(copy, turn.env);
        let Stage::Pulling(round, receiver) = &mut self.stage else { return false };
        // What let it take one source's image may have changed since it chose.
        let chosen = round.choose(copy, permitted, turn.env).filter(|it| it.hash == receiver.manifest.hash);
        let is_chosen = chosen.map(|chosen| receiver.manifest = chosen).is_some();
        // One of two that differ cannot overrule what this copy has committed.
        let (at, commit) = (summary.applied, copy.raft.commit());
        let is_contested = self.contested.0 == at.index
            && round.contested(copy, turn.env).is_some()
            && (at == commit || at.index > commit.index);
        // Its move has not begun, or it has been removed, so it holds nothing up.
        if is_chosen && summary.shape.members().all(|seat| seat != copy.raft.me()) {
            self.need.iter_mut().for_each(|need| need.moved_at = turn.env.now());
        }
        if !is_possible || !(is_chosen || is_contested) || !is_needed(copy, tail, &summary, turn) {
            self.fail(copy, turn);
            return false;
        }
        let is_sidelined = sidelined::explains(self.sidelined.as_deref(), copy, turn.env);
        if is_sidelined && is_chosen && receiver.manifest.is_checked {
            trash::erase(&copy.shape().span, turn.store, turn.env);
        }
        begin(copy, summary, receiver, turn);
        self.wait.iter_mut().for_each(|wait| wait.last = copy.raft.log().last());
        if !is_chosen {
            copy.raft.keep_only_log(&mut turn.out.raft);
            self.fail(copy, turn);
            return false;
        }
        if !receiver.manifest.is_checked {
            let detail = "it has taken data from the only copy that is left, and keeps what it had before";
            turn.out.report(copy.report(Kind::SingleSource, turn.env.me, detail.into()));
        }
        true
    }

    fn receive(&mut self, copy: &mut State, piece: Option<Piece>, turn: &mut Turn) {
        let Stage::Pulling(round, receiver) = &mut self.stage else { return };
        round.hold.pulled_bytes += piece.map_or(0, |piece| receiver.receive(piece, turn.env)) as u64;
        if !copy.summary.sessions.take_back(std::mem::take(&mut receiver.replies)) {
            return self.fail(copy, turn);
        }
        sink(receiver, turn);
        let (commit, moved_at) = (copy.raft.commit().index, turn.env.now());
        self.need = Some(Box::new(Need { commit, has_asked: true, moved_at }));
        turn.out.need(Duty::Save);
    }

    pub fn install(&mut self, copy: &mut State, sunk: Sunk, turn: &mut Turn) {
        let Stage::Pulling(_, receiver) = &mut self.stage else { return self.note_staged(copy, sunk, turn) };
        match receiver.install(sunk, turn.store, turn.env, turn.out) {
            Installed::Part if turn.store.pressure() == Pressure::Low => sink(receiver, turn),
            Installed::Image => {
                if let Stage::Pulling(round, receiver) = std::mem::take(&mut self.stage) {
                    let replay = Replay::new(receiver.manifest.at, round.began_at, turn.env.now());
                    (self.stage, self.failures) = (Stage::Replaying(round, Box::new(replay)), 0);
                    (self.need, self.wait, self.has_streamed) = (None, None, false);
                }
                self.sidelined = None;
                tracing::info!(range = copy.range().0, "image taken");
                copy.raft.finish_image(&mut turn.out.raft);
            }
            Installed::Failed => self.fail(copy, turn),
            Installed::Part => {}
        }
    }
}

fn sink(receiver: &mut Receiver, turn: &mut Turn) {
    let task = receiver.sink(turn.store, turn.env);
    turn.spawn(task, Finished::Sunk);
}

/// Whether the copy should now give up what it has for the agreed image with this summary.
fn is_needed(copy: &mut State, tail: &mut Tail, summary: &Summary, turn: &mut Turn) -> bool {
    let (at, log) = (summary.applied, copy.raft.log());
    // Its own log may have a split, whose upper half the image lacks. So it first applies all that it can.
    let own = (copy.raft.commit().index + 1..=log.last().index.min(at.index)).rev();
    // A leader that lies can give other entries under the same terms. Terms must do only for those of earlier releases.
    let is_true = |it: &Link| {
        *it == summary.link()
            || summary.splits.contains(it)
            || (it.hash == UNCHAINED && summary.history.has_committed(it.at))
    };
    if let Some(committed) = own.filter_map(|index| log.link_at(index)).find(is_true) {
        copy.raft.learn_commit(committed.at, turn.env, &mut turn.out.raft);
    }
    let commit = copy.raft.commit();
    let is_overruled = at.term > commit.term && at.index <= commit.index;
    let is_ahead = if copy.is_whole() { at.index > commit.index } else { at.index >= commit.index };
    if !(is_ahead || is_overruled)
        || (copy.is_whole() && copy.applied() < commit.index && !copy.is_settled())
        || !tail.handle_history(copy, (None, &summary.history), turn.out)
    {
        return false;
    }
    turn.spawned.is_overruled |= is_overruled;
    // Entries from before the copy had its seat bear no seals for it.
    !is_overruled && at.index < MAX_INDEX && summary.shape.members().any(|seat| seat == copy.raft.me())
}

/// Takes on the image's state, apart from its rows.
fn begin(copy: &mut State, summary: Summary, receiver: &mut Receiver, Turn { env, out, .. }: &mut Turn) {
    tracing::info!(range = copy.range().0, "image begun");
    if copy.owns_keys() && summary.shape.span != copy.shape().span {
        out.push(Action::Discard(copy.shape().span.clone()));
        // A disk that has failed skips a split through no leader's doing, and may have lost the child's entries too.
        if copy.raft.is_ready() {
            out.push(Action::NoteSkipped(copy.shape().span.clone()));
        }
    }
    let (own, ended): (Vec<_>, Vec<_>) =
        env.local.versions.within(&summary.shape.span).partition(|it| summary.disputes.contains(it));
    receiver.spared = own.into_iter().map(|dispute| dispute.row.clone()).collect();
    ended.into_iter().for_each(|dispute| out.push(Action::UnmarkVersion(Box::new(dispute.clone()))));
    // Without a version of a disputed row, it could side with a copy that has lost the row.
    let is_checked = receiver.manifest.is_checked && receiver.spared.len() == summary.disputes.len();
    receiver.begin(&summary.shape.span);
    inherit::image(copy, summary, is_checked, env, out);
}
