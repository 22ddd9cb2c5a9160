//! The leader logs what no router sent, or what one sent before.

use countersign_types::command::{Command, Op, Write};
use countersign_types::sessions::Sessions;

use super::*;

const TICKET: Ticket = Ticket { session: 7, number: 100, floor: 0 };

fn increment() -> Command {
    let adjust = Write::Adjust { key: "n".into(), delta: 1, floor: None, records: Vec::new() };
    Command::One(Op::Write(Box::new(adjust)))
}

/// An increment that claims to leave `sum`.
fn counted(rig: &Rig, ticket: Ticket, former: Option<(u64, u64)>, sum: i64) -> Action<Written> {
    let effects = vec![Effect { space: Space::Data, key: "n".into(), value: Some(sum.to_string().into()) }];
    let written = Written { client: Some((ticket, Reply::One(Value::Integer(sum)))), clock_ms: 0, effects };
    Action::Run(
        written,
        rig.run(Job::Write(increment()), &Subject::write(ticket, former, &increment()), former),
    )
}

impl Rig {
    /// Has it log and commit the action as its leader's next entry. Returns whether it gives a receipt.
    pub fn log(&mut self, action: &Action<Written>) -> bool {
        let after = self.copy().last;
        let entry = Entry::new(Position { index: after.index + 1, ..after }, action.to_payload().into());
        let slice =
            Slice { after, entries: vec![entry].into(), commit: after.index + 1, held: 0, oldest: true };
        let mut sent = self.tell(self.shape.voters[1], after.term, [Body::Raft(RaftMessage::Append(slice))]);
        sent.extend(self.turn(|_, _, _| {}));
        bodies(sent).iter().any(|body| matches!(body, Body::Matched { receipts, .. } if !receipts.is_empty()))
    }
}

#[test]
fn a_write_that_differs_from_what_was_sealed_is_not_logged() {
    let forgeries: [fn(&mut Written, &mut Run); 7] = [
        |_, run| run.seal.tags.clear(),
        |_, run| run.seal.sender = ProcessId(0),
        |_, run| run.job = Job::Set,
        |_, run| run.job = Job::Abort(increment()),
        |_, run| run.meaning += 1,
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

#[test]
fn a_write_does_not_run_again_once_its_session_is_dropped() {
    let mut rig = Rig::with_data();
    for other in 0..300 {
        let ticket = Ticket { session: TICKET.session + other, number: TICKET.number + other, floor: 0 };
        assert!(rig.log(&counted(&rig, ticket, None, 1 + other as i64)));
    }
    assert!(!rig.log(&counted(&rig, TICKET, None, 301)));
    let renumbered = counted(&rig, Ticket { session: 1000, number: 900, floor: 0 }, Some((50, 60)), 301);
    assert!(rig.log(&renumbered));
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
