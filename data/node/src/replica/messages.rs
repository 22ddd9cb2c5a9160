//! Hands each message from another copy of the range to the job that it concerns.

use countersign_raft::{Environment, RaftMessage, Term};
use countersign_types::ProcessId;
use countersign_types::order::{Seat, Step};
use countersign_types::wire::image::{ImageNote, Offer, Piece};
use countersign_types::wire::replica::{Body, Summary};

use super::copy::Replica;
use super::turn::{Finished, Turn};
use crate::action::Action;
use crate::membership::consent::Asked;
use crate::range::tail::Tail;
use crate::scrub::versions::{self};
use crate::transfer::catch_up;
use crate::transfer::laps::Pace;
use crate::work::scheduler::Duty;

use crate::trust::{clock, lives};

impl Replica {
    pub fn handle(&mut self, from: Seat, term: Term, body: Body, turn: &mut Turn) {
        let env = turn.env;
        match body {
            Body::Raft(RaftMessage::Append(slice)) => return self.append((from, term), &slice.view(), turn),
            Body::Raft(RaftMessage::Early(slice)) => {
                return self.append_early((from, term), &slice.view(), turn);
            }
            Body::Raft(RaftMessage::Fetched { slice, last }) => {
                return self.take_fetched((from, term), &slice.view(), last, turn);
            }
            Body::Raft(message) => return self.step(from, term, message, turn),
            Body::Matched(matched) => return self.handle_matched((from, term), &matched, turn),
            Body::Image(note) => return self.handle_image(from, note, turn),
            Body::AskMissed { nonce, commit, last, is_preview } => {
                return self.images.give_missed(
                    &self.state,
                    from,
                    nonce,
                    catch_up::Asked { commit, last, is_preview },
                    turn,
                );
            }
            Body::Missed { nonce, slice, hash } if self.images.expects_missed(from, nonce) => {
                return slice
                    .expand()
                    .into_iter()
                    .for_each(|it| self.take_missed((from, term), &it, hash, turn));
            }
            Body::AskListing(nonce, place) => {
                let task = self.images.source.list(from, nonce, *place, env);
                return turn.spawn(task, move |listing| Finished::Listed(from, Box::new(listing)));
            }
            Body::AskVersion(dispute) => {
                let task = versions::read(&self.state, *dispute, env);
                return turn.spawn(task, move |version| Finished::Version(from, Box::new(version)));
            }
            Body::Version(version) => {
                return self.exchange.handle(&self.state, from, *version, env, turn.out);
            }
            Body::AskHistory => return self.tell_history(from, turn),
            Body::History(history) => {
                self.tail.handle_history(&self.state, (Some(from.node), &history), turn.out);
                return;
            }
            _ if !self.state.raft.observe_term(term, env) => return,
            _ => self.follow_role(turn),
        }
        let is_from_leader = self.state.leader(env) == Some(from);
        match (body, &mut self.leader) {
            (Body::AskConsent { version, step, through }, _) if is_from_leader => {
                let asked = Asked { leader: from, term, version, step, through, at: env.now() };
                self.consents.asked = Some(Box::new(asked));
                self.consent(turn)
            }
            (Body::Consent { version, step, signature, rebuilt_at }, Some(leader)) => {
                // The consent is older than the verdict, or the verdict was lost.
                if let Some(index) = leader.driver.verdict_against(from.node, rebuilt_at) {
                    return turn.out.send(from, Body::Diverged { index });
                }
                leader.driver.add_consent(
                    (from.node, version, step),
                    signature,
                    self.consents.given.as_deref(),
                    env,
                );
                leader.drive(&mut self.state, &mut self.consents, turn);
            }
            (Body::AskElapsed(asked), _) if is_from_leader => {
                clock::sign(&mut self.state, from, *asked, env, turn.out)
            }
            (Body::Elapsed(signed), Some(leader)) => {
                leader.ticker.tick(&mut self.state, from, *signed, env, turn.out)
            }
            (Body::AskOutlived(asked), _) if is_from_leader => {
                lives::sign(&self.state, from, *asked, env, turn.out)
            }
            (Body::Outlived(signed), Some(leader)) => {
                leader.expiry.permit(&self.state, from, *signed, env, turn.out)
            }
            (Body::Doubt(since), Some(_)) => Tail::log_doubt(&mut self.state, since, env, turn.out),
            (body, _) => self.scrubbing().handle(from, body, turn),
        }
    }

