//! One [attempt](countersign_types::attempt) at a snapshot, apart from what it asks of ranges.
//!
//! ```text
//! nodes:     Invite ──> Arm ──┐           ┌──> Passed ──┐              ┌──> End
//! sessions:   └──> Join, Mark ┴──> Pause ─┘             │              │
//! ranges:                                               └──> Prove ────┘
//! ```
//!
//! Clients wait only in the pause, and that waits for no node but the quickest of the relays.

use std::collections::{BTreeMap, BTreeSet};

use countersign_router::Router;
use countersign_rules::Map;
use countersign_types::attempt::{self, Epoch, LastChange, Moment, epoch_at, epochs};
use countersign_types::moment::Digest;
use countersign_types::snapshot::{Phase, Refusal, SnapshotId, arming_ms, pause_factor, slow_pause_factor};
use countersign_types::wire::attempts::{
    Entrant, LONGEST_PAUSE_MS, Letter, MAX_SESSIONS, RELAYS, REMIND_MS, Terms, ToDriver, ToNode, Word,
};
use countersign_types::{Bytes, Hash, Height, Millis, Now, ProcessId, RangeId, Role};

use crate::check::Check;
use crate::cut::{is_large, live_nodes};
use crate::limits::*;
use crate::listed::{Listed, Unproved};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Round {
    Invite,
    Arm,
    Pause,
    Prove,
    End,
}

/// Why an attempt was given up before its moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lost {
    /// The next one needs a higher epoch than this.
    Behind(Epoch),
    Unarmed,
    /// Sessions have waited for so long in vain.
    Unpaused(Millis),
}

type Counts = fn(&Attempt, &ProcessId) -> bool;

pub struct Attempt {
    moment: Moment,
    pub id: attempt::Attempt,
    terms: Terms,
    round: Round,
    /// When each round so far began.
    began_ms: [Option<Millis>; 5],
    heard_ms: Millis,
    /// When the round's requests are next sent, and the time from the last to that.
    resend: (Millis, Millis),
    /// The nodes that owe a reply in this round.
    awaited: BTreeSet<ProcessId>,
    /// The nodes that were armed before the moment, and those of them that have stayed so until every range had the snapshot.
    armings: BTreeMap<ProcessId, u64>,
    stayed: BTreeSet<ProcessId>,
    /// Every session that it has told to mark, and whether that has paused.
    entrants: BTreeMap<Entrant, bool>,
    defied: BTreeSet<ProcessId>,
    listed: Listed,
    /// For the log: how long it took to ask every range once, and how often a range has waited for a transaction.
    first_pass_ms: Option<Millis>,
    unfinished: usize,
    behind: Option<Epoch>,
    /// The map's, at first.
    height: Height,
    check: Check,
    /// When that last went on.
    checked_ms: Option<Millis>,
}

impl Attempt {
    /// `drawn` must be new each time. A command whose earlier attempt got as far as its pause `is_patient`.
    pub fn new(drawn: SnapshotId, (above, is_patient): (Epoch, bool), router: &Router, now: Now) -> Self {
        let (map, identity) = (router.log().map(), router.log().identity());
        let charter = router.log().charter().number;
        let epoch = epoch_at(charter, now.unix_ms).max(above.saturating_add(1)).min(epochs(charter).end - 1);
        let secret = Digest::secret(identity, drawn);
        let moment = Moment { owner: drawn.owner(), driver: identity.id, epoch, secret };
        let pause_ms =
            if is_patient { LONGEST_PAUSE_MS } else { PAUSE_MS * pause_factor(map.serving_members()) };
        let awaited = live_nodes(router);
        Self {
            moment,
            id: moment.attempt(),
            terms: Terms { relays: relays(&awaited, drawn, router), pause_ms },
            round: Round::Invite,
            began_ms: [Some(now.steady_ms), None, None, None, None],
            heard_ms: now.steady_ms,
            resend: (now.steady_ms, RESEND_MS),
            awaited: awaited.into_iter().collect(),
            armings: BTreeMap::new(),
            stayed: BTreeSet::new(),
            entrants: BTreeMap::new(),
            listed: Listed::default(),
            defied: BTreeSet::new(),
            first_pass_ms: None,
            unfinished: 0,
            behind: None,
            height: map.height(),
            check: Check::default(),
            checked_ms: None,
        }
    }

