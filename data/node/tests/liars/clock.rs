//! The leader would have an id expire early.

use countersign_kv::once;
use countersign_types::charter::RulesVersion;
use countersign_types::clock::{Elapsed, Outlived, Permit, RangeClock, Tick};
use countersign_types::command::{Command, Op, Write};
use countersign_types::disk::Store;
use countersign_types::wire::replica::Inspection;

use super::forgeries::{TICKET, counted};
use super::*;

const HOUR_MS: u64 = 3_600_000;

/// The entries by which a leader moves the clock years ahead, and ends the id.
fn expiry(job: Job, once_ms: u64) -> [Action<Written>; 2] {
    expiry_at(job, once_ms, 99_999 * HOUR_MS)
}

fn expiry_at(job: Job, once_ms: u64, clock_ms: u64) -> [Action<Written>; 2] {
    let (authors, seal) = Default::default();
    let run = Run { authors, meaning: countersign_kv::MEANING, once_ms, job, seal };
    let effects = vec![Effect { space: Space::Once, key: once::key(b"n", b"id"), value: None }];
    [
        Action::Inspect(Inspection { from: Cursor::START, clock_ms }.into()),
        Action::Run(Written { client: None, clock_ms, effects }, run),
    ]
}

impl Rig {
    /// Its cluster was made by an earlier release, and its range has had no tick.
    fn upgraded() -> Self {
        let mut rig = Self::new();
        Arc::make_mut(&mut rig.genesis).charter.rules = RulesVersion::V3;
        (rig.disk, rig.shape) =
            (MemoryDisk::default(), Testbed::from_genesis(&rig.genesis).map.shape(RANGE).unwrap());
        rig.node = open(&rig.genesis, rig.shape.voters[0].node, &rig.disk, rig.now);
        let start = NewStart { id: 0, replaces: rig.node.start_id(), since: Some(0) };
        rig.shape
            .voters
            .clone()
            .iter()
            .for_each(|voter| drop(rig.send(voter.node, HealthMessage::NewStart(start))));
        (0..3).for_each(|_| drop(rig.turn(|_, _, _| {})));
        Self::following(rig)
    }

    /// It starts from a checkpoint without a record of its starts, as 0.3.0 left it.
    fn restart_after_upgrade(&mut self) {
        (0..40).for_each(|_| drop(tick(self)));
        self.disk.set_checkpoint_bytes(1);
        self.log_seconded(&counted(self, TICKET, None, 2));
        (0..10).for_each(|_| drop(tick(self)));
        self.disk.set_checkpoint_bytes(usize::MAX / 16);
        self.disk.store().put(Space::Meta, "starts".into(), None);
        self.disk.store().checkpoint();
        self.disk.complete_checkpoint();
        self.restart_and_follow();
    }

    fn restart_and_follow(&mut self) {
        self.restart();
        let (shape, last, nonce) = (self.shape.clone(), self.copy().last, self.node.start_id());
        for approver in self.genesis.clone().charter.with_role(Role::Approver) {
            let head = self.node.chain().head();
            self.send(
                approver,
                HealthMessage::HeartbeatAck { nonce, head, your_mark: None, suspects: Vec::new() },
            );
            self.record_start(approver);
        }
        shape.voters[1..].iter().for_each(|voter| self.record_start(voter.node));
        for voter in &shape.voters[1..] {
            self.send(
                voter.node,
                HealthMessage::NewStart(NewStart { id: 0, replaces: nonce, since: Some(0) }),
            );
        }
        for _ in 0..50 {
            let asked = |body| {
                if let Body::Raft(RaftMessage::AskStatus { nonce }) = body { Some(nonce) } else { None }
            };
            let Some(nonce) = bodies(tick(self)).into_iter().find_map(asked) else { continue };
            for &voter in &shape.voters[1..] {
                let status =
                    Status { last, whole: true, ..Status::of_members(shape.version, shape.voters.clone()) };
                self.tell(voter, 1, [Body::Raft(RaftMessage::Status { nonce, status: status.into() })]);
            }
        }
        assert!(self.copy().ready, "{:?}", self.copy());
    }

    /// Whether it takes an entry of 0.3.0 with this time from its leader alone.
    fn takes_stated(&mut self, clock_ms: u64, ends_ids: bool) -> bool {
        let (before, mut actions) =
            (self.copy().last, expiry_at(Job::Expire, 72 * HOUR_MS, clock_ms).into_iter());
        self.log(&actions.nth(ends_ids.into()).unwrap());
        self.copy().last > before
    }

    /// Its range has had a first tick.
    pub fn ticking() -> Self {
        let mut rig = Self::with_data();
        assert!(rig.takes_tick(Elapsed { from: RangeClock::default(), ..rig.elapsed(0, 0) }, None));
        rig
    }

