//! Transactions that want the same keys.

use countersign_types::command::Mark;
use countersign_types::transaction::{Lock, Name, TagStep};
use countersign_types::wire::transactions::TransactionMessage;
use countersign_types::{Bytes, Span};

use super::*;

const OTHER_BANK: &str = "{apex}balance";

fn results(cluster: &mut Cluster, router: usize, count: usize) -> Vec<Result<Reply, Failure>> {
    (0..count).map(|_| cluster.await_result(router)).collect()
}

fn retries(cluster: &mut Cluster) -> [u64; 2] {
    [0, 1].map(|router| cluster.dispatcher(router).transactions().counters().retries)
}

/// Holds back what `is_such` until the commands have all got that far, and then lets it all arrive.
fn together(
    cluster: &mut Cluster,
    commands: Vec<(usize, Command)>,
    is_such: impl Fn(&Sent) -> bool + 'static,
) {
    cluster.lost.clear();
    cluster.lose(is_such);
    for (router, command) in commands {
        cluster.submit_command(router, command);
        cluster.deliver_all();
    }
    cluster.heal();
    let held = std::mem::take(&mut cluster.lost);
    cluster.deliver_again(&held);
}

#[test]
fn of_two_that_wait_for_each_other_the_younger_starts_again() {
    let mut cluster = two_ranges(3);
    // A key that is only read is never the home, so each locks the other's home.
    let exists = |key| Step { key: bytes(key), kind: StepKind::Exists };
    let commands =
        vec![(0, atomic([exists(ALICE), adjust(BANK, 1)])), (1, atomic([exists(BANK), adjust(ALICE, 1)]))];
    let began_ms = cluster.now_ms();
    together(&mut cluster, commands, |sent| carries(sent, is_decide));
    assert_eq!([0, 1].map(|router| cluster.await_result(router)), [balances([101]), balances([101])]);
    assert!(cluster.now_ms() - began_ms <= 100);
    assert_eq!(retries(&mut cluster).iter().sum::<u64>(), 1);
}

#[test]
fn exact_balances_of_two_busy_accounts_slow_down_and_never_fail() {
    let mut cluster = two_ranges(3);
    for router in [0, 1].repeat(100) {
        cluster.submit_command(router, atomic([adjust(ALICE, 1), adjust(BANK, 1)]));
    }
    let mut all = [0, 1].map(|router| results(&mut cluster, router, 100)).concat();
    all.sort_by_key(|result| format!("{result:?}"));
    assert_eq!(all, Vec::from_iter((101..=300).map(|balance| balances([balance, balance]))));
}

#[test]
fn additions_share_a_balance_while_it_covers_them_all_and_the_next_gets_an_exact_refusal() {
    let mut cluster = two_ranges(3);
    cluster.set(OTHER_BANK, "100");
    let add = |key, delta| Step { key: bytes(key), kind: StepKind::Add { delta, floor: Some(0) } };
    cluster.lose(|sent| carries(sent, is_finish));
    for _ in 0..3 {
        assert_eq!(cluster.ask(0, atomic([add(OTHER_BANK, -30), add(BANK, 30)])), balances([]));
    }
    assert_eq!(cluster.ask(1, atomic([add(OTHER_BANK, -4)])), balances([]));
    cluster.submit_command(1, atomic([add(OTHER_BANK, -30), add(BANK, 30)]));
    cluster.run(200);
    assert_eq!(cluster.poll_result(1), None);
    cluster.heal();
    let Ok(Reply::One(Value::StepFailed(failed))) = cluster.await_result(1) else { panic!() };
    assert_eq!(failed.fault, Fault::BelowFloor { balance: 6 });
    assert_balances(&mut cluster, [100, 190]);
}

#[test]
fn no_new_lock_passes_a_command_that_waits() {
    let mut cluster = two_ranges(3);
    let add = |key, delta| Step { key: bytes(key), kind: StepKind::Add { delta, floor: None } };
    let first = stop_at(&mut cluster, atomic([add(ALICE, 1), add(BANK, 1)]), is_finish);
    assert_eq!(cluster.await_result(0), balances([]));
    cluster.submit_command(1, get(ALICE));
    cluster.run(40);
    cluster.submit_command(0, atomic([add(ALICE, 1), add(BANK, 1)]));
    cluster.run(40);
    assert_eq!([0, 1].map(|router| cluster.poll_result(router)), [None, None]);
    cluster.deliver_again(&[first]);
    cluster.deliver_all();
    assert_eq!([0, 1].map(|router| cluster.poll_result(router)), [Some(balances([])), Some(found("101"))]);
}

