//! Open bugs of transactions. Each test asserts the right behaviour, and is expected to fail at that assertion alone.

use countersign_types::Bytes;
use countersign_types::machine::TICK_MS;

use super::*;
use crate::sessions::with_readers;

/// A payment comes between any two of the read's rounds. A router's key then takes locks, and is answered.
#[test]
#[should_panic(expected = "client 2 is refused")]
fn known_issue_a_readers_key_reads_two_keys_that_never_stop_changing() {
    let (mut cluster, [reader, _]) = with_readers();
    cluster.split("{m}");
    cluster.settle();
    [ALICE, BANK].into_iter().for_each(|account| cluster.set(account, "100000"));
    cluster.start_as_client(reader);
    cluster.run(1_000);
    for number in [1, 2] {
        let id = cluster.client_id(number);
        let audit = Command::One(Op::GetMany { keys: vec![bytes(ALICE), bytes(BANK)] });
        assert!(cluster.ask(number, audit.clone()).is_ok());
        cluster.lose(move |it| {
            it.from.id == id && matches!(it.message, Message::Client(ClientMessage::Requests { .. }))
        });
        cluster.submit_command(number, audit);
        let read = loop {
            cluster.ask(0, atomic([adjust(ALICE, -1), adjust(BANK, 1)])).unwrap();
            cluster.run(TICK_MS);
            let held = std::mem::take(&mut cluster.lost);
            cluster.deliver_again(&held);
            cluster.deliver_all();
            if let Some(read) = cluster.poll_result(number) {
                break read;
            }
        };
        assert!(read.is_ok(), "client {number} is refused: {read:?}");
    }
}

/// Each request to a node takes so long, as on a crowded machine.
#[test]
#[should_panic(expected = "the read runs out of time")]
fn known_issue_a_read_of_hundreds_of_busy_accounts_is_answered() {
    const ACCOUNTS: usize = 300;
    let account = |at: usize| format!("{{{}{}}}", ["a", "z"][at % 2], at % ACCOUNTS);
    for step_ms in [80, 100, 120, 140, 160] {
        let mut cluster = two_ranges(3);
        let routers = cluster.with_role(Role::Router);
        cluster.lose(move |it| routers.contains(&it.from.id) && matches!(it.message, Message::Client(_)));
        let (keys, mut payments) = (Vec::from_iter((0..ACCOUNTS).map(|at| Bytes::from(account(at)))), 0..);
        let read = (0..).find_map(|round| {
            for at in payments.by_ref().take(20) {
                cluster.submit_command(
                    0,
                    atomic([adjust(&account(7 * at), 1), adjust(&account(11 * at + 1), 1)]),
                );
            }
            if round == 10 {
                cluster.submit_command(1, Command::One(Op::GetMany { keys: keys.clone() }));
            }
            cluster.run(step_ms);
            let held = std::mem::take(&mut cluster.lost);
            cluster.deliver_again(&held);
            cluster.deliver_all();
            cluster.history.clear();
            cluster.poll_result(1)
        });
        assert_ne!(read, Some(Err(Failure::Contended)), "the read runs out of time");
    }
}