    /// These notes do not depend on the term, since they are about what is committed.
    fn handle_image(&mut self, from: Seat, note: ImageNote, turn: &mut Turn) {
        let (Self { state: copy, images, comparison, leader, .. }, env) = (self, turn.env);
        match note {
            ImageNote::Hold(hold) => {
                if !hold.is_check {
                    leader
                        .iter_mut()
                        .for_each(|it| it.driver.note_pulled(copy, from, hold.pulled_bytes, env));
                    let is_hashing = images.source.offer(from, hold.nonce) == Offer::Hashing;
                    Pace::note_image(copy, (from.node, hold), is_hashing, env);
                }
                images.handle_hold(copy, from, hold, turn)
            }
            ImageNote::HoldFor(asker, hold) if copy.raft.known_leader() == Some(from) => {
                comparison.handle_choice(hold, env, turn.out);
                images.handle_choice(copy, asker, hold, turn)
            }
            ImageNote::HoldFor(..) => {}
            ImageNote::Offer { nonce, commit, offer } => {
                comparison.handle_offer(copy, (from, nonce), (commit, offer), env, turn.out);
                images.handle_offer(copy, (from, nonce), (commit, offer), turn)
            }
            ImageNote::Pull { nonce, number } => {
                turn.spawn(images.source.read(from, nonce, number), move |piece| Finished::Piece(from, piece))
            }
            ImageNote::Stream { nonce, before, sends } => {
                images.handle_stream(from, nonce, (before, sends), turn)
            }
            ImageNote::Release { nonce, replayed } => {
                if Pace::note(copy, from.node, replayed, env)
                    && let Some(leader) = leader
                {
                    leader.driver.credit(copy, from, env);
                }
                images.handle_release(copy, (from, nonce), replayed, turn)
            }
            ImageNote::Differ => leader.iter().for_each(|_| comparison.note_dissent(from.node, turn.out)),
        }
    }

    /// Returns whether it is taken. `is_blocked` says that another copy here still owns some of the keys.
    pub fn handle_piece(&mut self, from: ProcessId, piece: Piece, is_blocked: bool, turn: &mut Turn) -> bool {
        let is_first = piece.summary.is_some();
        let is_taken =
            self.images.handle_piece((&mut self.state, &mut self.tail), (from, piece), is_blocked, turn);
        if is_first {
            self.follow_map(turn);
        }
        is_taken
    }

    pub fn begin_streamed(&mut self, summary: Summary, is_blocked: bool, turn: &mut Turn) {
        self.images.begin_streamed((&mut self.state, &mut self.tail), summary, is_blocked, turn);
        self.follow_map(turn);
    }

    /// Answers the leader's request, or keeps it until the copy has caught up and its node has a step to spare.
    pub(super) fn consent(&mut self, Turn { env, out, .. }: &mut Turn) {
        let copy = &self.state;
        let is_open = |it: &Asked| {
            (Some(it.leader), it.term) == (copy.leader(env), copy.raft.term())
                && it.version >= copy.shape().version
                && it.is_recent(env)
        };
        let Some(asked) = self.consents.asked.take().filter(|it| is_open(it)) else { return };
        let Asked { leader, version, step, through, .. } = *asked;
        // One change at a time: the step before must be applied, and no other under way.
        let is_caught_up = copy.shape().version == version
            && copy.is_settled()
            && copy.applied() >= through
            && copy.raft.may_answer();
        let is_paced = self.consents.is_paced(copy, step, env);
        if !is_caught_up || (is_paced && env.local.steps_left.get() == 0) {
            self.consents.asked = Some(asked);
            return out.need(if step == Step::AddLearner { Duty::ConsentToStart } else { Duty::Consent });
        }
        self.consents.is_fit_to_merge =
            copy.is_checked() && self.candidate.is_fit(copy, self.consents.busy_until, env) != Some(false);
        if let Some(signature) = self.consents.give(copy, step, env, out) {
            env.local.steps_left.update(|steps| steps - usize::from(is_paced));
            // To absorb is to promise that the other range's copy is frozen for good, and to freeze that the order is kept.
            let promise = if matches!(step, Step::Absorb | Step::Freeze) {
                Action::PromiseForNode
            } else {
                Action::Promise
            };
            out.push(promise(
                leader,
                Body::Consent { version, step, signature, rebuilt_at: copy.consistent_at },
            ));
        }
    }
}
