//! The leader logs what no router sent, or what one sent before.

use countersign_types::codec;
use countersign_types::command::{self, Command, Condition, Op, Write};
use countersign_types::seal::Tag;
use countersign_types::sessions::{Sessions, Shedding};
use countersign_types::transaction::{Ask, Lock, Name, TagStep};
use countersign_types::wire::client::Fingerprint;
use countersign_types::wire::history;
use countersign_types::wire::raft::Link;
use countersign_types::wire::replica::ForgottenWrite;
use countersign_types::wire::write::{Decision, Logged, Sealed, SealedWrite, push_tag};

use super::*;

pub const TICKET: Ticket = Ticket { session: session_of(ROUTER, 7), number: 100, floor: 0 };

fn increment() -> Command {
    let adjust = Write::Adjust { key: "n".into(), delta: 1, floor: None, records: Vec::new() };
    Command::One(Op::Write(Box::new(adjust)))
}

/// An increment that claims to leave `sum`.
pub fn counted(rig: &Rig, ticket: Ticket, former: Option<(u64, u64)>, sum: i64) -> Action<Written> {
    let effects = vec![Effect { space: Space::Data, key: "n".into(), value: Some(sum.to_string().into()) }];
    let written = Written { client: Some((ticket, Reply::One(Value::Integer(sum)))), clock_ms: 0, effects };
    Action::Run(
        written,
        rig.run(Job::Write(increment()), &Subject::write(ticket, former, &increment()), former),
    )
}

impl Rig {
    /// It follows the second voter, and has had no write of any release.
    pub fn opened(mut self) -> Self {
        self.recover();
        let entries = vec![Entry::new(Position { term: 1, index: 1 }, Default::default())].into();
        let slice = Slice { after: Position::default(), entries, commit: 1, held: 0, oldest: true };
        self.tell(self.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(slice))]);
        self
    }

    /// The same as [`Self::log`], for an entry of an earlier release.
    fn log_earlier(&mut self, mut action: Action<Written>) -> bool {
        match &mut action {
            Action::Run(_, run) => run.meaning = countersign_kv::FIRST_MEANING,
            Action::Sealed(logged) => logged.meaning = countersign_kv::FIRST_MEANING,
            _ => {}
        }
        self.log(&action)
    }

    /// Has it log and commit the action as its leader's next entry. Returns whether it gives a confirmation.
    pub fn log(&mut self, action: &Action<Written>) -> bool {
        self.confirmation_for(action).is_some()
    }

    pub fn confirmation_for(&mut self, action: &Action<Written>) -> Option<Tag> {
        let after = self.copy().last;
        let entry = Entry::new(Position { index: after.index + 1, ..after }, action.to_payload().into());
        let slice =
            Slice { after, entries: vec![entry].into(), commit: after.index + 1, held: 0, oldest: true };
        let mut sent = self.tell(self.shape.voters[1], after.term, [Body::Raft(RaftMessage::Append(slice))]);
        sent.extend(self.turn(|_, _, _| {}));
        let last =
            |body| if let Body::Matched(matched) = body { matched.confirmations().last() } else { None };
        bodies(sent).into_iter().filter_map(last).find(|(index, _)| *index > after.index).map(|(_, tag)| tag)
    }
}

#[test]
fn a_write_that_differs_from_what_was_sealed_is_not_logged() {
    let forgeries: [fn(&mut Written, &mut Run); 7] = [
        |_, run| run.seal.tags.clear(),
        |_, run| run.seal.sender = ProcessId(0),
        |_, run| run.job = Job::Set,
        |_, run| run.job = Job::Abort(increment()),
        |_, run| run.meaning.0 += 1,
        |written, _| written.client.as_mut().unwrap().0.floor = 99,
        |written, _| written.client = None,
    ];
    for forge in forgeries {
        let mut rig = Rig::with_data();
        let Action::Run(mut written, mut run) = counted(&rig, TICKET, None, 1) else { unreachable!() };
        forge(&mut written, &mut run);
        rig.log(&Action::Run(written.clone(), run));
        rig.log(&Action::Write(written));
        assert_eq!(rig.copy().last.index, 1);
    }
    let mut rig = Rig::with_data();
    assert!(rig.log(&counted(&rig, TICKET, None, 1)));
}

/// The same increment in today's form, with the claim that it leaves `sum`.
pub fn logged(rig: &Rig, ticket: Ticket, sum: i64) -> Logged {
    let effects = [Effect { space: Space::Data, key: "n".into(), value: Some(sum.to_string().into()) }];
    sealed(rig, ticket, increment(), (&Reply::One(Value::Integer(sum)), &effects))
}