    pub fn absorb(&mut self, router: &mut Router, node: ProcessId, message: ToDriver, now_ms: Millis) {
        let is_early = matches!(self.round, Round::Invite | Round::Arm);
        let is_answer = match message {
            ToDriver::Defied => {
                self.defied.insert(node);
                self.round == Round::Arm
            }
            ToDriver::Behind(epoch) => {
                let has_next = epoch < epochs(router.log().charter().number).end - 1;
                self.behind = self.behind.max((is_early && has_next).then_some(epoch));
                false
            }
            // After the moment, a list could name a change that was sent after it.
            ToDriver::Armed { arming, changes } if is_early || self.round == Round::Pause => {
                if self.armings.insert(node, arming).is_none() {
                    self.listed.add(node, changes);
                }
                self.round == Round::Arm
            }
            ToDriver::Armed { .. } => false,
            ToDriver::Posted(letter) => return self.read(router, node, letter),
            ToDriver::Ended(arming) => {
                let has_stayed = self.round == Round::End
                    && arming.is_some()
                    && arming.as_ref() == self.armings.get(&node);
                self.stayed.extend(has_stayed.then_some(node));
                self.round == Round::End
            }
        };
        if is_answer && self.awaited.remove(&node) {
            self.heard_ms = now_ms;
        }
    }

    fn read(&mut self, router: &mut Router, relay: ProcessId, letter @ Letter { entrant, .. }: Letter) {
        let is_client =
            matches!(router.log().charter().role(entrant.member), Some(Role::Router | Role::Reader));
        let key = router.key_with(entrant.member).filter(|key| is_client && letter.is_genuine(&self.id, key));
        match (key, letter.word, self.round) {
            // One that comes later waits for the moment.
            (Some(key), Word::Join, Round::Invite | Round::Arm) if self.entrants.len() < MAX_SESSIONS => {
                self.entrants.entry(entrant).or_default();
                let letter = Letter::new(&self.id, entrant, Word::Mark, &key);
                router.send_attempt(relay, self.id, ToNode::Deliver(vec![letter]));
            }
            (Some(_), Word::Paused, _) => _ = self.entrants.entry(entrant).and_modify(|it| *it = true),
            _ => {}
        }
    }

    fn begin(&mut self, round: Round, router: &Router, now_ms: Millis) {
        (self.round, self.heard_ms, self.resend) = (round, now_ms, (now_ms, RESEND_MS / 2));
        (self.began_ms[round as usize], self.checked_ms) = (Some(now_ms), None);
        self.check = Check::default();
        self.awaited = live_nodes(router).into_iter().collect();
    }

    /// In the present round.
    fn taken_ms(&self, now_ms: Millis) -> Millis {
        self.began_ms[self.round as usize].map_or(0, |began_ms| now_ms - began_ms)
    }

    /// Goes on towards the moment, and returns `Ok` once that has passed.
    pub fn advance(&mut self, router: &mut Router, now_ms: Millis) -> Option<Result<(), Lost>> {
        if let Some(epoch) = self.behind {
            return Some(Err(Lost::Behind(epoch)));
        }
        let members = router.log().map().serving_members();
        let taken_ms = self.taken_ms(now_ms);
        match self.round {
            // One node's word could be a lie.
            _ if self.defied.len() > 1 => return Some(Err(Lost::Unpaused(self.terms.pause_ms))),
            // Busy sessions enrol meanwhile, and so are never turned away.
            Round::Invite if taken_ms >= INVITE_MS * slow_pause_factor(members) => {
                self.begin(Round::Arm, router, now_ms)
            }
            Round::Arm => {
                let is_overdue = taken_ms >= arming_ms(members);
                // A leader that is not armed may log an unmarked write that no node has listed.
                let is_quiet = is_overdue || self.is_quiet(router, pause_factor(members), now_ms);
                let is_armed: Counts = |it, node| it.armings.contains_key(node);
                match if is_quiet { self.has_enough(router, is_armed, now_ms) } else { None } {
                    Some(true) => self.begin(Round::Pause, router, now_ms),
                    Some(false) if is_overdue => return Some(Err(Lost::Unarmed)),
                    _ => {}
                }
            }
            Round::Pause if taken_ms >= self.terms.pause_ms && self.entrants.values().any(|it| !it) => {
                return Some(Err(Lost::Unpaused(taken_ms)));
            }
            _ => {}
        }
        if self.round == Round::Pause && self.entrants.values().all(|&has_paused| has_paused) {
            self.begin(Round::Prove, router, now_ms);
            self.send(router, now_ms);
            return Some(Ok(()));
        }
        self.send(router, now_ms);
        None
    }