fn watch(cluster: &mut Cluster, key: &str) -> (Bytes, Mark) {
    let Ok(Reply::Mark(mark)) = cluster.ask(0, Command::Watch { keys: vec![bytes(key)] }) else { panic!() };
    (bytes(key), mark)
}

fn guarded(watches: &[(Bytes, Mark)]) -> Command {
    Command::Atomic { watches: watches.to_vec(), ops: pay("1", 30).ops().to_vec() }
}

#[test]
fn a_write_to_a_watched_key_of_any_tag_stops_a_transaction() {
    for written in [ALICE, BANK, OTHER_BANK] {
        let mut cluster = two_ranges(3);
        let watches = [ALICE, BANK, OTHER_BANK].map(|key| watch(&mut cluster, key));
        // The write is itself a transaction, whose home is elsewhere.
        let pairs = [written, "{zz}"].map(|key| (bytes(key), bytes("100"))).to_vec();
        assert_eq!(cluster.ask(1, Command::One(Write::SetMany { pairs }.into())), Ok(Reply::One(Value::Ok)));
        assert_eq!(cluster.ask(0, guarded(&watches)), Ok(Reply::Aborted));
        await_no_locks(&mut cluster);
        assert_balances(&mut cluster, [100, 100]);
    }
}

#[test]
fn marks_outlast_an_attempt_that_has_to_start_again() {
    let mut cluster = two_ranges(3);
    let watches = [ALICE, BANK].map(|key| watch(&mut cluster, key));
    stop_at(&mut cluster, guarded(&watches), is_decide);
    cluster.paused.insert(first_router(&cluster));
    cluster.heal();
    await_no_locks(&mut cluster);
    cluster.paused.clear();
    assert_eq!(cluster.await_result(0), Ok(Reply::Each(vec![Value::Balances(vec![70, 130])])));
    assert_eq!(retries(&mut cluster), [1, 0]);
}

#[test]
fn a_watch_is_not_stopped_by_a_payment_that_had_committed_before_it() {
    let mut cluster = two_ranges(3);
    stop_at(&mut cluster, pay("0", 1), is_finish);
    assert_eq!(cluster.await_result(0), balances([99, 101]));
    cluster.submit_command(1, Command::Watch { keys: vec![bytes(ALICE)] });
    cluster.run(100);
    cluster.heal();
    let Ok(Reply::Mark(mark)) = cluster.await_result(1) else { panic!() };
    assert_eq!(
        cluster.ask(1, guarded(&[(bytes(ALICE), mark)])),
        Ok(Reply::Each(vec![Value::Balances(vec![69, 131])]))
    );
}

#[test]
fn a_crowd_of_every_kind_on_few_keys_all_gets_through_and_loses_no_money() {
    const ACCOUNTS: [&str; 4] = [ALICE, OTHER_BANK, "{nadir}balance", BANK];
    const EACH: usize = 300;
    let mut cluster = two_ranges(3);
    ACCOUNTS.into_iter().for_each(|account| cluster.set(account, "100"));
    let began_ms = cluster.now_ms();
    let audit = || Command::One(Op::GetMany { keys: ACCOUNTS.map(bytes).into() });
    for at in 0..2 * EACH {
        let (from, to) = (ACCOUNTS[at % 4], ACCOUNTS[(at + 1 + at / 4 % 3) % 4]);
        let add = |key, delta| Step { key: bytes(key), kind: StepKind::Add { delta, floor: Some(0) } };
        // The keys that it only reads make its home the one that it debits, so that transactions lock each other's homes.
        let exists = Step { key: bytes(to), kind: StepKind::Exists };
        let command = match at % 7 {
            0 => audit(),
            1 => get(from),
            2 => atomic([exists, adjust(from, 0)]),
            3 | 4 => atomic([add(from, -30), add(to, 30)]),
            _ => atomic([adjust(from, -30), adjust(to, 30)]),
        };
        cluster.submit_command(at / 3 % 2, command);
    }
    let mut all = [0, 1].map(|router| results(&mut cluster, router, EACH)).concat();
    all.push(cluster.ask(0, audit()));
    for result in all {
        if let Reply::One(Value::List(balances)) = result.unwrap() {
            let balances = balances.iter().flatten().map(|it| countersign_kv::parse_integer(it).unwrap());
            assert_eq!(balances.inspect(|&balance| assert!(balance >= 0)).sum::<i64>(), 400);
        }
    }
    assert!(cluster.now_ms() - began_ms <= 500, "each deadlock has waited for a timer");
    assert!(retries(&mut cluster).iter().sum::<u64>() > 50);
    await_no_locks(&mut cluster);
}