pub fn seal(rig: &Rig, bytes: countersign_types::Bytes) -> SealedWrite {
    let (charter, me) = (&rig.genesis.charter, rig.shape.voters[0].node);
    let sender = charter.member(charter.by_name("r0").unwrap()).unwrap();
    let (key, mut tags) = (Key::between(rig.node.chain().identity(), &sender.key), Vec::new());
    push_tag(&mut tags, me, key.seal(&bytes));
    SealedWrite { charter: 0, tags: tags.into(), bytes }
}

/// A router's command, with the claim that it has this result.
pub fn sealed(rig: &Rig, ticket: Ticket, command: Command, (reply, effects): (&Reply, &[Effect])) -> Logged {
    let charter = &rig.genesis.charter;
    let (sender, once_ms) = (charter.by_name("r0").unwrap(), charter.limits.once_ms);
    let write = seal(rig, codec::encode(&Sealed::new(ticket, None, &command)).into());
    let claim = countersign_node::claim(Some(&command), Some(reply), effects);
    Logged {
        meaning: countersign_kv::MEANING,
        clock_ms: 0,
        once_ms,
        decision: Decision::Run,
        claim,
        sender,
        write,
    }
}

#[test]
fn an_entry_whose_bytes_are_not_those_that_were_sealed_is_not_logged() {
    let forgeries: [fn(&mut Logged); 9] = [
        |it| it.write.tags = Default::default(),
        |it| it.sender = ProcessId(0),
        |it| it.decision = Decision::Abort,
        |it| it.decision = Decision::ForReader(0),
        |it| it.meaning = countersign_kv::FIRST_MEANING,
        |it| it.meaning.0 += 1,
        |it| it.claim.rows = u32::MAX,
        |it| {
            it.write.bytes =
                codec::encode(&Sealed::new(Ticket { floor: 99, ..TICKET }, None, increment())).into()
        },
        |it| it.write.bytes = codec::encode(&Sealed::new(TICKET, Some((1, 1)), increment())).into(),
    ];
    for forge in forgeries {
        let mut rig = Rig::with_data();
        let mut entry = logged(&rig, TICKET, 1);
        forge(&mut entry);
        rig.log(&Action::Sealed(entry.into()));
        assert_eq!(rig.copy().last.index, 1);
    }
}

#[test]
fn a_copy_stores_its_own_result_and_gives_a_confirmation_only_for_a_true_claim() {
    let mut rig = Rig::with_data();
    assert!(rig.log(&Action::Sealed(logged(&rig, TICKET, 1).into())));
    assert!(!rig.log(&Action::Sealed(logged(&rig, Ticket { number: 101, ..TICKET }, 7).into())));
    let mut hidden = logged(&rig, Ticket { number: 102, ..TICKET }, 3);
    hidden.claim.unchanged = 1;
    assert!(
        !rig.log(&Action::Sealed(hidden.into())),
        "a transaction that watches the key would miss the write"
    );
    assert_eq!(rig.disk.contents(Space::Data)[&b"n"[..]], b"3"[..]);
}

#[test]
fn a_write_to_a_locked_key_has_no_effect_and_gets_no_confirmation_whatever_is_claimed() {
    let (mut rig, wants) = (Rig::with_data(), countersign_kv::locks::wants(increment().ops(), &[]));
    let (name, home) = (Name::default(), "z".into());
    let ask = Ask::Lock(Lock {
        name,
        since: 0,
        home,
        wants,
        watches: Vec::new(),
        adds_nothing: false,
        is_only_one: false,
    });
    let lock = sealed(
        &rig,
        TICKET,
        Command::Across(TagStep { tag: "n".into(), ask }.into()),
        (&Reply::Aborted, &[]),
    );
    rig.log(&Action::Sealed(lock.into()));
    assert!(!rig.log(&Action::Sealed(logged(&rig, Ticket { number: 101, ..TICKET }, 1).into())));
    let truth = Reply::Locked(Box::new(b"n\0\0"[..].into()));
    let truthful = sealed(&rig, Ticket { number: 102, ..TICKET }, increment(), (&truth, &[]));
    assert!(!rig.log(&Action::Sealed(truthful.into())));
    assert_eq!((rig.copy().applied.index, rig.disk.contents(Space::Data).get(&b"n"[..])), (4, None));
}

