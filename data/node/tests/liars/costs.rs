//! A leader, or another voter, that tries to hold the node's turns or fill its memory.

use std::time::Duration;

use countersign_types::Bytes;
use countersign_types::keys::MAX_VALUE_BYTES;
use rustix::time::{ClockId, clock_gettime};

use super::*;

/// The range's own upkeep needs no router's seal, whatever effects it claims.
fn upkeep(effects: Vec<Effect>) -> Action<Written> {
    let (authors, seal) = Default::default();
    let run = Run { authors, meaning: countersign_kv::MEANING, once_ms: u64::MAX, job: Job::Expire, seal };
    Action::Run(Written { client: None, clock_ms: 0, effects }, run)
}

fn deletes(count: usize) -> Action<Written> {
    upkeep(
        (0..count).map(|at| Effect { space: Space::Data, key: at.to_string().into(), value: None }).collect(),
    )
}

impl Rig {
    /// Has the leader append entries of `term`, and commit none of them. Returns how many the copy takes.
    fn offer(&mut self, term: Term, action: &Action<Written>, count: u64) -> u64 {
        let (after, payload) = (self.copy().last, action.to_payload());
        let entry = |index| Entry::new(Position { term, index }, payload.clone().into());
        let entries = (after.index + 1..=after.index + count).map(entry).collect();
        let slice = Slice { after, entries, commit: self.copy().applied.index, held: 0, oldest: false };
        self.tell(self.shape.voters[1], term, [Body::Raft(RaftMessage::Append(slice))]);
        self.copy().last.index - after.index
    }

    fn commit_all(&mut self) {
        let after = self.copy().last;
        let slice = Slice { after, entries: Default::default(), commit: after.index, held: 0, oldest: false };
        self.tell(self.shape.voters[1], after.term, [Body::Raft(RaftMessage::Append(slice))]);
        self.drain();
    }

    /// Returns the number of turns that it takes.
    fn drain(&mut self) -> usize {
        std::iter::from_fn(|| self.node.has_backlog().then(|| self.turn(|_, _, _| {}))).count()
    }
}

#[test]
fn an_entry_with_more_than_any_command_makes_is_refused() {
    let value = Some(vec![0; MAX_VALUE_BYTES + 1].into());
    let long = upkeep(vec![Effect { space: Space::Data, key: "k".into(), value }]);
    let cases = [(deletes(10_003), 1), (deletes(10_004), 0), (deletes(400_000), 0), (long, 0)];
    for (entry, taken) in cases {
        assert_eq!(Rig::with_data().offer(1, &entry, 1), taken);
    }
}

#[test]
fn one_message_brings_only_so_many_effects() {
    assert!((1..=4).contains(&Rig::with_data().offer(1, &deletes(10_000), 100)));
}

#[test]
fn a_leader_that_commits_nothing_is_stopped_until_it_does() {
    for (action, count) in [(deletes(10_000), 2), (Action::Open, 10_000)] {
        let mut rig = Rig::with_data();
        let messages = (0..100).take_while(|_| rig.offer(1, &action, count) > 0).count();
        assert!((5..=10).contains(&messages), "it took {messages}");
        rig.commit_all();
        assert_eq!(rig.offer(1, &action, count), count);
    }
}

#[test]
fn a_long_tail_is_set_aside_over_several_turns_and_none_of_it_is_missed() {
    let mut rig = Rig::with_data();
    let ticket = Ticket { session: session_of(ROUTER, 1), number: 1, floor: 0 };
    let (client, run) = (
        Some((ticket, Reply::One(Value::Ok))),
        rig.run(Job::Set, &Subject::set(ticket, None, b"k", b"v"), None),
    );
    let effects = vec![Effect { space: Space::Data, key: "k".into(), value: Some("v".into()) }];
    let set = Action::Run(Written { client, clock_ms: 0, effects }, run);
    (rig.is_seconded, rig.is_noted) = (false, false);
    (0..10).for_each(|_| assert_eq!(rig.offer(1, &set, 2_000), 2_000));
    let (after, entry) = (rig.copy().applied, Entry::new(Position { term: 2, index: 2 }, Default::default()));
    let slice = Slice { after, entries: vec![entry].into(), commit: 1, held: 0, oldest: false };
    let messages = (1..100).find(|_| {
        rig.tell(rig.shape.voters[2], 2, [Body::Raft(RaftMessage::Append(slice.clone()))]);
        rig.copy().last.term == 2
    });
    assert!(matches!(messages, Some(4..10)), "{messages:?}");
    let is_missed_entries = |key: &[u8]| key[0] == 0xff;
    assert_eq!(rig.disk.contents(Space::Kept).keys().filter(|key| !is_missed_entries(key)).count(), 20_000);
}

