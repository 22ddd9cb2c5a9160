//! Recovery: how a copy makes up for any promise that its disk may have forgotten.
//!
//! Every promise was made to another voter, so asking them all finds it. The copy adopts their highest term
//! and never votes in it, which covers forgotten votes. It then gets the best of their logs, which covers
//! forgotten acknowledgements. Copies that are recovering answer too, so a whole range can restart at once.

use countersign_types::order::{Seat, Shape, Task, Voters};
use countersign_types::sabotage::planted;
use countersign_types::wire::replica::{Account, Body, Index, Position, Slice, Term};
use countersign_types::{Millis, Role as CharterRole};

use super::follow::Fit;
use super::log::SLICE_BYTES;
use super::{Replica, Role};
use crate::host::Host;
use crate::record::Data;

const ASK_AGAIN_MS: Millis = 200;
/// A copy that has not come closer to the best log for this long asks again: its holder may be gone.
const RESTART_MS: Millis = 2000;

pub struct Answer {
    from: Seat,
    term: Term,
    account: Account,
}

pub enum Recovery {
    /// It takes no entries and casts no votes.
    Asking { nonce: Option<u64>, answers: Vec<Answer>, ask_at: Millis },
    /// It takes entries but casts no votes, until its log is as good as `best`.
    CatchingUp { best: Position, sources: Vec<Seat>, fetch_at: Millis, give_up_at: Millis },
    /// Entries after `known` were made since this node started.
    Done { known: Index },
}

impl Default for Recovery {
    fn default() -> Self {
        Self::Asking { nonce: None, answers: Vec::new(), ask_at: 0 }
    }
}

impl Recovery {
    pub fn is_done(&self) -> bool {
        matches!(self, Self::Done { .. })
    }

    pub fn is_asking(&self) -> bool {
        matches!(self, Self::Asking { .. })
    }

    /// The child of an older split may have had a life that the disk has forgotten.
    pub fn for_child_at(&self, split: Index) -> Self {
        match *self {
            Self::Done { known } if split > known => Self::Done { known: split },
            _ => Self::default(),
        }
    }
}

impl Replica {
    pub fn doubt(&mut self, host: &mut Host) {
        self.mark_unsaved(host);
        if let Recovery::Done { known } = self.recovery {
            self.doubted_through = known;
        } else {
            self.doubted = true;
            self.recovery = Recovery::default();
            self.wake(host);
        }
    }

    fn account(&self) -> Account {
        let shape = self.shape();
        let proposed = self.proposed.iter().flat_map(|(_, step)| &step.next().shape.voters);
        Account {
            last: self.log.last(),
            version: shape.version,
            voters: shape.voters.clone(),
            joining: proposed.filter(|seat| !shape.voters.contains(seat)).copied().collect(),
            whole: self.data == Data::Whole,
            leads: self.leader().is_some(),
        }
    }

    pub(super) fn handle_ask(&mut self, host: &mut Host, from: Seat, nonce: u64) {
        self.forget_leader(host, from.node);
        self.send(host, from, Body::Answer { nonce, account: Box::new(self.account()) });
        self.reintroduce(host, from);
    }

    /// The other copies that may count in a quorum: the newest committed voters, and any that are joining.
    fn electorate(&self, host: &Host, answers: &[Answer]) -> (Voters, bool) {
        let own = self.account();
        // This runs on every tick of recovery, so it leaves out the span, which costs a search of the map.
        let (map, range) = (host.chain.map(), self.range());
        let certified = map.version(range).map(|version| {
            Account::of_gone(&Shape { range, version, voters: map.voters(range), ..Shape::default() })
        });
        let accounts = || answers.iter().map(|answer| &answer.account).chain([&own]).chain(&certified);
        let newest = accounts().map(|account| account.version).max();
        let current = accounts().filter(|account| Some(account.version) == newest);
        let mut seats: Voters = current.flat_map(|a| a.voters.iter().chain(&a.joining)).copied().collect();
        seats.sort_unstable();
        seats.dedup();
        let votes = seats.iter().any(|seat| seat.copy == self.copy);
        seats.retain(|seat| seat.node != host.me);
        (seats, votes)
    }

