//! The leader runs a transaction whose `WATCH` has failed, or stops one whose `WATCH` holds.

use countersign_types::command::{Command, Mark, Op};
use countersign_types::marks::Marks;
use countersign_types::wire::client::Fingerprint;

use super::*;
use crate::forgeries::{TICKET, counted};

/// Logs a `WATCH` of `n` that claims this mark, and returns whether the copy confirms it.
fn watch(rig: &mut Rig, mark: Mark) -> bool {
    let fingerprint = Fingerprint::of(Some(&Reply::Mark(mark)), &[]);
    let job = Job::Read(Command::Watch { keys: vec!["n".into()] }, fingerprint, TICKET);
    let run = rig.run(job, &Subject::set(TICKET, None, b"", b""), None);
    rig.log(&Action::Run(Written { client: None, clock_ms: 0, effects: Vec::new() }, run))
}

/// Logs a transaction that watches `n` with this mark, and sets it. Returns whether it has done so.
fn commits(rig: &mut Rig, mark: Mark, job: fn(Command) -> Job) -> bool {
    let ops = vec![Op::Set { key: "n".into(), value: "set".into() }];
    let command = Command::Atomic { watches: vec![("n".into(), mark)], ops };
    let ticket = Ticket { number: TICKET.number + 1, ..TICKET };
    let run = rig.run(job(command.clone()), &Subject::write(ticket, None, &command), None);
    let client = Some((ticket, Reply::Each(vec![Value::Ok])));
    rig.log(&Action::Run(Written { client, clock_ms: 0, effects: Vec::new() }, run));
    rig.disk.contents(Space::Data).get(&b"n"[..]).is_some_and(|value| *value == "set")
}

fn watching() -> (Rig, Mark) {
    let (mut rig, mark) = (Rig::with_data(), Marks::default().next(&["n".into()]));
    assert!(watch(&mut rig, mark));
    (rig, mark)
}

#[test]
fn a_leader_runs_no_transaction_whose_watch_has_failed() {
    let (mut rig, mark) = watching();
    assert!(commits(&mut rig, mark, Job::Write));
    let (mut rig, mark) = watching();
    assert!(rig.log(&counted(&rig, TICKET, None, 1)));
    assert!(!commits(&mut rig, mark, Job::Write), "it ran a transaction whose watched key had changed");
}

#[test]
fn a_leader_cannot_bring_a_mark_back_by_logging_its_watch_again() {
    let (mut rig, mark) = watching();
    assert!(rig.log(&counted(&rig, TICKET, None, 1)));
    assert!(!watch(&mut rig, mark) && !commits(&mut rig, mark, Job::Write));
}

#[test]
fn a_leader_cannot_stop_a_transaction_on_its_own_word() {
    let (mut rig, mark) = watching();
    let last = rig.copy().last;
    assert!(!commits(&mut rig, mark, Job::Abort));
    assert_eq!(rig.copy().last, last);
}