#[test]
fn a_purge_is_not_logged_though_it_is_sealed_if_the_charter_does_not_let_that_router_purge() {
    let (mut rig, span) = (Rig::with_data(), countersign_types::Span::prefixed(b"k"));
    let job = Job::Purge(Box::new(countersign_types::wire::replica::Purge {
        span: span.clone(),
        piece: None,
        deletes_piece: false,
    }));
    let run = rig.run(job, &Subject::write(TICKET, None, &Command::Purge { span }), None);
    let written =
        Written { client: Some((TICKET, Reply::Purged { rest: None })), clock_ms: 0, effects: Vec::new() };
    rig.log(&Action::Run(written, run));
    assert_eq!(rig.copy().last.index, 1);
}

#[test]
fn a_write_does_not_run_again_once_its_session_is_dropped() {
    let mut rig = Rig::with_data();
    for other in 0..300 {
        let ticket = Ticket { session: TICKET.session + other, number: TICKET.number + other, floor: 0 };
        assert!(rig.log(&counted(&rig, ticket, None, 1 + other as i64)));
    }
    assert!(!rig.log(&counted(&rig, TICKET, None, 301)));
    let renumbered = counted(
        &rig,
        Ticket { session: session_of(ROUTER, 1000), number: 900, floor: 0 },
        Some((50, 60)),
        301,
    );
    assert!(rig.log(&renumbered));
}

/// No one lies here. A copy can have an entry before it commits what its leader had, and so can its replay.
#[test]
fn a_renumbered_write_waits_for_the_entry_that_forgets_its_old_number() {
    for restarts in [false, true] {
        let mut rig = Rig::with_data();
        let after = rig.copy().last;
        let entries = [(1, None), (2, Some((100, 100)))].map(|(sum, former)| {
            let action =
                counted(&rig, Ticket { number: 200 + sum, floor: 150, ..TICKET }, former, sum as i64);
            Entry::new(Position { index: after.index + sum, ..after }, action.to_payload().into())
        });
        for commit in [after.index, after.index + 2] {
            let slice = Slice { after, entries: entries.to_vec().into(), commit, held: 0, oldest: true };
            rig.tell(rig.shape.voters[1], after.term, [Body::Raft(RaftMessage::Append(slice))]);
            rig.turn(|_, _, _| {});
        }
        assert!(rig.log(&counted(&rig, Ticket { number: 300, ..TICKET }, None, 3)));
        if restarts {
            rig.restart();
        }
        assert!(rig.copy().applied.index >= after.index + 2);
        let sum = (rig.copy().applied.index - after.index).to_string();
        assert_eq!(rig.disk.contents(Space::Data)[&b"n"[..]], sum);
    }
}

/// No one lies here either. An earlier release forgot the whole session, and so ran the write. This one forgets only the
/// older half, so the write could still run under its old number.
#[test]
fn a_renumbered_write_runs_if_the_release_that_logged_it_had_forgotten_its_old_number() {
    for (rules, runs) in [(RulesVersion::V4, true), (RulesVersion::V5, false)] {
        let (mut rig, ticket) = (Rig::under(rules).opened(), Ticket { session: 7, ..TICKET });
        let set = Command::One(Op::Set { key: "k".into(), value: vec![0; 1 << 20].into() });
        let row = [Effect { space: Space::Data, key: "k".into(), value: Some(vec![0; 1 << 20].into()) }];
        let first =
            sealed(&rig, Ticket { session: 9, number: 1, floor: 0 }, set, (&Reply::One(Value::Ok), &row));
        assert!(rig.log_earlier(Action::Sealed(first.into())));
        let (condition, answer) = (Condition::Absent, command::Answer::Previous);
        let peek = Command::One(Write::Set { key: "k".into(), value: "".into(), condition, answer }.into());
        let large = Reply::One(Value::Bytes(vec![0; 1 << 20].into()));
        for number in 100..116 {
            let entry = sealed(&rig, Ticket { number, ..ticket }, peek.clone(), (&large, &[]));
            assert!(rig.log_earlier(Action::Sealed(entry.into())));
        }
        let renumbered = counted(&rig, Ticket { session: 8, number: 200, floor: 0 }, Some((114, 114)), 1);
        assert_eq!(rig.log_earlier(renumbered), runs);
        assert!(rig.log_earlier(counted(&rig, Ticket { number: 300, ..ticket }, None, 1 + i64::from(runs))));
    }
}