    fn send(&mut self, router: &mut Router, now_ms: Millis) {
        // While lists still come, those that are missing are mostly on their way. Second copies would be in the pause's.
        let is_hearing = self.round == Round::Arm
            && is_large(router)
            && !self.armings.is_empty()
            && now_ms < self.heard_ms + NODES_SILENT_MS;
        if now_ms < self.resend.0 || is_hearing {
            return;
        }
        let gap_ms = match self.round {
            // Those that are late are mostly starved, and each `Arm` has a node list its copies again.
            Round::Arm | Round::End => {
                (2 * self.resend.1).max(RESEND_MS * pause_factor(router.log().map().serving_members()))
            }
            Round::Prove => REMIND_MS,
            Round::Invite | Round::Pause => RESEND_MS,
        };
        self.resend = (now_ms + gap_ms, gap_ms);
        let message = match self.round {
            Round::Invite => ToNode::Invite(self.terms),
            Round::Arm => ToNode::Arm(self.terms),
            Round::Pause => {
                let unpaused = self.entrants.iter().filter(|(_, has_paused)| !**has_paused);
                let letters = Vec::from_iter(unpaused.filter_map(|(&it, _)| {
                    Some(Letter::new(&self.id, it, Word::Pause, &router.key_with(it.member)?))
                }));
                let relays = self.terms.distinct_relays();
                return relays
                    .for_each(|it| router.send_attempt(it, self.id, ToNode::Deliver(letters.clone())));
            }
            Round::Prove => {
                // Sessions wait for the relays' word, so that goes first.
                let others = self.awaited.iter().copied().filter(|node| !self.terms.relays.contains(node));
                let nodes = self.terms.distinct_relays().chain(others);
                return nodes
                    .for_each(|node| router.send_attempt(node, self.id, ToNode::Passed(self.moment)));
            }
            Round::End => ToNode::End,
        };
        self.awaited.iter().for_each(|&node| router.send_attempt(node, self.id, message.clone()));
    }

    /// Whether no more replies are to be expected soon.
    fn is_quiet(&self, router: &Router, factor: u64, now_ms: Millis) -> bool {
        // Routers keep giving up a large cluster's slow nodes.
        let are_all_down = || {
            let down = BTreeSet::from_iter(router.nodes_down());
            !is_large(router) && self.awaited.is_subset(&down)
        };
        self.awaited.is_empty() || now_ms >= self.heard_ms + NODES_SILENT_MS * factor || are_all_down()
    }

    /// Whether no range could have answered a read without a node that `counts`. `None` until it has been through the ranges.
    fn has_enough(&mut self, router: &Router, counts: Counts, now_ms: Millis) -> Option<bool> {
        let map = router.log().map();
        let (counted, others): (Vec<_>, Vec<_>) =
            map.charter().with_role(Role::Node).partition(|node| counts(self, node));
        if others.len() <= 1 && !counted.is_empty() {
            return Some(true);
        }
        // The router's clients wait while it goes through the ranges.
        let rest_ms = match (self.check.is_stopped, self.awaited.is_empty()) {
            (true, true) => 0,
            (true, false) => CHECK_EVERY_MS * pause_factor(map.serving_members()),
            (false, _) => 1,
        };
        if self.checked_ms.is_none_or(|it| now_ms >= it + rest_ms) {
            self.checked_ms = Some(now_ms);
            let piece = (map.onward_from(&self.check.reached), CHECKED_AT_ONCE);
            if self.check.advance(piece, unguarded(&others, map, self.height)) {
                return Some(true);
            }
        }
        self.check.is_stopped.then_some(false)
    }

    /// For an attempt that too few nodes were armed for.
    pub fn refusal(&self, router: &Router) -> Refusal {
        let map = router.log().map();
        let unarmed =
            Vec::from_iter(map.charter().with_role(Role::Node).filter(|it| !self.armings.contains_key(it)));
        let is_unguarded = unguarded(&unarmed, map, self.height);
        let mut ranges = map.onward_from(&[]).filter(|it| is_unguarded(it.0));
        let Some((_, first)) = ranges.next() else { return Refusal::Interrupted };
        Refusal::Unanswered { ranges: 1 + ranges.count() as u64, first: Bytes::copy_from_slice(first) }
    }

    /// Keeps nodes armed while the ranges are asked, and tells those that have restarted of the moment. Later it repeats the end.
    pub fn remind(&mut self, router: &mut Router, now_ms: Millis) {
        let is_ending = self.round == Round::End && self.taken_ms(now_ms) < END_MS;
        if self.round == Round::Prove || is_ending {
            self.send(router, now_ms);
        }
    }