    pub fn elapsed(&self, from_ms: u64, by_ms: u64) -> Elapsed {
        let mut from = RangeClock::default();
        from.advance(from_ms);
        Elapsed { range: RANGE, version: self.shape.version, from, by_ms }
    }

    fn signature(
        &self,
        signer: ProcessId,
        value: impl countersign_types::Signable,
    ) -> (ProcessId, Signature) {
        (signer, Testbed::from_genesis(&self.genesis).identity(signer).sign(value).signature)
    }

    fn takes_tick(&mut self, elapsed: Elapsed, signatures: Option<[(ProcessId, Signature); 2]>) -> bool {
        let before = self.copy().last;
        self.log(&Action::Tick(Tick { elapsed, charter: 0, signatures }.into()));
        self.copy().last > before
    }

    /// Logs a tick that both the other voters have signed.
    fn pass(&mut self, from_ms: u64, by_ms: u64) {
        let elapsed = self.elapsed(from_ms, by_ms);
        let signatures = [1, 2].map(|at| self.signature(self.shape.voters[at].node, elapsed));
        assert!(self.takes_tick(elapsed, Some(signatures)));
    }

    /// For how much of it the copy signs.
    fn signs(&mut self, asked: Elapsed) -> Option<u64> {
        let signed = |body| if let Body::Elapsed(it) = body { Some(it.0.by_ms) } else { None };
        self.answers(Body::AskElapsed(asked.into())).into_iter().find_map(signed)
    }

    fn answers(&mut self, question: Body) -> Vec<Body> {
        let beat =
            Slice { after: self.copy().last, entries: Default::default(), commit: 0, held: 0, oldest: true };
        self.hear(self.shape.voters[1].node, 0);
        bodies(self.tell(self.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(beat)), question]))
    }

    /// Logs a write under an id, which the leader dates at the range's beginning.
    fn pay(&mut self) {
        let write = Write::Adjust { key: "n".into(), delta: 1, floor: None, records: Vec::new() }.into();
        let (command, ticket) = (
            Command::One(Op::Once { id: "id".into(), write }),
            Ticket { session: session_of(ROUTER, 1), number: 1, floor: 0 },
        );
        let run = self.run(Job::Write(command.clone()), &Subject::write(ticket, None, &command), None);
        let client = Some((ticket, Reply::One(Value::Integer(1))));
        self.log(&Action::Run(Written { client, clock_ms: 0, effects: Vec::new() }, run));
    }

    /// Whether the id is gone, once the leader has said that it has outlived `once_ms` by a clock that is years ahead.
    fn expires(&mut self, once_ms: u64) -> bool {
        self.expires_by(Job::Expire, once_ms)
    }

    fn expires_by(&mut self, job: Job, once_ms: u64) -> bool {
        expiry(job, once_ms).iter().for_each(|action| _ = self.log(action));
        self.disk.contents(Space::Once).is_empty()
    }
}

#[test]
fn an_id_goes_by_ticks_whatever_time_the_entries_state() {
    let mut rig = Rig::ticking();
    rig.pass(0, 100 * HOUR_MS);
    rig.pay();
    assert!(!rig.expires(72 * HOUR_MS));
    // The first of these ticks may have come just after the id.
    rig.pass(100 * HOUR_MS, 73 * HOUR_MS);
    assert!(!rig.expires(72 * HOUR_MS));
    // A tick counts once.
    rig.pass(100 * HOUR_MS, 73 * HOUR_MS);
    assert!(!rig.expires(72 * HOUR_MS));
    rig.pass(173 * HOUR_MS, HOUR_MS);
    assert!(rig.expires(72 * HOUR_MS));
}

#[test]
fn an_entry_of_an_earlier_release_that_two_voters_hold_goes_by_the_time_that_it_states() {
    let mut rig = Rig::upgraded();
    rig.pay();
    assert!(!rig.disk.contents(Space::Once).is_empty());
    expiry(Job::Expire, 72 * HOUR_MS).iter().for_each(|action| rig.log_seconded(action));
    assert!(rig.disk.contents(Space::Once).is_empty());
}

#[test]
fn an_id_is_given_no_shorter_life() {
    let mut rig = Rig::ticking();
    rig.pay();
    rig.pass(0, HOUR_MS);
    assert!(!rig.expires(1));
}