#[test]
fn a_range_that_an_earlier_release_has_left_with_no_numbers_takes_writes_again() {
    let mut rig = Rig::new().opened();
    let mut sessions = Sessions::default();
    for session in 0..300 {
        let ticket = Ticket { session, number: u64::MAX, floor: 0 };
        sessions.record_for(Shedding::OldestReplies, ticket, Reply::Aborted);
    }
    assert_eq!(sessions.floor(), u64::MAX);
    *rig.node.sessions_mut(RANGE).unwrap() = sessions;
    for sum in 1..3 {
        let ticket = Ticket { session: session_of(ROUTER, sum), ..TICKET };
        assert!(rig.log(&counted(&rig, ticket, None, sum as i64)));
    }
}

/// The leader has a router's key as well.
#[test]
fn a_genuine_seal_reaches_no_other_members_session_and_uses_up_no_numbers() {
    let foreign = Ticket { session: session_of(ProcessId(11), 7), ..TICKET };
    for ticket in [foreign, Ticket { number: u64::MAX, ..TICKET }, Ticket { floor: u64::MAX, ..TICKET }] {
        let mut rig = Rig::with_data();
        rig.log(&Action::Sealed(logged(&rig, ticket, 1).into()));
        assert_eq!(rig.copy().last.index, 1);
    }
}

#[test]
fn a_write_does_not_run_again_under_a_new_number() {
    let mut rig = Rig::with_data();
    assert!(rig.log(&counted(&rig, TICKET, None, 1)));
    assert!(!rig.log(&counted(&rig, Ticket { number: 200, ..TICKET }, Some((100, 100)), 2)));

    let mut sessions = Sessions::default();
    sessions.record(TICKET, Reply::Aborted);
    rig.log(&Action::Dispute(DisputeStep::Forget(sessions.ceilings()).into()));
    assert!(!rig.log(&counted(&rig, Ticket { number: 300, ..TICKET }, Some((100, 100)), 2)));
    assert!(rig.log(&counted(&rig, Ticket { number: 400, ..TICKET }, None, 2)));
}

#[test]
fn a_copy_disclaims_only_a_forgotten_write_that_it_is_sure_not_to_have_run() {
    let mut rig =
        Rig::following(Rig::on(Genesis { splits: vec!["x".into()], ..(*Rig::new().genesis).clone() }));
    let sender = rig.genesis.charter.by_name("r0").unwrap();
    let disclaims = |rig: &mut Rig, number, key: &[u8]| {
        let write = ForgottenWrite { sender, ticket: Ticket { number, ..TICKET }, key: key.to_vec().into() };
        rig.log(&Action::Disclaim(write.into()))
    };
    assert!(rig.log(&counted(&rig, TICKET, None, 1)));
    assert!(!disclaims(&mut rig, TICKET.number - 1, b"n"), "it may yet run");
    for other in 1..300 {
        let ticket = Ticket { session: TICKET.session + other, number: TICKET.number + other, floor: 0 };
        assert!(rig.log(&counted(&rig, ticket, None, 1 + other as i64)));
    }
    assert!(!disclaims(&mut rig, TICKET.number, b"n"), "it has run");
    assert!(disclaims(&mut rig, TICKET.number - 1, b"n") && disclaims(&mut rig, TICKET.number + 1, b"n"));
    assert!(!disclaims(&mut rig, TICKET.number + 1, b"x"), "it may have run in another range");
}

/// No one lies here. The leader has applied the entry that forgets the write before this copy knows it to be committed.
#[test]
fn a_disclaimer_waits_for_the_entry_that_forgets_its_write() {
    let mut rig = Rig::with_data();
    let (after, sender) = (rig.copy().last, rig.genesis.charter.by_name("r0").unwrap());
    let forgets = counted(&rig, Ticket { number: 200, floor: 150, ..TICKET }, None, 1).to_payload();
    let disclaim: Action =
        Action::Disclaim(ForgottenWrite { sender, ticket: TICKET, key: "n".into() }.into());
    let entries = [(1, forgets), (2, disclaim.to_payload())]
        .map(|(place, payload)| Entry::new(Position { index: after.index + place, ..after }, payload.into()));
    let mut sent = Vec::new();
    for commit in [after.index, after.index + 1] {
        let slice = Slice { after, entries: entries.to_vec().into(), commit, held: 0, oldest: true };
        sent.extend(rig.tell(rig.shape.voters[1], after.term, [Body::Raft(RaftMessage::Append(slice))]));
        sent.extend(rig.turn(|_, _, _| {}));
    }
    let disclaims =
        |body| matches!(body, Body::Matched(it) if it.confirmations().any(|it| it.0 == after.index + 2));
    assert!(bodies(sent).into_iter().any(disclaims));
}

