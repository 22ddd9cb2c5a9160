//! How a copy that is far behind, or has no data, gets an image or the entries that it has missed.

use super::*;

impl<C: Change> Raft<C> {
    /// Another copy asks for an image, and has committed through `position`. This copy may not have heard
    /// that, even if it has just been elected, and it may need the asker before it can commit anything. But only
    /// a leader's own count commits an entry of its own term.
    pub fn hear_commit(&mut self, position: Position, env: &dyn Environment, out: &mut Vec<Output>) {
        if self.may_learn_commit(position) {
            self.state.heard_commit = self.state.heard_commit.max(position.index);
            self.review(env, out);
        }
    }

    /// The same, on more than one copy's word: that of operators, or of an agreed image whose hash the log holds.
    pub fn learn_commit(&mut self, position: Position, env: &dyn Environment, out: &mut Vec<Output>) {
        if self.may_learn_commit(position) {
            self.commit_through(position.index, env, out);
            self.review(env, out);
        }
    }

    fn may_learn_commit(&self, position: Position) -> bool {
        self.state.log.holds(position) && !(self.leads() && position.term == self.state.term)
    }

    /// The owner's data is not to be believed. The copy keeps its log and promises, and takes an image.
    pub fn discard_data(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        if self.state.data == Data::Whole {
            self.stand_down(env, out);
            self.state.data = Data::Partial;
            self.state.request_save(out);
        }
        if let Some(leader) = self.following(env) {
            self.state.request_image(leader, out);
        }
    }

    /// The owner cannot take an entry that `source` has sent, so the copy must get past it in another way.
    pub fn fall_behind(&mut self, source: Seat, out: &mut Vec<Output>) {
        self.state.request_image(source, out);
    }

    /// Its log may be the best, and then no one can be elected without its standing.
    pub(super) fn rebuild_without_leader(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        let due = *self.campaign_at.get_or_insert(env.deadline(Timer::Election));
        let heard: Vec<_> = self.state.other_voters().filter(|seat| env.hears(seat.node)).collect();
        if env.now() >= due + env.timeout(Timer::CatchUp) && !heard.is_empty() {
            self.campaign_at = None;
            self.state.request_image(heard[env.random() as usize % heard.len()], out);
        }
    }

    /// Takes committed entries from any copy, in place of the image that it has asked for. They are in every later
    /// leader's log, so whatever they replace was never going to be committed.
    pub fn take_committed(
        &mut self,
        (from, term): (Seat, Term),
        slice: &Slice,
        check: impl FnMut(&Shape, &[u8]) -> Verdict<C>,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        self.observe_term(term, env);
        if self.state.awaits_image && !self.state.awaits_save && !self.leads() {
            self.state.accept(from, &slice.view(), check, out);
        }
        self.review(env, out);
    }

    /// Those entries have brought it up to date, or it can get no more for now.
    pub fn end_catch_up(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        self.abandon_image();
        self.recovery.check_caught_up(&self.state, env);
        self.greet_leader(env, out);
    }

    /// The first part of an image has come. It is of the state at `at`.
    pub fn begin_image(&mut self, link: Link, shape: Shape, env: &dyn Environment, out: &mut Vec<Output>) {
        self.stand_down(env, out);
        self.observe_term(link.at.term, env);
        let State { accounts, log, commit, .. } = &self.state;
        if !log.holds_link(&link) && (log.holds(link.at) || self.is_contradicted()) {
            self.state.hand_back(commit.index, out);
        }
        if accounts.passed.at.index >= link.at.index && accounts.passed.at > *commit && !log.holds_link(&link)
        {
            out.push(Output::DroppedPassed);
        }
        self.state.install(link, shape);
    }

    /// Goes on from the image that it has begun, but without its rows. The copy votes and takes entries, and applies
    /// none. That lets a range whose only holders differ commit their dispute, after which they can agree on an image.
    pub fn keep_only_log(&mut self, out: &mut Vec<Output>) {
        self.state.data = Data::OnlyLog;
        self.state.request_save(out);
    }

    pub fn finish_image(&mut self, out: &mut Vec<Output>) {
        (self.state.data, self.state.awaits_image) = (Data::Whole, false);
        self.state.request_save(out);
    }

    /// The copy asks for another in due course.
    pub fn abandon_image(&mut self) {
        self.state.awaits_image = false;
    }

    /// For a copy whose state the write-ahead log cannot explain.
    pub fn request_save(&mut self, out: &mut Vec<Output>) {
        self.state.request_save(out);
    }

    pub fn awaits_save(&self) -> bool {
        self.state.awaits_save
    }

    /// The state as of the latest [`Output::Save`] is durable.
    pub fn handle_saved(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        self.state.awaits_save = false;
        self.review(env, out);
        self.recovery.check_caught_up(&self.state, env);
        if self.state.has_log() {
            self.greet_leader(env, out);
        }
    }
}