#[test]
fn a_tick_needs_two_voters_who_signed_for_this_range_and_version() {
    let rig = Rig::ticking();
    let (elapsed, [leader, other]) = (rig.elapsed(0, HOUR_MS), [1, 2].map(|at| rig.shape.voters[at].node));
    let stranger = (0..4).map(ProcessId).find(|&node| !rig.shape.has_voter(node)).unwrap();
    let signed =
        |elapsed, signers: [ProcessId; 2]| (elapsed, Some(signers.map(|it| rig.signature(it, elapsed))));
    let for_less = [rig.signature(leader, elapsed), rig.signature(other, rig.elapsed(0, 1))];
    for (elapsed, signatures) in [
        (elapsed, None),
        (Elapsed { from: RangeClock::default(), ..elapsed }, None),
        (elapsed, Some(for_less)),
        signed(elapsed, [leader, leader]),
        signed(elapsed, [leader, stranger]),
        signed(Elapsed { range: RangeId(1), ..elapsed }, [leader, other]),
        signed(Elapsed { version: 9, ..elapsed }, [leader, other]),
    ] {
        assert!(!Rig::ticking().takes_tick(elapsed, signatures), "{elapsed:?} {signatures:?}");
    }
}

#[test]
fn a_follower_signs_for_no_more_than_it_has_counted() {
    let mut rig = Rig::ticking();
    assert_eq!(rig.signs(rig.elapsed(0, HOUR_MS)), None);
    rig.now.steady_ms += HOUR_MS;
    assert_eq!(rig.signs(rig.elapsed(0, HOUR_MS + 9)), Some(HOUR_MS));
    assert_eq!(rig.signs(rig.elapsed(HOUR_MS, HOUR_MS)), None);
    // Nor for more than the largest tick.
    rig.now.steady_ms += 9 * HOUR_MS;
    assert_eq!(rig.signs(rig.elapsed(0, 2 * HOUR_MS)), Some(72 * HOUR_MS / 64));
    rig.pass(0, HOUR_MS);
    assert_eq!(rig.signs(rig.elapsed(HOUR_MS, HOUR_MS)), None);
}

#[test]
fn a_new_clusters_range_takes_no_leaders_time_before_its_first_tick() {
    let mut rig = Rig::with_data();
    rig.pay();
    assert!(!rig.expires(72 * HOUR_MS));
}

#[test]
fn an_older_clusters_range_takes_no_leaders_time_before_its_first_tick() {
    let mut rig = Rig::upgraded();
    rig.pay();
    assert!(!rig.expires(72 * HOUR_MS), "the id is gone");
}

/// The voters that 0.3.0 stopped last had gone on without this one.
#[test]
fn in_its_first_start_after_an_upgrade_a_copy_takes_one_tick_of_a_lone_holders_time() {
    let mut rig = Rig::upgraded();
    rig.pay();
    rig.restart_after_upgrade();
    assert!(rig.takes_stated(HOUR_MS, false));
    assert!(!rig.takes_stated(2 * HOUR_MS, false));
}

#[test]
fn a_lone_holder_ends_no_id_by_a_time_that_the_copy_has_not_counted() {
    let upgraded = || {
        let mut rig = Rig::upgraded();
        rig.pay();
        rig.log_seconded(&expiry_at(Job::Expire, 0, 100 * HOUR_MS)[0]);
        rig.restart_after_upgrade();
        assert!(rig.takes_stated(101 * HOUR_MS, false));
        rig
    };
    assert!(!upgraded().takes_stated(101 * HOUR_MS, true));
    let mut rig = upgraded();
    rig.now.steady_ms += HOUR_MS;
    assert!(rig.takes_stated(101 * HOUR_MS, true));
    // After another start it cannot tell how much of its clock was counted.
    let mut rig = upgraded();
    // Its disk learns of a commit with the next entry.
    rig.log(&Action::Open);
    rig.restart_and_follow();
    assert!(rig.takes_stated(101 * HOUR_MS, false) && !rig.takes_stated(101 * HOUR_MS, true));
}