/// It would find the key absent.
#[test]
fn a_copy_gives_no_confirmation_for_another_ranges_key() {
    let mut rig = Rig::following(Rig::among(4, 2));
    let get = Command::One(Op::Get { key: rig.shape.span.end.clone().unwrap() });
    let job = Job::Read(get, Fingerprint::of(Some(&Reply::One(Value::Nil)), &[]), TICKET);
    let run = rig.run(job, &Subject::set(TICKET, None, b"", b""), None);
    assert!(!rig.log(&Action::Run(Written { client: None, clock_ms: 0, effects: Vec::new() }, run)));
}

/// No router would skip so far, so the range would take no write again, whoever led it.
#[test]
fn a_leader_cannot_have_a_range_forget_all_numbers_to_come() {
    let (mut rig, mut sessions) = (Rig::with_data(), Sessions::default());
    sessions.record(Ticket { number: u64::MAX - 1, ..TICKET }, Reply::Aborted);
    rig.log(&Action::Dispute(DisputeStep::Forget(sessions.ceilings()).into()));
    assert!(rig.log(&counted(&rig, TICKET, None, 1)));
}

#[test]
fn a_write_does_not_run_after_an_unapplied_one_that_has_settled_it() {
    let mut rig = Rig::with_data();
    let later = Ticket { number: TICKET.number + 1, floor: TICKET.number + 1, ..TICKET };
    let entry = |(index, action): (u64, Action<Written>)| {
        Entry::new(Position { term: 1, index }, action.to_payload().into())
    };
    let entries = (2..).zip([counted(&rig, later, None, 1), counted(&rig, TICKET, None, 2)]).map(entry);
    let slice =
        Slice { after: rig.copy().last, entries: entries.collect(), commit: 3, held: 0, oldest: true };
    rig.tell(rig.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(slice))]);
    tick(&mut rig);
    assert_eq!(rig.copy().applied.index, 3);
    assert_eq!(rig.disk.contents(Space::Data)[&b"n"[..]][..], *b"1");
}

/// The second log ends at the same term and index as the first, whose results the copy has already worked out.
#[test]
fn a_copy_applies_the_entries_that_it_holds_and_not_those_that_they_replaced() {
    let mut rig = Rig::with_data();
    let after = rig.copy().applied;
    let set = |rig: &Rig, number, value: &'static str| {
        let ticket = Ticket { session: session_of(ROUTER, 1), number, floor: 0 };
        let run = rig.run(Job::Set, &Subject::set(ticket, None, b"k", value.as_bytes()), None);
        let effects = vec![Effect { space: Space::Data, key: "k".into(), value: Some(value.into()) }];
        Action::Run(Written { client: Some((ticket, Reply::One(Value::Ok))), clock_ms: 0, effects }, run)
            .to_payload()
    };
    let (replaced, kept) = (set(&rig, 1, "replaced"), set(&rig, 2, "kept"));
    let first = vec![(1, Vec::new()), (2, replaced)];
    let second = vec![(2, Vec::new()), (2, kept)];
    let opened = [second.clone(), vec![(3, Vec::new())]].concat();
    for (log, commit) in [(first, 1), (second, 1), (opened, 4)] {
        let entry = |(index, (term, payload)): (_, (_, Vec<u8>))| {
            Entry::new(Position { term, index }, payload.into())
        };
        let slice =
            Slice { after, entries: (2..).zip(log).map(entry).collect(), commit, held: 0, oldest: true };
        rig.tell(rig.shape.voters[1], 3, [Body::Raft(RaftMessage::Append(slice))]);
        rig.turn(|_, _, _| {});
    }
    assert_eq!(rig.copy().applied.index, 4);
    assert_eq!(rig.disk.contents(Space::Data)[&b"k"[..]], b"kept"[..]);
}

