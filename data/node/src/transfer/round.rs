//! One round of asking the voters for their manifests at one index.
//!
//! The leader chooses its last index, which no voter has passed. If there is no leader, or that index does not commit,
//! the asker chooses the highest commit that it has heard of. So an image needs no entry, and a range that cannot
//! commit can still be copied.

use countersign_raft::{Data, Environment, Index, Position};
use countersign_types::Millis;
use countersign_types::order::{Seat, Voters};
use countersign_types::wire::image::{Hold, ImageNote, Manifest, Offer};
use countersign_types::wire::replica::Body;

use super::agreement::{self, Asker, Word};
use super::first_copy::{self, REBUILT_TERM};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;

pub struct Round {
    pub hold: Hold,
    pub began_at: Millis,
    /// Each copy that is asked, with its latest answer and its commit index then.
    answers: Vec<(Seat, Option<(Offer, Index)>)>,
    is_own_choice: bool,
    ask_at: Millis,
    /// When a voter last came closer to a manifest.
    moved_at: Millis,
    /// When it stops waiting for manifests that it can do without.
    ends_at: Option<Millis>,
}

/// A copy that is far behind knows only voters that may have left, so the map's count if they are newer.
pub fn voters(copy: &State, env: &Env) -> Voters {
    let recorded = env.recorded_voters(copy.range()).filter(|(version, _)| *version > copy.latest().version);
    recorded.map_or_else(|| copy.latest().voters.clone(), |(_, voters)| voters)
}

/// The other voters, and the destination of an open move, which may be one by an entry that the copy lacks.
///
/// A leader lacks none. If it asked a destination before adding it, that would begin to ask for images that it cannot use.
fn others(copy: &State, env: &Env) -> Voters {
    let mut seats = voters(copy, env);
    for &seat in env.chain.map().arriving(copy.range()) {
        if !seats.contains(&seat)
            && (!copy.raft.leads() || copy.latest().members().any(|member| member == seat))
        {
            seats.push(seat);
        }
    }
    seats.retain(|seat| seat.node != env.me);
    seats
}

/// Whether a round does without this voter. A check replaces no data, so there this node's own silence is enough.
fn does_without(seat: &Seat, is_check: bool, env: &Env) -> bool {
    if is_check { env.is_absent(seat.node) } else { env.is_lost_as_source(seat.node) }
}

impl Round {
    /// How many of the copies that it would ask can be heard.
    pub fn heard(copy: &State, env: &Env) -> usize {
        others(copy, env).iter().filter(|seat| env.hears(seat.node)).count()
    }

    /// Whether enough voters can be heard. Otherwise those that can would hash their data for nothing.
    pub fn could_succeed(copy: &State, is_check: bool, env: &Env) -> bool {
        let is_awaited =
            |seat: &Seat| seat.node != env.me && !env.hears(seat.node) && !does_without(seat, is_check, env);
        match Self::heard(copy, env) {
            0 => false,
            1 if is_check && (copy.is_checked() || !copy.is_accused()) => copy.is_checked(),
            1 => !voters(copy, env).iter().any(is_awaited),
            _ => true,
        }
    }

    pub fn new(copy: &State, is_check: bool, env: &Env) -> Self {
        let piece_bytes = if is_check { WALK_BYTES } else { env.local.piece_bytes } as u32;
        let (nonce, committed) = (env.random(), copy.raft.commit());
        let asked = others(copy, env).into_iter().chain(is_check.then(|| copy.raft.me()));
        Self {
            hold: Hold {
                nonce,
                at: None,
                piece_bytes,
                committed,
                pulled_bytes: 0,
                is_check,
                is_thorough: false,
            },
            began_at: env.now(),
            answers: asked.map(|seat| (seat, None)).collect(),
            is_own_choice: false,
            ask_at: 0,
            moved_at: env.now(),
            ends_at: None,
        }
    }

    /// The voters may change while the asker replays the log.
    pub fn include(&mut self, seat: Seat) {
        if !self.asks(seat) {
            self.answers.push((seat, None));
        }
    }

    pub fn asked(&self) -> impl Iterator<Item = Seat> {
        self.answers.iter().map(|(seat, _)| *seat)
    }

    pub fn asks(&self, seat: Seat) -> bool {
        self.answers.iter().any(|(other, _)| *other == seat)
    }

    /// Ends the holding of its image. The voters keep the entries after `replayed`.
    pub fn release(&self, replayed: Option<Index>, env: &Env, out: &mut Actions) {
        self.tell(ImageNote::Release { nonce: self.hold.nonce, replayed }, env, out);
    }

