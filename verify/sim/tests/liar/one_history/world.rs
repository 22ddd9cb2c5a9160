//! The bounds of a search, who takes part in it, and the search itself.

use std::hash::{BuildHasher, Hash, Hasher};

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::Guard::{self, *};
use super::logs::{Entry, Log, Logs, Pos, Set, each, has};
use super::rules::{Own, Replica};

pub const SEATS: usize = 4;
/// In a move, the first seat is the voter that leaves, and the last is the one that joins.
pub const LEAVER: usize = 0;
pub const STAYER: usize = 1;
pub const JOINER: usize = 3;
/// In a split, B and C have the parent in the first two seats, and the child in the last two.
pub const CHILD: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setting {
    /// Three voters, with votes and leaders.
    Honest,
    /// Three voters, of which one lies.
    Liar,
    /// These steps of a move, in which the node in this seat lies. All have passed the earlier steps.
    Move(usize, &'static [Entry]),
    /// A split, with a liar as the third voter.
    Split,
}

/// Which failures of honest copies may come together, with no meeting between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failures {
    /// So many nodes, in any way.
    AtMost(usize),
    /// One at a time is found silent, and none restarts. This and the next keep a search small.
    OneSilent,
    /// One at a time restarts, and none is found silent.
    OneRestarts,
    /// One at a time is found silent, but a removed voter counts no longer, whether or not it knows that it is removed.
    OneBesideTheRemoved,
    /// Each may find the other silent. Neither restarts.
    Cut,
    /// A copy is found silent only while it is paused. Neither restarts.
    Pauses,
    /// Both may restart. Neither is ever found silent.
    Restarts,
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub setting: Setting,
    pub terms: u8,
    /// The most that one log holds.
    pub writes: usize,
    pub has_reads: bool,
    /// If not, a note is taken as soon as it is asked for, which keeps the search small.
    pub has_late_notes: bool,
    /// Likewise, the reply in a meeting may be lost.
    pub has_lost_replies: bool,
    /// Likewise, a copy may sync some time after it takes a log.
    pub has_late_syncs: bool,
    pub failures: Failures,
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub copies: [Replica; SEATS],
    /// With a liar: what some honest voter has passed. The liar has said whatever suits it, so that is answered.
    pub answered: Set,
    /// With none: what each term's leader has sent. It may arrive at any time, even after that leader has crashed.
    pub sent: [Pos; 4],
}

/// Who does what, and to which copy or with which log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step(pub usize, pub &'static str, pub Option<usize>, pub Option<Pos>);

/// Takes a step, and the change that it makes.
pub type Steps<'a> = &'a mut dyn FnMut(Step, &dyn Fn(&mut State));

pub struct World {
    pub bounds: Bounds,
    pub logs: Logs,
    /// The orders of the honest seats that differ only in which copy is which. The first is the plain one.
    orders: &'static [&'static [usize]],
    /// For each log, a bit for each seat that votes.
    voters: Vec<u8>,
}

impl Bounds {
    /// What may follow `log`.
    fn next_entries(&self, log: &Log) -> Vec<Entry> {
        let writes = log.entries.iter().filter(|it| matches!(it, Entry::Write(_))).count();
        let (names, changes): (&[char], &[Entry]) = match self.setting {
            Setting::Honest => (&['a', 'b'][..self.writes], &[]),
            Setting::Liar => (&['a', 'b'], &[]),
            // A write and a step at one index make a fork, so one write is enough.
            Setting::Move(_, steps) => (&['a'], steps),
            Setting::Split if log.entries.contains(&Entry::Split) => (&['a', 'b'], &[]),
            Setting::Split => (&['a'], &[Entry::Split]),
        };
        let is_new = |entry: &Entry| !log.entries.contains(entry);
        let new_writes =
            names.iter().map(|&it| Entry::Write(it)).filter(is_new).filter(|_| writes < self.writes);
        let change = changes.iter().copied().find(is_new).filter(|_| writes == 0);
        new_writes.chain(change).chain((log.term + 1..=self.terms).map(Entry::Opening)).collect()
    }
}