    pub(super) fn handle_answer(
        &mut self,
        host: &mut Host,
        from: Seat,
        term: Term,
        nonce: u64,
        account: Account,
    ) {
        let Recovery::Asking { nonce: Some(asked), answers, .. } = &self.recovery else { return };
        let plausible = account.voters.len() + account.joining.len() <= 8;
        // An answer can change who else is asked. The nonce is no secret, so it does not keep strangers out.
        if *asked == nonce
            && plausible
            && self.electorate(host, answers).0.contains(&from)
            && answers.iter().all(|answer| answer.from != from)
            && answers.len() < 32
            && let Recovery::Asking { answers, .. } = &mut self.recovery
        {
            answers.push(Answer { from, term, account });
            self.poll_recovery(host);
        }
    }

    pub(super) fn poll_recovery(&mut self, host: &mut Host) -> bool {
        match self.recovery {
            Recovery::Done { .. } => return false,
            _ if self.leaving.is_some() || !self.is_saved(host) => {}
            Recovery::Asking { .. } if planted("skip-recovery") => self.adopt(host, Vec::new()),
            Recovery::Asking { .. } => self.ask(host),
            Recovery::CatchingUp { .. } => self.catch_up(host),
        }
        true
    }

    fn ask(&mut self, host: &mut Host) {
        let Recovery::Asking { nonce, answers, ask_at } = &self.recovery else { return };
        let (electorate, votes) = self.electorate(host, answers);
        let missing: Voters = electorate
            .iter()
            .filter(|&&seat| answers.iter().all(|answer| answer.from != seat))
            .copied()
            .collect();

        // A copy that has only been a learner has made no promise that anyone relied on.
        let believed = !votes || (!self.doubted && host.rollback.has_passed());
        let failed = |seat: &Seat| {
            let lost = host.chain.map().is_dead(seat.node) && !host.hears(seat.node);
            let retired = host.chain.charter().role(seat.node) != Some(CharterRole::Node);
            lost || retired || host.peers.silent_for(seat.node, host.time()) >= host.limits().dead_after_ms
        };
        let minority = 2 * missing.len() < electorate.len() + usize::from(votes);
        let dispensable = missing.iter().all(|seat| failed(seat) || (!votes && !host.hears(seat.node)));
        if missing.is_empty() || (believed && minority && dispensable) {
            let Recovery::Asking { answers, .. } = std::mem::take(&mut self.recovery) else { return };
            return self.adopt(host, answers.into_iter().filter(|a| electorate.contains(&a.from)).collect());
        }

        if host.time() >= *ask_at {
            let nonce = nonce.unwrap_or_else(|| host.nonce());
            let next = host.retry_at(ASK_AGAIN_MS * host.peers.thinning());
            for &seat in &missing {
                host.peers.probe(seat.node);
                if host.hears(seat.node) {
                    self.send(host, seat, Body::Ask { nonce });
                }
            }
            if let Recovery::Asking { nonce: asked, ask_at, .. } = &mut self.recovery {
                (*asked, *ask_at) = (Some(nonce), next);
            }
        }
    }

    fn adopt(&mut self, host: &mut Host, mut answers: Vec<Answer>) {
        let term = answers.iter().map(|answer| answer.term).fold(self.term, Term::max);
        if term > self.term {
            self.enter_term(host, term, None);
        }
        self.voted_for = Some(host.me);
        self.campaign_at = None;
        if let Some(leader) = answers.iter().find(|answer| answer.account.leads && answer.term == term) {
            self.role = Role::Follower { leader: Some(leader.from.node) };
        }
        answers.sort_by_key(|Answer { account, .. }| {
            std::cmp::Reverse((account.leads, account.last, account.whole))
        });
        self.recovery = Recovery::CatchingUp {
            best: answers.iter().map(|answer| answer.account.last).fold(self.log.last(), Position::max),
            sources: answers.iter().map(|answer| answer.from).collect(),
            fetch_at: 0,
            give_up_at: host.time() + RESTART_MS,
        };
        self.catch_up(host);
    }