    fn tell(&self, note: ImageNote, env: &Env, out: &mut Actions) {
        let living = self.asked().filter(|seat| env.hears(seat.node) || !env.is_dead(seat.node));
        living.for_each(|seat| out.send(seat, Body::Image(note)));
    }

    /// Repeats the question if that is due, which also keeps the voters holding.
    pub fn ask(&mut self, env: &Env, out: &mut Actions) {
        if env.now() >= self.ask_at {
            self.ask_at = env.now() + env.peers.patience(ASK_HOLD_MS);
            // A deposed leader's choice may show only in a manifest. If the next chose again, an image would come in vain.
            let offered = self.manifests().map(|(_, it)| it.at).next().filter(|_| !self.hold.is_check);
            self.tell(ImageNote::Hold(Hold { at: self.hold.at.or(offered), ..self.hold }), env, out);
        }
    }

    pub fn note_choice(&mut self, Hold { nonce, at, .. }: Hold, env: &Env, out: &mut Actions) {
        if nonce == self.hold.nonce && self.hold.at.is_none() {
            self.hold.at = at;
            // The leader has told the holders too. Thousands of small moves may be under way, so those tell them no sooner.
            if self.hold.is_check {
                self.ask_at = 0;
                self.ask(env, out);
            }
        }
    }

    pub fn note_offer(&mut self, from: Seat, commit: Position, offer: Offer, env: &Env) {
        let Some((_, answer)) = self.answers.iter_mut().find(|(seat, _)| *seat == from) else { return };
        let is_closer = |at| commit.index <= at && answer.is_some_and(|(_, before)| before < commit.index);
        let is_new_manifest = matches!(offer, Offer::Manifest(_)) && answer.is_none_or(|it| it.0 != offer);
        if offer == Offer::Hashing || is_new_manifest || self.hold.at.is_some_and(is_closer) {
            self.moved_at = env.now();
        }
        *answer = Some((offer, commit.index));
        self.hold.committed = self.hold.committed.max(commit);
    }

    /// From the first call on, the others get as long again as it has taken so far. A liar could hash for ever.
    pub fn has_time(&mut self, env: &Env) -> bool {
        env.now() < *self.ends_at.get_or_insert(2 * env.now() - self.began_at + env.peers.patience(REACH_MS))
    }

    fn is_late(&self, env: &Env) -> bool {
        env.now() - self.moved_at >= env.peers.patience(REACH_MS)
    }

    /// Whether the last that any copy said was that its manifest is on its way.
    pub fn is_promised_more(&self) -> bool {
        self.answers.iter().any(|(_, answer)| matches!(answer, Some((Offer::Waiting | Offer::Hashing, _))))
    }

    pub fn offer_of(&self, seat: Seat) -> Offer {
        let answer = self.answers.iter().find(|(other, _)| *other == seat).and_then(|(_, answer)| *answer);
        answer.map_or(Offer::Waiting, |(offer, _)| offer)
    }

    /// A voter that has joined since the round began is awaited in vain, and asked in the next.
    pub fn words(&self, copy: &State, env: &Env) -> Vec<Word> {
        let voters = voters(copy, env);
        let unasked = voters
            .iter()
            .filter(|&&it| it.node != env.me && self.answers.iter().all(|(seat, _)| *seat != it));
        let word = |seat: &Seat| {
            let offer = self.offer_of(*seat);
            // A move's destination may be a voter without this copy's knowing, so it gets some time too.
            let is_coming = matches!(offer, Offer::Waiting | Offer::Hashing) && !self.is_late(env);
            // One that is back from a long absence may answer this round before it answers a ping.
            let has_answered = self.answers.iter().any(|(other, answer)| other == seat && answer.is_some());
            let is_here = !does_without(seat, self.hold.is_check, env) || (has_answered && is_coming);
            Word { offer, is_awaited: (voters.contains(seat) || is_coming) && is_here }
        };
        self.answers.iter().map(|(seat, _)| seat).chain(unasked).map(word).collect()
    }