/// The new leader's log has the same terms, so only the hash in its opening shows that the write is dropped.
#[test]
fn a_copy_keeps_a_write_from_before_its_restart_that_it_drops_for_another_history() {
    let mut rig = Rig::with_data();
    rig.is_seconded = false;
    let ticket = Ticket { session: session_of(ROUTER, 1), number: 1, floor: 0 };
    let run = rig.run(Job::Set, &Subject::set(ticket, None, b"k", b"dropped"), None);
    let effects = vec![Effect { space: Space::Data, key: "k".into(), value: Some("dropped".into()) }];
    let write =
        Action::Run(Written { client: Some((ticket, Reply::One(Value::Ok))), clock_ms: 0, effects }, run);
    let append = |rig: &mut Rig, at: Position, payload: Vec<u8>| {
        let (after, entries) = (rig.copy().last, vec![Entry::new(at, payload.into())].into());
        let slice = Slice { after, entries, commit: 1, held: 0, oldest: false };
        let sent = rig.tell(rig.shape.voters[1], at.term, [Body::Raft(RaftMessage::Append(slice))]);
        (0..3).for_each(|_| drop(rig.turn(Node::handle_tick)));
        bodies(sent)
    };
    append(&mut rig, Position { term: 1, index: 2 }, write.to_payload());
    rig.restart();
    rig.recover();
    let opening = countersign_types::wire::raft::opening(&Default::default());
    let open = |rig: &mut Rig| append(rig, Position { term: 2, index: 3 }, opening.to_vec());
    let would_drop = |body| if let Body::Raft(RaftMessage::Ask(ask)) = body { ask.would_drop } else { None };
    // It may have confirmed the write, so both of the others must say that they have gone on without it.
    let answer = Answer { overruled: open(&mut rig).into_iter().find_map(would_drop), ..Answer::default() };
    for voter in rig.shape.voters.clone().into_iter().skip(1) {
        rig.tell(voter, 2, [Body::Raft(RaftMessage::Answer(answer.clone().into()))]);
    }
    open(&mut rig);
    assert_eq!(rig.copy().last.index, 1);
    let kept = rig.disk.contents(Space::Kept);
    assert!(kept.values().any(|row| row.windows(7).any(|it| it == b"dropped")), "the write is not kept");
}

/// The copy's wait over a false claim ends as a write comes early, so it takes that write and drops it in one call.
#[test]
fn a_write_that_is_dropped_as_it_comes_is_not_applied_in_the_place_of_an_earlier_entry() {
    let mut rig = Rig::with_data();
    let (leader, after) = (rig.shape.voters[1], rig.copy().last);
    let slice = |after: Position, term, payload: Vec<u8>, commit| {
        let entries = vec![Entry::new(Position { term, index: after.index + 1 }, payload.into())].into();
        Slice { after, entries, commit, held: 0, oldest: true }
    };
    let tell_unanswered = |rig: &mut Rig, message| {
        let (notes, mut out) = (rig.notes(leader, 1, [Body::Raft(message)]), Outbox::default());
        rig.node.handle_message(rig.now, leader.node.into(), notes.into(), &mut out);
        rig.node.flush(rig.now, &mut out).unwrap();
    };
    tell_unanswered(&mut rig, RaftMessage::Append(slice(after, 1, Vec::new(), 1)));
    let empty = rig.copy().last;
    let claim = Claim { passed: Link { at: empty, ..Link::default() }, ..Claim::default() };
    let ask = history::Ask { nonce: 1, claim, would_drop: None, to_witness: 0 };
    tell_unanswered(&mut rig, RaftMessage::Ask(ask.into()));
    rig.now.steady_ms += 1_100;
    let write = counted(&rig, TICKET, None, 1).to_payload();
    tell_unanswered(&mut rig, RaftMessage::Early(slice(empty, 1, write, 2)));
    assert_eq!((rig.copy().term, rig.copy().last), (2, empty));

    for _ in 0..3 {
        rig.tell(leader, 3, [Body::Raft(RaftMessage::Append(slice(empty, 3, Vec::new(), 3)))]);
        (0..12).for_each(|_| drop(tick(&mut rig)));
    }
    assert_eq!((rig.copy().applied.index, rig.disk.contents(Space::Data).get(&b"n"[..])), (3, None));
}

#[test]
fn a_node_that_has_no_seat_in_the_range_cannot_lead_it() {
    let mut rig = Rig::with_data();
    let node = rig.genesis.charter.with_role(Role::Node).find(|&node| !rig.shape.has_voter(node)).unwrap();
    let after = rig.copy().last;
    let entries = vec![Entry::new(Position { term: 2, index: after.index + 1 }, Default::default())].into();
    let append = Body::Raft(RaftMessage::Append(Slice { after, entries, commit: 2, held: 0, oldest: true }));
    let voter = rig.shape.voters[2];
    rig.tell(Seat { node, ..voter }, 2, [append.clone()]);
    assert_eq!((rig.copy().term, rig.copy().last), (1, after));
    rig.tell(voter, 2, [append]);
    assert_eq!(rig.copy().last.term, 2);
}
