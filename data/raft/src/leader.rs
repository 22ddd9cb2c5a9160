//! The leader's side of replication: what each follower holds, what to send it, and what is committed.

use countersign_types::order::Seat;
use countersign_types::wire::raft::{Appended, Index, RaftMessage, SliceView};
use countersign_types::{Millis, ProcessId};
use smallvec::SmallVec;

use crate::environment::{Environment, NextTick, Output, Outputs};
use crate::limits::{BUNDLE_BYTES, SLICE_BYTES, Timer};
use crate::members::Change;
use crate::state::State;

/// What the leader knows of one follower.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Progress {
    seat: Seat,
    /// Its log matches through this index, durably.
    matched: Index,
    /// The last index sent.
    sent: Index,
    /// The last index that was sent early, and need not be sent again.
    early: Index,
    commit: Index,
    ready: bool,
    /// While set, one slice at a time is sent, and this is the index that it follows.
    probing: Option<Index>,
    /// When it was last sent something while idle, or last made progress.
    active_at: Millis,
}

impl Progress {
    /// Sends what follows `sent`, up to `shown`. With no bytes allowed, that tells the follower the commit
    /// index and asks where it stands.
    fn send<C: Change>(
        &mut self,
        state: &State<C>,
        shown: Index,
        max_bytes: usize,
        now: Millis,
        out: &mut impl Outputs,
    ) {
        // A follower that lacks the oldest entry here could use none of those that follow.
        let max_bytes = if self.sent < state.log.base().index { 0 } else { max_bytes };
        if self.probing.is_some() {
            self.early = 0;
        }
        let (run, last) = state.log.run(self.sent.max(self.early.min(shown)), shown, max_bytes);
        let slice =
            SliceView { commit: state.commit.index, held: state.held.0, ..run.with(run.entries[..].into()) };
        // A new entry was made in this very turn. One that a follower has missed may have lain for long.
        if self.probing.is_some() && !state.check_own(&slice, out) {
            return;
        }
        if self.matched >= self.sent || self.probing.is_some() || max_bytes == 0 {
            self.active_at = now;
        }
        self.sent = last;
        if self.probing.is_some() || self.sent < shown {
            self.probing = Some(slice.after.index);
        }
        out.append(self.seat, state.term, slice);
    }

    /// Sends the follower what it lacks, unless it has yet to answer a probe.
    #[inline]
    fn stream<C: Change>(
        &mut self,
        state: &State<C>,
        shown: Index,
        env: &dyn Environment,
        out: &mut impl Outputs,
    ) {
        if self.probing.is_none() && self.sent < shown && self.is_worth_sending(state, env) {
            self.send(state, shown, SLICE_BYTES, env.now(), out);
        }
    }

    /// A voter that keeps pausing gets entries meanwhile, if there is no majority without it. Any other that is silent or
    /// unhealthy is only asked for notes. One whose disk has hung would answer entries, and so never stay shut out.
    #[inline]
    fn is_worth_sending<C: Change>(&self, state: &State<C>, env: &dyn Environment) -> bool {
        env.hears(self.seat.node) || (env.expects(self.seat.node) && !state.hears_majority(env))
    }

    fn is_behind(&self, shown: Index, changed: Index) -> bool {
        self.matched < shown || !self.ready || self.commit < changed
    }
}

/// A transfer of leadership.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Transfer {
    to: Seat,
    until: Millis,
    is_sent: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Leader {
    followers: SmallVec<[Progress; 3]>,
    /// Entries after this have not been written. They gather until the end of the turn.
    pub flushed: Index,
    /// Followers are sent entries only through this one. Of its own term, those are the ones on its disk: a follower must
    /// not promise an entry that a crash could take from its leader, or no later leader might have it.
    shown: Index,
    /// The commit index when that last passed a change of members. A follower is not fit to stand in for another until it
    /// knows of that, so it must not be left to the next notice, which a large cluster sends only after a minute.
    pub changed: Index,
    transfer: Option<Transfer>,
}

impl Leader {
    pub fn new<C: Change>(state: &State<C>, now: Millis) -> Self {
        let flushed = state.log.last().index;
        let mut leader =
            Self { followers: SmallVec::new(), flushed, shown: flushed, changed: 0, transfer: None };
        leader.track_members(state, now);
        leader
    }

    /// For the upper half of a split. Its followers are asked where they stand if no entry comes first.
    pub fn for_child<C: Change>(&self, child: &State<C>, now: Millis) -> Self {
        let mut leader = Self::new(child, now);
        leader.followers.iter_mut().for_each(|progress| progress.ready = self.is_ready(progress.seat.node));
        leader
    }

    /// Makes the followers those of the latest membership.
    pub fn track_members<C: Change>(&mut self, state: &State<C>, now: Millis) {
        let members = || state.members.latest().members().filter(|seat| seat.node != state.me.node);
        self.followers.retain(|progress| members().any(|seat| seat == progress.seat));
        for seat in members() {
            if self.follower(seat.node).is_none() {
                let (sent, active_at) = (self.shown, now);
                let progress = Progress {
                    seat,
                    matched: 0,
                    sent,
                    early: 0,
                    commit: 0,
                    ready: false,
                    probing: None,
                    active_at,
                };
                self.followers.push(progress);
            }
        }
    }