/// The entry passes for one that 0.3.0 logged as it crashed, and the copy cannot recover without it.
#[test]
fn a_range_that_has_never_ticked_takes_no_leaders_time_after_a_power_cut() {
    let mut rig = Rig::upgraded();
    rig.pay();
    (0..10).for_each(|_| drop(tick(&mut rig)));
    rig.restart();
    let (shape, after, nonce) = (rig.shape.clone(), rig.copy().last, rig.node.start_id());
    for approver in rig.genesis.clone().charter.with_role(Role::Approver) {
        let head = rig.node.chain().head();
        rig.send(
            approver,
            HealthMessage::HeartbeatAck { nonce, head, your_mark: None, suspects: Vec::new() },
        );
        rig.record_start(approver);
    }
    shape.voters[1..].iter().for_each(|voter| rig.record_start(voter.node));
    let last = Position { index: after.index + 1, ..after };
    let jump = <Action>::Inspect(Inspection { from: Cursor::START, clock_ms: HOUR_MS }.into()).to_payload();
    let logs = [(last, vec![Entry::new(last, jump.into())]), (after, Vec::new())];
    let mut sent = Vec::new();
    for _ in 0..200 {
        sent.extend(tick(&mut rig));
        for body in bodies(std::mem::take(&mut sent)) {
            for (&voter, (last, entries)) in shape.voters[1..].iter().zip(logs.clone()) {
                let slice =
                    Slice { after, entries: entries.into(), commit: after.index, held: 0, oldest: true };
                let status =
                    Status { last, whole: true, ..Status::of_members(shape.version, shape.voters.clone()) };
                let answer = match body {
                    Body::Raft(RaftMessage::AskStatus { nonce }) => {
                        RaftMessage::Status { nonce, status: status.into() }
                    }
                    Body::Raft(RaftMessage::Fetch { .. }) => RaftMessage::Fetched { slice, last },
                    _ => continue,
                };
                sent.extend(rig.tell(voter, 1, [Body::Raft(answer)]));
            }
        }
    }
    assert_eq!(rig.copy().last, after, "it took a time that no one had counted");
}

#[test]
fn a_follower_signs_for_the_end_of_ids_by_its_own_charter_and_clock() {
    let mut rig = Rig::ticking();
    rig.pass(0, 80 * HOUR_MS);
    let (version, most_ms) = (rig.shape.version, 8 * HOUR_MS - 72 * HOUR_MS / 64);
    let signs = [most_ms + 1, most_ms].map(|before_ms| {
        let answers = rig.answers(Body::AskOutlived(Outlived { range: RANGE, version, before_ms }.into()));
        answers.iter().any(|body| matches!(body, Body::Outlived(_)))
    });
    assert_eq!(signs, [false, true]);
}

#[test]
fn an_id_is_deleted_only_by_a_permit_that_two_voters_signed_and_that_covers_it() {
    let rig = Rig::ticking();
    let sound = Outlived { range: RANGE, version: rig.shape.version, before_ms: HOUR_MS + 1 };
    for (outlived, signers, is_deleted) in [
        (sound, [1, 2], true),
        (sound, [1, 1], false),
        (Outlived { before_ms: HOUR_MS, ..sound }, [1, 2], false),
        (Outlived { version: 9, ..sound }, [1, 2], false),
        (Outlived { range: RangeId(1), ..sound }, [1, 2], false),
    ] {
        for job in [Job::ExpireBy, Job::EndIds] {
            let mut rig = Rig::ticking();
            rig.pass(0, HOUR_MS);
            rig.pay();
            rig.pass(HOUR_MS, 80 * HOUR_MS);
            let signatures = signers.map(|at| rig.signature(rig.shape.voters[at].node, outlived));
            let job = job(Permit { outlived, charter: 0, signatures }.into());
            assert_eq!(rig.expires_by(job, 1), is_deleted, "{outlived:?} {signers:?}");
        }
    }
}

#[test]
#[should_panic(expected = "the snapshot has ended")]
fn known_issue_a_leader_ends_a_snapshot_by_saying_that_its_disk_is_full() {
    let mut rig = Rig::ticking();
    let log = |rig: &mut Rig, job, effects| {
        let (authors, seal) = Default::default();
        let run = Run { authors, meaning: countersign_kv::MEANING, once_ms: 0, job, seal };
        rig.log(&Action::Run(Written { client: None, clock_ms: 0, effects }, run));
        countersign_kv::snapshot::List::load(&rig.shape.span, &mut rig.disk.store()).unwrap()
    };
    let list = log(&mut rig, Job::OpenBy(Default::default()), Vec::new());
    assert!(list.has_open());
    let closed = list.closed().effect(&rig.shape.span);
    assert!(log(&mut rig, Job::Sweep, vec![closed]).has_open(), "the snapshot has ended");
}

#[test]
#[should_panic(expected = "it waits for a second holder")]
fn known_issue_a_copy_that_starts_twice_after_an_upgrade_takes_a_lone_holders_time() {
    let mut rig = Rig::upgraded();
    rig.pay();
    rig.restart_after_upgrade();
    rig.restart_and_follow();
    assert!(rig.takes_stated(HOUR_MS, false), "it waits for a second holder");
}

#[test]
#[should_panic(expected = "it waits for a second holder")]
fn known_issue_a_copy_that_has_missed_over_a_tick_before_an_upgrade_takes_a_lone_holders_time() {
    let mut rig = Rig::upgraded();
    rig.pay();
    rig.restart_after_upgrade();
    assert!(rig.takes_stated(2 * HOUR_MS, false), "it waits for a second holder");
}
