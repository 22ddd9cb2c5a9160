//! An entry has one effect, however far ahead of its commit a copy works it out, and in a replay too.

use countersign_kv::{FIRST_MEANING, MEANING};
use countersign_types::codec;
use countersign_types::feed::Stamp;

use super::forgeries::{TICKET, counted, logged, seal};
use super::*;

#[test]
fn an_earlier_releases_write_runs_but_takes_no_range_back_to_its_meaning() {
    let mut rig = Rig::new().opened();
    for (sum, stated, judged) in
        [(1, FIRST_MEANING, FIRST_MEANING), (2, MEANING, MEANING), (3, FIRST_MEANING, MEANING)]
    {
        let session = if stated == MEANING { TICKET.session } else { 7 };
        let mut write = logged(&rig, Ticket { session, number: sum as u64, floor: 0 }, sum);
        write.meaning = stated;
        // The range no longer knows whether a write in an earlier release's session has run.
        assert_eq!(rig.log(&Action::Sealed(write.into())), stated == judged);
        assert_eq!(rig.node.summary(RANGE).unwrap().meaning, judged);
    }
}

/// Entries that an earlier release has applied on another copy must leave this one with the same stamp.
#[test]
fn a_stamp_from_an_earlier_release_is_one_that_feeders_can_pass() {
    let far = Stamp { beat: 1 << 62, count: 9 };
    assert_eq!([FIRST_MEANING, MEANING].map(|it| it.limit(far)), [Stamp::FALSE, far]);
    assert!(Stamp::start_of(Stamp::FALSE.beat + (1 << 31)).is_possible(0));

    let (mut rig, early) = (Rig::new().opened(), Stamp::start_of(7));
    let steps = [
        (FIRST_MEANING, early, early.after(early)),
        (FIRST_MEANING, Stamp::start_of(Stamp::FALSE.beat + 5), Stamp::FALSE),
        (FIRST_MEANING, early, Stamp::FALSE),
        (MEANING, early, Stamp::FALSE.after(early)),
    ];
    for (sum, (meaning, stamp, expected)) in (1..).zip(steps) {
        let session = if meaning == MEANING { TICKET.session } else { 7 };
        let mut write = logged(&rig, Ticket { session, number: sum as u64, floor: 0 }, sum);
        let bytes = [&write.write.bytes[..], &codec::encode(&stamp)].concat();
        (write.meaning, write.write) = (meaning, seal(&rig, bytes.into()));
        assert!(rig.log(&Action::Sealed(write.into())));
        assert_eq!(rig.node.summary(RANGE).unwrap().stamp, expected);
    }
}

/// A copy that had applied the one entry before it worked out the other would not run the write.
#[test]
fn a_write_does_not_run_behind_an_unapplied_one_that_makes_the_range_forget_its_number() {
    let mut rig = Rig::with_data();
    let ticket = |other: u64| Ticket { session: TICKET.session + other, number: 1_000 + other, floor: 0 };
    (1..=256).for_each(|sum| assert!(rig.log(&counted(&rig, ticket(sum), None, sum as i64))));
    let after = rig.copy().last;
    let entry = |(index, action): (u64, Action<Written>)| {
        Entry::new(Position { index, ..after }, action.to_payload().into())
    };
    let writes = [counted(&rig, ticket(257), None, 257), counted(&rig, TICKET, None, 258)];
    let entries = (after.index + 1..).zip(writes).map(entry).collect();
    let slice = Slice { after, entries, commit: after.index + 2, held: 0, oldest: true };
    rig.tell(rig.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(slice))]);
    tick(&mut rig);
    assert_eq!(rig.copy().applied.index, after.index + 2);
    assert_eq!(rig.disk.contents(Space::Data)[&b"n"[..]], "257");
}

#[test]
fn a_replay_that_gets_another_result_than_the_entrys_leader_says_so_and_compares_the_copies() {
    for (claimed, differs) in [(1, false), (7, true)] {
        let mut rig = Rig::with_data();
        rig.log(&Action::Sealed(logged(&rig, TICKET, claimed).into()));
        rig.restart();
        let (nonce, shape) = (rig.await_question(), rig.shape.clone());
        let mut sent = Vec::new();
        for &voter in &shape.voters[1..] {
            rig.record_start(voter.node);
            let status = Status::of_members(shape.version, shape.voters.clone()).into();
            sent.extend(rig.tell(voter, 0, [Body::Raft(RaftMessage::Status { nonce, status })]));
        }
        sent.extend((0..100).flat_map(|_| tick(&mut rig)));
        let is_report = |message: &Message| {
            let Message::Chain(ChainMessage::Notices(notices)) = message else { return false };
            notices.iter().any(|it| it.value.report.kind == Kind::AnswersDiffer)
        };
        assert_eq!(sent.iter().any(is_report), differs);
        let compares = |body| matches!(body, Body::Image(ImageNote::Hold(Hold { is_check: true, .. })));
        assert_eq!(bodies(sent).into_iter().any(compares), differs);
    }
}

#[test]
fn a_copy_that_was_found_wrong_is_still_doubted_after_a_restart() {
    for checkpoints in [false, true] {
        let mut rig = Rig::with_data();
        rig.tell(rig.shape.voters[1], 1, [Body::Diverged { index: 1 }]);
        if checkpoints {
            rig.disk.set_checkpoint_bytes(0);
        }
        tick(&mut rig);
        rig.restart();
        assert!(rig.copy().is_accused);
    }
}