#[test]
fn notes_that_each_cost_a_signature_wait_for_later_turns_and_keep_their_order() {
    let mut rig = Rig::with_data();
    let consent = Body::AskConsent { version: 0, step: Step::Split, through: 0 };
    rig.tell(rig.shape.voters[1], 1, vec![consent; 5_000]);
    assert_eq!(rig.offer(1, &Action::Open, 1), 0);
    assert!(rig.drain() > 20);
    assert_eq!(rig.copy().last.index, 2);
}

/// Its answer has no entries, so no bound on what a turn may send ends a flood of them.
#[test]
fn a_fetch_from_far_behind_costs_no_more_if_the_entries_are_large() {
    let thread_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let [small, large] = [40 << 10, MAX_VALUE_BYTES].map(|bytes| {
        let mut rig = Rig::with_data();
        let value = Some(Bytes::from(vec![0; bytes]));
        for action in [Action::Open, upkeep(vec![Effect { space: Space::Data, key: "k".into(), value }])] {
            assert_eq!(rig.offer(1, &action, 1), 1);
        }
        rig.commit_all();
        let trial = |_| {
            let (fetches, began) = (vec![Body::Raft(RaftMessage::Fetch { after: 1 }); 1_000], thread_time());
            let sent = rig.tell(rig.shape.voters[1], 1, fetches);
            let work = thread_time() - began;
            let is_answer = |it: &&Body| matches!(it, Body::Raft(RaftMessage::Fetched { .. }));
            assert_eq!(bodies(sent).iter().filter(is_answer).count(), 1_000);
            work
        };
        (0..9).map(trial).min().unwrap()
    });
    assert!(large < 5 * small, "{large:?} against {small:?}");
}

#[test]
fn a_new_term_can_open_behind_entries_that_fill_the_leaders_share() {
    let value = Some(Bytes::from(vec![0; MAX_VALUE_BYTES]));
    let large = upkeep(vec![Effect { space: Space::Data, key: "k".into(), value }; 19]);
    let mut rig = Rig::with_data();
    assert_eq!([(); 2].map(|()| rig.offer(1, &large, 1)), [1, 0]);
    assert_eq!([rig.offer(1, &Action::Doubt(0), 3), rig.offer(2, &Action::Open, 1)], [3, 1]);
}

/// A leader answers each acknowledgment with entries, so two twins of one would double the traffic at every round.
#[test]
fn a_copy_that_can_take_no_entries_does_not_acknowledge_at_every_offer() {
    let mut rig = Rig::with_data();
    rig.offer(1, &Action::Open, 1);
    tick(&mut rig);
    let slice = Slice {
        after: Position { term: 1, index: 1 << 40 },
        entries: Vec::new().into(),
        commit: 1,
        held: 0,
        oldest: true,
    };
    let offer =
        |_| bodies(rig.tell(rig.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(slice.clone()))]));
    let answers = Vec::from_iter((0..10).flat_map(offer));
    assert_eq!(answers.iter().filter(|it| matches!(it, Body::Raft(RaftMessage::Busy))).count(), 10);
    let acknowledges = |it: &&Body| match it {
        Body::Matched(matched) => matched.appended.is_some(),
        other => matches!(other, Body::Raft(RaftMessage::Appended(_))),
    };
    assert_eq!(answers.iter().filter(acknowledges).count(), 1, "{answers:?}");
}

/// Each is decoded twice and looked up in the map, so it costs several times what a heartbeat does.
#[test]
fn appends_for_a_copy_that_is_not_here_are_read_4096_to_a_turn() {
    let mut rig = Rig::with_data();
    let (leader, after) = (rig.shape.voters[1], rig.copy().last);
    let slice = Slice { after, entries: Default::default(), commit: 0, held: 0, oldest: false };
    let body = Body::Raft(RaftMessage::Append(slice));
    let note = Note { range: RangeId(999), from: leader.copy, to: leader.copy, term: 1, body };
    let (head, notes) = (rig.node.chain().head(), vec![note; 8 * 4_096].into_iter().collect());
    let flood = ReplicaMessage::Notes { head, starts: Between::default(), notes, beat: Default::default() };
    rig.send(leader.node, flood);
    assert_eq!(1 + rig.drain(), 8);
}