    pub(super) fn check_caught_up(&mut self, host: &mut Host) {
        if let Recovery::CatchingUp { best, .. } = self.recovery
            && self.log.last() >= best
            && self.data == Data::Whole
            && self.is_saved(host)
        {
            // Were the doubt to return after a crash, the range could not survive another copy's loss.
            if std::mem::take(&mut self.doubted) {
                self.doubted_through = self.log.last().index;
                return self.await_checkpoint(host);
            }
            self.recovery = Recovery::Done { known: best.index.max(self.log.last().index) };
        }
    }

    fn catch_up(&mut self, host: &mut Host) {
        self.check_caught_up(host);
        let leader = self.leader_seat(host);
        let (now, whole) = (host.time(), self.data == Data::Whole);
        let Recovery::CatchingUp { sources, fetch_at, give_up_at, .. } = &mut self.recovery else {
            return leader.into_iter().for_each(|leader| self.acknowledge(host, leader, self.applied()));
        };
        if self.transfer.is_some() || (leader.is_some() && whole) {
            *give_up_at = now + RESTART_MS;
        }
        if now >= *give_up_at {
            self.recovery = Recovery::default();
        } else if now >= *fetch_at && self.transfer.is_none() {
            *fetch_at = now + ASK_AGAIN_MS;
            let Some(source) = leader.or(sources.first().copied()) else { return };
            let turn = usize::from(!sources.is_empty());
            sources.rotate_left(turn);
            match (whole, leader) {
                (false, _) => self.want_snapshot(host, source),
                // The leader replies with what comes next.
                (true, Some(_)) => self.acknowledge(host, source, self.applied()),
                (true, None) => self.send(host, source, Body::Fetch { after: self.applied() }),
            }
        }
    }

    /// The seat that `node` holds, by this copy's log or by the map. If it left and came back, the later one.
    pub(super) fn seat_for(&self, host: &Host, node: countersign_types::ProcessId) -> Option<Seat> {
        let map = host.chain.map();
        let arriving = map.order(self.range()).and_then(|order| match order.task {
            Task::Move { add, .. } => add,
            Task::Split { .. } => None,
        });
        let seats = self.latest().members().chain(map.voters(self.range())).chain(arriving);
        seats.filter(|seat| seat.node == node).max()
    }

    pub(super) fn handle_fetch(&mut self, host: &mut Host, from: Seat, after: Index) {
        let (slice, _) = self.log.slice(after, Index::MAX, SLICE_BYTES, self.applied());
        self.send(host, from, Body::Fetched { slice, last: self.log.last() });
    }

    /// Taking entries from a better log is as safe as a late message from the leader that made them.
    pub(super) fn handle_fetched(&mut self, host: &mut Host, from: Seat, slice: Slice, last: Position) {
        let wanted = matches!(self.recovery, Recovery::CatchingUp { .. }) && last > self.log.last();
        if !wanted || self.live_leader(host).is_some() || self.transfer.is_some() || !self.is_saved(host) {
            return;
        }
        let after = slice.after.index;
        match self.accept(host, from, slice) {
            Fit::Through(index) if index > after && index < last.index => {
                if let Recovery::CatchingUp { fetch_at, give_up_at, .. } = &mut self.recovery {
                    (*fetch_at, *give_up_at) = (host.time() + ASK_AGAIN_MS, host.time() + RESTART_MS);
                }
                self.send(host, from, Body::Fetch { after: index });
            }
            Fit::TooFar => self.want_snapshot(host, from),
            Fit::Through(_) | Fit::Gap(_) => self.check_caught_up(host),
        }
    }
}