    /// `permitted` is a source for which operators have signed.
    pub fn choose(&self, copy: &State, permitted: Option<Seat>, env: &Env) -> Option<Manifest> {
        let has_lost = match copy.raft.data() {
            Data::Partial => true,
            Data::Whole | Data::OnlyLog => !copy.raft.has_recovered(),
            Data::Absent if env.starts.is_fenced(copy.range()) => true,
            // A leader can have a copy skip a split, but the child has then acknowledged nothing.
            Data::Absent => !env.local.skipped.iter().any(|span| span.overlaps(&copy.shape().span)),
        };
        let voters = voters(copy, env);
        let asker = Asker {
            has_data: copy.is_whole(),
            // A move's destination that has lost its disk cannot know whether it had come to vote.
            may_have_lost_entries: has_lost
                && (voters.contains(&copy.raft.me()) || env.starts.is_fenced(copy.range())),
            has_lost_a_voter: voters.iter().any(|seat| env.is_lost_as_source(seat.node)),
            is_permitted: self
                .manifests()
                .any(|(seat, _)| Some(seat) == permitted || self.begins_rebuild(copy, seat, env)),
        };
        agreement::choose(asker, &self.words(copy, env))
    }

    /// Whether operators have named `source` the survivor of a range that has yet to get its second copy.
    fn begins_rebuild(&self, copy: &State, source: Seat, env: &Env) -> bool {
        let unborn = Voters::from_iter(self.asked().filter(|&seat| self.offer_of(seat) == Offer::Unborn));
        first_copy::is_survivor(copy, source, env)
            && self.hold.committed.term <= REBUILT_TERM
            && first_copy::has_not_begun(copy, &unborn, env)
    }

    /// The copy whose image this one would take if operators signed for it.
    pub fn single_source(&self, copy: &State, env: &Env) -> Option<Seat> {
        let (source, _) = self.manifests().next()?;
        self.choose(copy, Some(source), env).map(|_| source)
    }

    /// One of the manifests that differ in a range that cannot commit, if this voter's log could go on from there.
    pub fn contested(&self, copy: &State, env: &Env) -> Option<Manifest> {
        let (words, raft) = (self.words(copy, env), &copy.raft);
        let has_log = matches!(raft.data(), Data::Whole | Data::OnlyLog);
        let is_needed = self.is_own_choice && voters(copy, env).contains(&raft.me());
        let manifest =
            agreement::manifests(&words).next().filter(|_| is_needed && agreement::differ(&words))?;
        let is_ahead = manifest.at >= raft.commit().index + u64::from(has_log);
        is_ahead.then_some(Manifest { is_checked: false, ..manifest })
    }

    /// The asker's own manifest, in a check.
    pub fn own(&self, copy: &State) -> Option<Manifest> {
        self.manifests().find(|(seat, _)| *seat == copy.raft.me()).map(|(_, own)| own)
    }

    pub fn is_sound(&self, copy: &State, env: &Env) -> Option<bool> {
        let own = self.own(copy)?;
        let voters = voters(copy, env).into_iter().map(|seat| self.offer_of(seat));
        agreement::is_sound(own, &self.words(copy, env), voters)
    }

    /// Whether this is a check in which every voter that can give a manifest has given the copy's own.
    pub fn is_unopposed(&self, copy: &State, env: &Env) -> bool {
        let asker = Asker { has_data: true, is_permitted: true, ..Asker::default() };
        let words = self.words(copy, env);
        self.own(copy).is_some() && !agreement::differ(&words) && agreement::choose(asker, &words).is_some()
    }

    pub fn manifests(&self) -> impl Iterator<Item = (Seat, Manifest)> {
        self.answers.iter().filter_map(|(seat, answer)| match answer {
            Some((Offer::Manifest(manifest), _)) => Some((*seat, *manifest)),
            _ => None,
        })
    }

    /// Chooses the index itself if it must. Returns whether more manifests may still come.
    pub fn goes_on(&mut self, copy: &State, env: &Env) -> bool {
        let heard = || self.answers.iter().filter(|(seat, _)| env.hears(seat.node)).map(|(_, answer)| answer);
        let is_late = self.is_late(env);
        let has_begun =
            heard().flatten().any(|(offer, _)| matches!(offer, Offer::Hashing | Offer::Manifest(_)));
        let is_leaderless =
            self.hold.at.is_none() && copy.leader(env).is_none() && heard().all(Option::is_some);
        let is_awaited = heard().any(|it| matches!(it, None | Some((Offer::Waiting | Offer::Hashing, _))));
        if self.is_own_choice || has_begun || !(is_late || is_leaderless) {
            return is_awaited && !is_late;
        }
        (self.hold.nonce, self.hold.at) = (env.random(), Some(self.hold.committed.index));
        (self.is_own_choice, self.ask_at, self.moved_at) = (true, 0, env.now());
        self.answers.iter_mut().for_each(|(_, answer)| *answer = None);
        true
    }
}