    fn follower(&self, node: ProcessId) -> Option<&Progress> {
        self.followers.iter().find(|progress| progress.seat.node == node)
    }

    fn follower_mut(&mut self, seat: Seat) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|progress| progress.seat == seat)
    }

    pub fn matched(&self, node: ProcessId) -> Index {
        self.follower(node).map_or(0, |progress| progress.matched)
    }

    pub fn is_ready(&self, node: ProcessId) -> bool {
        self.follower(node).is_some_and(|progress| progress.ready)
    }

    /// The follower that gets nothing for now.
    #[inline]
    fn spared<C: Change>(&self, state: &State<C>, env: &dyn Environment) -> Option<Seat> {
        let mut seats = env.is_apart().then_some(&self.followers).into_iter().flatten().map(|it| it.seat);
        seats.find(|seat| state.spares(seat.node, |node| self.is_ready(node), env))
    }

    pub fn holds(&self, node: ProcessId, index: Index) -> bool {
        self.is_ready(node) && self.matched(node) >= index
    }

    /// The most that any follower has said that it has committed.
    pub fn followers_commit(&self) -> Index {
        self.followers.iter().map(|it| it.commit).max().unwrap_or(0)
    }

    /// Has the new entries written.
    pub fn flush<C: Change>(&mut self, state: &State<C>, out: &mut impl Outputs) {
        let last = state.log.last_link();
        if std::mem::replace(&mut self.flushed, last.at.index) < last.at.index {
            out.push(Output::Sync(state.term, last));
        }
    }

    /// Sends the entries that its disk is taking to the followers that keep up, so that their syncs overlap its own.
    #[inline]
    pub fn send_early<C: Change>(&mut self, state: &State<C>, env: &dyn Environment, out: &mut impl Outputs) {
        for progress in &mut self.followers {
            let after = progress.sent.max(progress.early);
            if progress.ready
                && progress.probing.is_none()
                && (self.shown..self.flushed).contains(&after)
                && state.log.term_at(progress.matched) == Some(state.term)
                && env.hears(progress.seat.node)
                && !env.is_out(progress.seat.node)
            {
                let (run, last) = state.log.run(after, self.flushed, SLICE_BYTES);
                let slice = run.with(run.entries[..].into());
                out.early(progress.seat, state.term, SliceView { commit: state.commit.index, ..slice });
                progress.early = last;
            }
        }
    }

    /// Its own disk has the entries through `index`, so the followers may have them too.
    #[inline]
    pub fn handle_synced<C: Change>(
        &mut self,
        state: &State<C>,
        index: Index,
        env: &dyn Environment,
        out: &mut impl Outputs,
    ) {
        self.shown = self.shown.max(index);
        let spared = self.spared(state, env);
        for progress in self.followers.iter_mut().filter(|it| Some(it.seat) != spared) {
            progress.stream(state, self.shown, env, out);
        }
    }

    pub fn handle_appended<C: Change>(
        &mut self,
        state: &State<C>,
        from: Seat,
        Appended { index, commit, ready, .. }: Appended,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        let shown = self.shown;
        if let Some(progress) = self.follower_mut(from).filter(|_| index <= shown) {
            // A word about earlier entries must not put off the repeat of a probe that has been dropped.
            if index > progress.matched && progress.probing.is_none_or(|after| index > after) {
                progress.active_at = env.now();
            }
            progress.matched = progress.matched.max(index);
            // A follower that was busy has dropped the probe, and would fall behind again before the next.
            let is_back = ready && !progress.ready && progress.probing.is_some() && index == progress.matched;
            if index >= progress.sent || is_back {
                (progress.sent, progress.probing) = (index, None);
            }
            progress.commit = commit;
            if !std::mem::replace(&mut progress.ready, ready) && ready {
                out.push(Output::Progress);
            }
            progress.stream(state, shown, env, out);
        }
    }

    pub fn handle_rejected<C: Change>(
        &mut self,
        state: &State<C>,
        from: Seat,
        (after, hint): (Index, Index),
        now: Millis,
        out: &mut Vec<Output>,
    ) {
        let shown = self.shown;
        // One gap makes the follower reject every slice behind it, and only the first needs an answer.
        if let Some(progress) = self.follower_mut(from).filter(|p| p.probing.is_none_or(|at| at == after)) {
            progress.sent = hint.min(shown);
            // Its disk may have been rolled back.
            progress.matched = progress.matched.min(progress.sent);
            progress.probing = Some(progress.sent);
            // One that had room for only a part of the last slice would drop most of another.
            progress.send(state, shown, if hint < after { SLICE_BYTES } else { BUNDLE_BYTES }, now, out);
        }
    }

    pub fn handle_busy(&mut self, from: Seat) {
        if let Some(progress) = self.follower_mut(from) {
            (progress.probing, progress.ready) = (Some(progress.sent), false);
        }
    }

    /// Tells a copy that has restarted, or lost track, who leads. What it acknowledged before is void.
    pub fn reintroduce<C: Change>(&mut self, state: &State<C>, to: Seat, now: Millis, out: &mut Vec<Output>) {
        let shown = self.shown;
        if let Some(progress) = self.follower_mut(to) {
            (progress.matched, progress.commit, progress.ready) = (0, 0, false);
            progress.send(state, shown, 0, now, out);
        }
    }

    /// The last index that may be committed by counting its copies, if that is not committed yet.
    ///
    /// The leader's own copy is always one of them, since it counts no acknowledgement beyond `shown`. A follower that has
    /// forgotten one looks for the entry on the leader's disk, and may go on without the other followers. See `recovery`.
    pub fn committable<C: Change>(&self, state: &State<C>) -> Option<Index> {
        let shape = state.members.latest();
        let held = |node| if node == state.me.node { self.shown } else { self.matched(node) };
        let indexes = shape.voters.iter().map(|seat| held(seat.node));
        let is_new = |&index: &Index| index > state.commit.index;
        let index =
            indexes.filter(is_new).filter(|&index| shape.is_quorum(|node| held(node) >= index)).max()?;
        // An earlier term's entry may be on a majority and still be replaced, until one of this term is.
        (state.log.term_at(index) == Some(state.term)).then_some(index)
    }

    /// The last index that every voter is known to have on its disk.
    pub fn held_by_all<C: Change>(&self, state: &State<C>) -> Index {
        let voters = self.followers.iter().filter(|it| state.members.latest().learner != Some(it.seat));
        voters.map(|it| it.matched).fold(state.commit.index, Index::min)
    }

    /// Tells the followers the commit index now, rather than with the next entry. One whose disk has hung would answer,
    /// and so never stay shut out.
    pub fn announce_commit<C: Change>(
        &mut self,
        state: &State<C>,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        let spared = self.spared(state, env);
        let is_due = |it: &&mut Progress| {
            it.commit < state.commit.index && env.hears(it.seat.node) && Some(it.seat) != spared
        };
        for progress in self.followers.iter_mut().filter(is_due) {
            progress.send(state, self.shown, 0, env.now(), out);
        }
    }

    pub fn is_transferring(&self) -> bool {
        self.transfer.is_some()
    }

    pub fn begin_transfer(&mut self, to: Seat, env: &dyn Environment) {
        self.transfer = Some(Transfer { to, until: env.deadline(Timer::Transfer), is_sent: false });
    }

    /// Lets the successor stand once it holds the whole log, and no entry is in doubt.
    #[inline]
    pub fn continue_transfer<C: Change>(
        &mut self,
        state: &State<C>,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        let last = state.log.last().index;
        if let Some(Transfer { to, is_sent: false, .. }) = self.transfer
            && state.commit.index == last
            && self.matched(to.node) == last
        {
            self.end_transfer(state, to, env, out);
        }
    }

    pub fn end_transfer<C: Change>(
        &mut self,
        state: &State<C>,
        to: Seat,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        self.transfer = Some(Transfer { to, until: env.deadline(Timer::Transfer), is_sent: true });
        state.send(to, RaftMessage::TimeoutNow, out);
    }

    /// It goes by what the followers lack. Those that cannot be heard are left until they can be.
    pub fn next_tick(&self, commit: Index, env: &dyn Environment) -> NextTick {
        let any = |lags: &dyn Fn(&Progress) -> bool| {
            self.followers.iter().any(|progress| lags(progress) && env.hears(progress.seat.node))
        };
        if self.is_transferring() {
            NextTick::Soon
        } else if any(&|progress| progress.is_behind(self.shown, self.changed)) {
            NextTick::Later
        } else if any(&|progress| progress.commit < commit) {
            NextTick::ForNotice
        } else {
            NextTick::Never
        }
    }

    /// Prompts the followers that lag, and gives up a transfer that has run out of time.
    pub fn tick<C: Change>(&mut self, state: &State<C>, env: &dyn Environment, out: &mut Vec<Output>) {
        let now = env.now();
        self.transfer.take_if(|transfer| now >= transfer.until);
        let spared = self.spared(state, env);
        for progress in
            self.followers.iter_mut().filter(|it| env.hears(it.seat.node) && Some(it.seat) != spared)
        {
            let is_behind = progress.is_behind(self.shown, self.changed);
            let is_overdue = is_behind && now - progress.active_at >= env.timeout(Timer::Resend);
            let period = |at: Millis| at / env.timeout(Timer::Notice);
            let is_notice_due = period(now) > period(progress.active_at) + 1;
            if is_overdue {
                out.push(Output::Probe(progress.seat.node));
            }
            if is_overdue || (is_notice_due && (is_behind || progress.commit < state.commit.index)) {
                progress.send(state, self.shown, 0, now, out);
            }
        }
    }
}