fn shared_payment() -> Command {
    atomic([ALICE, BANK].map(|key| Step { key: bytes(key), kind: StepKind::Add { delta: 1, floor: None } }))
}

#[test]
fn a_repeat_of_a_granted_lock_does_not_wait_behind_the_reads_that_wait_for_it() {
    let mut cluster = two_ranges(3);
    let router = first_router(&cluster);
    cluster.lose(move |sent| sent.to == router && matches!(sent.message, Message::Client(_)));
    cluster.submit_command(0, pay("1", 30));
    cluster.run(100);
    cluster.heal();
    for _ in 0..15 {
        cluster.submit_command(1, get(ALICE));
        cluster.run(100);
    }
    assert_eq!(cluster.poll_result(0), Some(balances([70, 130])));
}

#[test]
fn a_read_keeps_its_turn_while_it_goes_back_to_its_router() {
    let mut cluster = two_ranges(3);
    let first = stop_at(&mut cluster, shared_payment(), is_finish);
    assert_eq!(cluster.await_result(0), balances([]));
    cluster.submit_command(1, get(ALICE));
    cluster.run(100);
    cluster.submit_command(0, shared_payment());
    cluster.run(300);
    cluster.deliver_again(&[first]);
    cluster.run(40);
    assert_eq!(cluster.poll_result(1), Some(found("101")));
}

#[test]
fn no_later_lock_passes_a_listing_whatever_its_nodes_date() {
    // By the node's date, these are decades old.
    let lock = |since| {
        let mut wants = countersign_kv::locks::wants(shared_payment().ops(), &[]);
        wants.truncate(1);
        let (name, home) = (Name { number: since, driver: 1 }, bytes("{zenith}"));
        let lock =
            Lock { name, since, home, wants, watches: Vec::new(), adds_nothing: false, is_only_one: true };
        Command::Across(TagStep { tag: bytes("{alice}"), ask: Ask::Lock(lock) }.into())
    };
    let mut cluster = two_ranges(3);
    cluster.ask(0, lock(1_000)).unwrap();
    let span = Span::prefixed(b"{alice}");
    cluster.submit_command(1, Command::Page { span, reverse: false, limit: 9, values: true });
    cluster.run(40);
    cluster.submit_command(0, lock(2_000));
    cluster.run(40);
    assert_eq!([0, 1].map(|router| cluster.poll_result(router)), [None, None]);
}

/// Every waiter that asked would first go through all those ahead of it, and a busy bank's node would do little else.
#[test]
fn of_all_the_payments_that_wait_for_a_bank_only_the_oldest_has_its_holder_resolved() {
    let mut cluster = two_ranges(3);
    // The bank is the home of these. They are older than what follows, and reach it later.
    cluster.lose(|sent| carries(sent, |ask| matches!(ask, Ask::Decide(_) | Ask::DecideEach(_))));
    for payer in 0..20 {
        let steps = vec![adjust(&format!("{{c{payer}}}balance"), 1), adjust(BANK, -1)];
        let once = Op::Once { id: bytes(&payer.to_string()), write: Write::Steps { steps }.into() };
        cluster.submit_command(0, Command::One(once));
        cluster.deliver_all();
    }
    let decisions = std::mem::take(&mut cluster.lost);
    assert_eq!(decisions.len(), 20);
    cluster.run(20);
    cluster.submit_command(1, atomic([adjust(BANK, -1), adjust("{zoe}balance", 1)]));
    cluster.deliver_all();
    let is_hint = |sent: &Sent| matches!(sent.message, Message::Transaction(TransactionMessage::InTheWay(_)));
    cluster.lose(is_hint);
    cluster.lost.clear();
    cluster.deliver_again(&decisions);
    assert_eq!(cluster.lost.len(), 1);
}