    /// The step for the range that begins at `start`.
    pub fn proof(&self, start: &Bytes, life_ms: Millis, router: &Router) -> Phase {
        let after = self.listed.guess(start, router);
        Phase::Prove { life_ms, moment: self.moment, after }
    }

    pub fn note_unproved(&mut self, start: &Bytes, after: LastChange, router: &Router) -> Unproved {
        let why = self.listed.correct(start, after, router);
        self.unfinished += usize::from(matches!(why, Unproved::Unfinished));
        why
    }

    /// Some ranges must be asked again.
    pub fn note_pass(&mut self, now_ms: Millis) {
        if self.round == Round::Prove && self.first_pass_ms.is_none() {
            self.first_pass_ms = Some(self.taken_ms(now_ms));
        }
    }

    /// Once every range has the snapshot, returns whether enough nodes have stayed armed until now.
    pub fn confirm(&mut self, router: &mut Router, now_ms: Millis) -> Option<bool> {
        self.end(router, now_ms);
        let members = router.log().map().serving_members();
        let is_over = self.awaited.is_empty() || self.taken_ms(now_ms) >= arming_ms(members);
        let is_worth_checking = self.awaited.len() <= 1 || now_ms >= self.heard_ms + CHECK_EVERY_MS;
        if !is_over && !is_worth_checking {
            return None;
        }
        self.has_enough(router, |it, node| it.stayed.contains(node), now_ms)
            .filter(|&is_made| is_made || is_over)
    }

    /// Ends any pause, and has nodes open the snapshot in no more ranges.
    pub fn end(&mut self, router: &mut Router, now_ms: Millis) {
        if self.round != Round::End {
            self.begin(Round::End, router, now_ms);
        }
        self.send(router, now_ms);
    }

    /// Says how long each round took, and how the attempt ended.
    pub fn log(&self, end: &str, router: &Router, now_ms: Millis) {
        let took = |round: Round| {
            let next_ms = self.began_ms[round as usize + 1..].iter().find_map(|it| *it);
            Some(next_ms.unwrap_or(now_ms) - self.began_ms[round as usize]?)
        };
        tracing::info!(
            snapshot = %self.id.snapshot,
            invite_ms = took(Round::Invite),
            arm_ms = took(Round::Arm),
            pause_ms = took(Round::Pause),
            prove_ms = took(Round::Prove),
            first_pass_ms = self.first_pass_ms,
            end_ms = took(Round::End),
            sessions = self.entrants.len(),
            unpaused = self.entrants.values().filter(|has_paused| !**has_paused).count(),
            unarmed = live_nodes(router).iter().filter(|node| !self.armings.contains_key(node)).count(),
            unfinished = self.unfinished,
            asked_again = self.listed.corrections(),
            "{end}"
        );
    }
}

/// Tells the ranges in which these nodes may have been a majority since that height.
fn unguarded(nodes: &[ProcessId], map: &Map, height: Height) -> impl Fn(RangeId) -> bool {
    let mut is_such = vec![false; map.charter().members.len()];
    nodes.iter().for_each(|node| is_such[usize::from(node.0)] = true);
    move |range| {
        let is_such = |node: ProcessId| is_such[usize::from(node.0)];
        let Some(one) = map.voters(range).iter().map(|seat| seat.node).find(|&node| is_such(node)) else {
            return false;
        };
        // A voter that has left meanwhile was of the range's window, and of another rack.
        let rack = |node| map.charter().member(node).map(|it| &it.rack);
        let may_have_voted = |&node: &ProcessId| is_such(node) && rack(node) != rack(one);
        map.may_lack_majority(range, is_such)
            || (map.has_changed_since(range, height) && map.window(range).iter().any(may_have_voted))
    }
}

/// Nodes that seem well, from each rack in turn.
fn relays(nodes: &[ProcessId], drawn: SnapshotId, router: &Router) -> [ProcessId; RELAYS] {
    let (mut nodes, mut racks) = (nodes.to_vec(), BTreeMap::new());
    nodes.sort_by_cached_key(|&node| (router.is_ailing(node), Hash::of("relay", &(drawn, node))));
    let place = |&node: &ProcessId| {
        let taken = racks.entry(router.log().charter().member(node).map(|it| &it.rack)).or_insert(0);
        *taken += 1;
        (router.is_ailing(node), *taken)
    };
    nodes.sort_by_cached_key(place);
    std::array::from_fn(|at| nodes.iter().cycle().nth(at).copied().unwrap_or_default())
}