impl World {
    pub fn new(bounds: Bounds) -> Self {
        let logs = Logs::new(|log| bounds.next_entries(log));
        let orders: &[&[usize]] = match bounds.setting {
            Setting::Honest => &[&[0, 1, 2], &[0, 2, 1], &[1, 0, 2], &[1, 2, 0], &[2, 0, 1], &[2, 1, 0]],
            Setting::Liar => &[&[1, 2], &[2, 1]],
            Setting::Move(LEAVER, _) => &[&[1, 2, 3], &[2, 1, 3]],
            Setting::Move(JOINER, _) => &[&[0, 1, 2], &[0, 2, 1]],
            Setting::Move(..) => &[&[0, 2, 3]],
            Setting::Split => &[&[0, 1, 2, 3], &[1, 0, 3, 2]],
        };
        let voters = logs.all().map(|pos| {
            let seat = |entry, seat: usize| u8::from(logs.holds(pos, entry)) << seat;
            let has_four = matches!(bounds.setting, Setting::Split | Setting::Move(_, [Entry::Remove]));
            let first = if has_four { 0b1111 } else { 0b111 };
            first ^ seat(Entry::Remove, LEAVER) ^ seat(Entry::Promote, JOINER)
        });
        Self { bounds, voters: voters.collect(), logs, orders }
    }

    pub fn guards(&self, guard: Guard) -> bool {
        self.bounds.without != Some(guard)
    }

    pub fn has_liar(&self) -> bool {
        self.bounds.setting != Setting::Honest
    }

    pub fn honest(&self) -> impl Iterator<Item = usize> + use<> {
        self.orders[0].iter().copied()
    }

    pub fn is_child(&self, seat: usize) -> bool {
        self.bounds.setting == Setting::Split && seat >= CHILD
    }

    /// Whether the copy is a child whose node has not applied the split, and so is only a place for debts.
    pub fn is_unborn(&self, own: &Own, seat: usize) -> bool {
        self.is_child(seat) && own.log == 0
    }

    pub fn keeps_notes(&self, own: &Own, me: usize) -> bool {
        !self.is_unborn(own, me) || self.guards(NotesOutlastAChildsBirth)
    }

    /// The other honest seats of its range.
    pub fn others(&self, me: usize) -> impl Iterator<Item = usize> {
        self.honest().filter(move |&it| it != me && self.is_child(it) == self.is_child(me))
    }

    pub fn votes(&self, seat: usize, pos: Pos) -> bool {
        self.voters[pos as usize] >> seat & 1 != 0
    }

    /// Those of them whose removal it has not passed.
    pub fn peers(&self, state: &State, me: usize) -> impl Iterator<Item = usize> {
        let passed = state.copies[me].own.passed;
        self.others(me).filter(move |&it| it != LEAVER || self.votes(it, passed))
    }

    /// Those that it must account for to pass `pos`: whoever votes at any point from what it has passed to there.
    pub fn voters_up_to(&self, state: &State, me: usize, pos: Pos) -> impl Iterator<Item = usize> {
        let passed = state.copies[me].own.passed;
        let points = match self.bounds.without {
            Some(OldVotersAreAccountedFor) => self.logs.between(pos, pos),
            Some(NewVotersAreAccountedFor) => self.logs.between(passed, passed),
            _ => self.logs.between(passed, pos),
        };
        self.others(me).filter(move |&it| each(points).any(|pos| self.votes(it, pos)))
    }

    /// A failure is over once the copy has had every meeting that the protocol asks for.
    fn has_failed(&self, state: &State, me: usize) -> bool {
        let Replica { own, pairs } = &state.copies[me];
        let is_due = |other: usize| {
            let theirs = &state.copies[other].own;
            let knows = |me, other| self.peers(state, me).any(|it| it == other);
            let is_asked = !self.is_unborn(theirs, other) && self.guards(PeersMeetInEveryRange);
            !theirs.is_gone
                && (!self.is_unborn(own, me) || is_asked)
                && (knows(me, other) || knows(other, me))
        };
        let is_removed = || self.others(me).all(|it| !self.votes(me, state.copies[it].own.passed));
        let is_excused =
            self.bounds.failures == Failures::OneBesideTheRemoved && me == LEAVER && is_removed();
        !own.is_gone && !is_excused && self.others(me).any(|other| pairs[other].has_failed && is_due(other))
    }

    fn is_in_bounds(&self, state: &State) -> bool {
        let node = |seat| if self.is_child(seat) { seat - CHILD } else { seat };
        let failed =
            self.honest().filter(|&it| self.has_failed(state, it)).fold(0u8, |all, it| all | 1 << node(it));
        match self.bounds.failures {
            Failures::AtMost(most) => failed.count_ones() as usize <= most,
            Failures::OneSilent | Failures::OneRestarts | Failures::OneBesideTheRemoved => {
                failed.count_ones() <= 1
            }
            Failures::Cut | Failures::Pauses | Failures::Restarts => true,
        }
    }

    fn printed(&self, mut state: State) -> Printed {
        // What can no longer make a difference is forgotten, to keep the search small.
        for Replica { own, pairs } in &mut state.copies {
            let passed = self.logs[own.passed].prefixes;
            for pair in pairs {
                pair.credit &= if pair.is_alone || !self.has_liar() { 0 } else { !passed };
                pair.has_failed &= self.has_liar();
                pair.restored = if has(passed, pair.restored) { 0 } else { pair.restored };
            }
        }
        let print = |order: &&[usize]| {
            let mut hasher = foldhash::quality::FixedState::default().build_hasher();
            (state.answered, state.sent).hash(&mut hasher);
            for Replica { own, pairs } in order.iter().map(|&it| &state.copies[it]) {
                own.hash(&mut hasher);
                order.iter().for_each(|&other| pairs[other].hash(&mut hasher));
            }
            hasher.finish()
        };
        Printed(self.orders.iter().map(print).min().expect("there is an order"), state)
    }

    fn describe(&self, Step(me, what, other, pos): Step) -> String {
        let names = match self.bounds.setting {
            Setting::Split => ["B", "C", "B's child", "C's child"],
            _ => ["A", "B", "C", "D"],
        };
        let log = pos.map(|pos| self.logs[pos].to_string());
        let words = [Some(names[me]), Some(what), other.map(|it| names[it]), log.as_deref()];
        Vec::from_iter(words.into_iter().flatten()).join(" ")
    }
}

/// A state, with a number that is the same for states that differ only in which copy is which.
#[derive(Clone, Debug, PartialEq)]
pub struct Printed(u64, State);

impl Hash for Printed {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}

pub const ONE_HISTORY: &str = "all answers come from one history";
pub const NONE_LOST: &str = "an honest disk holds every answered write";
pub const NO_OLD_READ: &str = "a read sees every write that was answered before it began";
pub const PROGRESS: &str = "the honest copies that are up can elect a leader and commit";
const FULL_LOG: &str = "some run passes a log that is as long as the bounds allow";

impl Model for World {
    type State = Printed;
    type Action = (Step, Printed);

    fn init_states(&self) -> Vec<Printed> {
        let mut state = State { answered: 1, ..State::default() };
        if !self.has_liar() {
            self.open_first_term(&mut state);
        }
        vec![self.printed(state)]
    }

    fn actions(&self, Printed(_, state): &Printed, actions: &mut Vec<Self::Action>) {
        let mut add = |step, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            self.recover(&mut next);
            if next != *state && self.is_in_bounds(&next) {
                actions.push((step, self.printed(next)));
            }
        };
        for me in self.honest() {
            match self.has_liar() {
                true => self.steps_beside_a_liar(state, me, &mut add),
                false => self.raft_steps(state, me, &mut add),
            }
        }
    }

    fn next_state(&self, _: &Printed, (_, next): Self::Action) -> Option<Printed> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HISTORY, |world: &Self, it: &Printed| !world.is_forked(&it.1)),
            Property::always(NONE_LOST, |world: &Self, it: &Printed| !world.has_lost_a_write(&it.1)),
            Property::always(NO_OLD_READ, |world: &Self, it: &Printed| !world.allows_an_old_read(&it.1)),
            Property::always(PROGRESS, |world: &Self, it: &Printed| !world.is_stuck(&it.1)),
            Property::sometimes(FULL_LOG, |world: &Self, it: &Printed| {
                let length = |pos| world.logs[pos].entries.len();
                it.1.copies.iter().map(|it| length(it.own.passed)).max() == world.logs.all().map(length).max()
            }),
        ]
    }
}

/// Searches until it finds the `sought` promise broken, or any if none is sought. Returns that promise, and prints a
/// way there.
pub fn breach(bounds: Bounds, sought: Option<&'static str>) -> Option<&'static str> {
    let end = sought.map_or(HasDiscoveries::AnyFailures, |it| HasDiscoveries::AnyOf([it].into()));
    let threads = std::env::var("MODEL_THREADS").map_or(1, |it| it.parse().expect("a number of threads"));
    let checker = World::new(bounds).checker().threads(threads).finish_when(end).spawn_bfs().join();
    let promises = [ONE_HISTORY, NONE_LOST, NO_OLD_READ, PROGRESS].into_iter();
    let mut promises = promises.filter(|&it| sought.is_none_or(|sought| sought == it));
    let Some((promise, path)) = promises.find_map(|it| Some((it, checker.discovery(it)?))) else {
        println!("{bounds:?}: {} states", checker.unique_state_count());
        assert!(checker.discovery(FULL_LOG).is_some(), "not so: {FULL_LOG}");
        return None;
    };
    let steps = path.into_actions().into_iter().map(|(step, _)| checker.model().describe(step));
    println!("{bounds:?}\n  not \"{promise}\": {}", Vec::from_iter(steps).join("; "));
    Some(promise)
}
