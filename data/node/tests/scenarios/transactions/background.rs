//! Payments beside batch jobs on the same accounts. Each millisecond a node takes only so many of the routers' writes, and the rest
//! queue for it. Its answers take two more, as a sync would.

use std::collections::{BTreeMap, VecDeque};

use countersign_types::Bytes;
use countersign_types::encoded::EncodedCommand;
use countersign_types::machine::TICK_MS;
use countersign_types::rate::{Allowance, SharedBucket, Terms};
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use super::*;

const BACKGROUND: Terms = Terms { is_background: true, allowance: None };
const WRITES_PER_MS: isize = 8;
const ACCOUNTS: usize = 400;

fn account(number: usize) -> Bytes {
    bytes(&format!("k{:09}-{number}", number % 6))
}

/// It leaves the sum of all accounts as it was.
fn posting(numbers: &[usize]) -> Command {
    let delta = |at| if at == 0 { 1 - numbers.len() as i64 } else { 1 };
    let step = |(at, &number)| Step {
        key: account(number),
        kind: StepKind::Adjust { delta: delta(at), floor: None },
    };
    atomic(Vec::from_iter(numbers.iter().enumerate().map(step)))
}

fn all_accounts() -> Command {
    Command::One(Op::GetMany { keys: (0..ACCOUNTS).map(account).collect() })
}

fn sum(reply: &Reply) -> Option<i64> {
    let Reply::One(Value::List(values)) = reply else { return None };
    Some(values.iter().flatten().map(|it| countersign_kv::parse_integer(it).unwrap()).sum())
}

fn submit_on(cluster: &mut Cluster, terms: Terms, (router, tag): (usize, u64), command: Command) {
    let (now, is_across) = (cluster.now, command.ops()[0].key_count() > 1);
    let command = EncodedCommand::from(command);
    let command = if is_across { command.across() } else { command };
    match terms {
        Terms { is_background: false, allowance: None } => {
            cluster.dispatcher(router).submit(now, tag, command)
        }
        _ => cluster.dispatcher(router).submit_on(terms, now, tag, command),
    }
    cluster.flush_router(router);
}

#[derive(Clone, Copy, Debug)]
enum Job {
    Posts(usize),
    Loads,
    /// As an ordinary user.
    Sums,
    /// Every sixteenth command is such a sum, and the others are wide postings.
    PostsAndSums,
}

#[derive(Debug, Default)]
struct Figures {
    p99_ms: usize,
    jobs_done: usize,
    jobs_failed: usize,
    sums_done: usize,
}

/// The first router makes a payment every four milliseconds. The job keeps `depth` commands under way, at these routers in turn.
fn run(job: Option<(Job, &[usize], usize)>, seed: u64) -> Figures {
    run_beside(2, job, seed)
}

fn run_beside(legs: usize, job: Option<(Job, &[usize], usize)>, seed: u64) -> Figures {
    let (mut cluster, mut random) = (Cluster::new(3, 6), Random::seed_from_u64(seed));
    cluster.log_bytes = 64 << 20;
    (0..2).for_each(|router| assert!(cluster.ask(router, posting(&[0, 1, 2, 3, 4, 5])).is_ok()));
    cluster.lose(|sent| matches!(sent.message, Message::Client(_)));
    let (nodes, mut answers) = (cluster.with_role(Role::Node), VecDeque::new());
    let mut queues = BTreeMap::<ProcessId, (VecDeque<Sent>, isize)>::new();
    let (mut figures, mut rounds, mut under_way, mut job_tag) = (Figures::default(), Vec::new(), 0, 1 << 32);
    for round in 0..2_000 {
        if random.random_bool(0.25) {
            cluster.submit_tagged(0, round, posting(&sample(&mut random, ACCOUNTS, legs).into_vec()));
        }
        while let Some((job, routers, _)) = job.filter(|it| under_way < it.2) {
            (under_way, job_tag) = (under_way + 1, job_tag + 1);
            let (terms, command) = match job {
                Job::Posts(width) => (BACKGROUND, posting(&sample(&mut random, ACCOUNTS, width).into_vec())),
                Job::Loads => {
                    (BACKGROUND, Command::One(Op::Set { key: account(job_tag as usize), value: bytes("") }))
                }
                Job::PostsAndSums if !u64::is_multiple_of(job_tag, 16) => {
                    (BACKGROUND, posting(&sample(&mut random, ACCOUNTS, 100).into_vec()))
                }
                Job::Sums | Job::PostsAndSums => (Terms::default(), all_accounts()),
            };
            submit_on(&mut cluster, terms, (routers[job_tag as usize % routers.len()], job_tag), command);
        }
        cluster.pass_millisecond();
        cluster.deliver_all();
        let to_nodes = cluster.lost.extract_if(.., |sent| nodes.contains(&sent.to));
        to_nodes.for_each(|sent| queues.entry(sent.to).or_default().0.push_back(sent));
        for (queue, credit) in queues.values_mut() {
            *credit = WRITES_PER_MS + (*credit).min(0);
            while let Some(sent) = queue.pop_front_if(|_| *credit > 0) {
                if let Message::Client(ClientMessage::Writes { writes, .. }) = &sent.message {
                    *credit -= writes.iter().count() as isize;
                }
                cluster.deliver_again(&[sent]);
            }
        }
        cluster.deliver_all();
        let to_routers = cluster.lost.extract_if(.., |sent| !nodes.contains(&sent.to));
        answers.extend(to_routers.map(|sent| (round + 2, sent)));
        while let Some((_, sent)) = answers.pop_front_if(|(due, _)| *due <= round) {
            cluster.deliver(sent);
        }
        cluster.deliver_all();
        cluster.history.clear();
        for router in 0..2 {
            let now = cluster.now;
            while let Some((tag, result)) = cluster.dispatcher(router).poll_done(now) {
                if tag < 1 << 32 {
                    result.unwrap();
                    rounds.push((round + 1 - tag) as usize);
                    continue;
                }
                assert_eq!(result.as_ref().ok().and_then(sum).unwrap_or(0), 0, "a read was torn");
                under_way -= 1;
                figures.sums_done += usize::from(result.as_ref().ok().and_then(sum).is_some());
                *if result.is_ok() { &mut figures.jobs_done } else { &mut figures.jobs_failed } += 1;
            }
        }
    }
    cluster.heal();
    let late = queues
        .into_values()
        .flat_map(|it| it.0)
        .chain(answers.into_iter().map(|it| it.1))
        .chain(std::mem::take(&mut cluster.lost));
    cluster.deliver_again(&Vec::from_iter(late));
    cluster.run(1_000);
    while cluster.poll_result(0).is_some() {}
    assert_eq!(cluster.ask(0, all_accounts()).ok().as_ref().and_then(sum), Some(0), "money was made or lost");
    await_no_locks(&mut cluster);
    rounds.sort_unstable();
    figures.p99_ms = rounds[rounds.len() * 99 / 100];
    println!("{job:?}: {figures:?}");
    figures
}

#[track_caller]
fn assert_payments_go_first(job: Job, depth: usize, least_done: usize) {
    let alone = run(None, 1);
    for router in 0..2 {
        let beside = run(Some((job, &[router], depth)), 1);
        assert!(beside.p99_ms <= 2 * alone.p99_ms, "{beside:?} against {alone:?}");
        assert!(beside.jobs_done >= least_done && beside.jobs_failed == 0, "{beside:?}");
    }
}

#[test]
fn payments_go_before_wide_transactions_from_any_router_which_still_commit() {
    assert_payments_go_first(Job::Posts(100), 4, 3);
}

/// The routers stand for two threads of one, which begin their transactions in the same millisecond.
#[test]
fn payments_go_before_wide_transactions_of_one_age_which_do_not_give_way_to_each_other() {
    let (alone, beside) = (run(None, 1), run(Some((Job::Posts(100), &[0, 1], 4)), 1));
    assert!(beside.p99_ms <= 2 * alone.p99_ms, "{beside:?} against {alone:?}");
    assert!(beside.jobs_done >= 6 && beside.jobs_failed == 0, "{beside:?}");
}

#[test]
fn payments_go_before_a_crowd_of_narrow_transactions() {
    assert_payments_go_first(Job::Posts(2), 100, 300);
}

#[test]
fn payments_go_before_a_bulk_load() {
    assert_payments_go_first(Job::Loads, 500, 3_000);
}

#[test]
fn payments_go_before_anyones_wide_reads_which_stay_atomic() {
    assert_payments_go_first(Job::Sums, 4, 3);
}

#[test]
fn a_crowd_of_wide_reads_shares_its_locks_and_none_is_refused() {
    let crowd = run(Some((Job::Sums, &[1], 24)), 2);
    assert!(crowd.jobs_done >= 48 && crowd.jobs_failed == 0, "{crowd:?}");
}

#[test]
fn an_ordinary_users_wide_read_does_not_wait_behind_background_jobs() {
    let beside = run(Some((Job::PostsAndSums, &[1], 12)), 1);
    assert!(beside.sums_done >= 2 && beside.jobs_done > beside.sums_done, "{beside:?}");
}

/// Every payment must still succeed.
#[test]
fn a_job_that_never_finds_its_accounts_free_turns_firm_and_commits() {
    for job in [Job::Posts(ACCOUNTS), Job::Sums] {
        let beside = run_beside(6, Some((job, &[1], 1)), 3);
        assert!(beside.jobs_done >= 1 && beside.jobs_failed == 0, "{beside:?}");
    }
}

fn moves_to_many() -> Command {
    let others = (0..20).map(|at| adjust(&format!("{{z{at:02}}}"), 5));
    atomic(Vec::from_iter([adjust(ALICE, -100)].into_iter().chain(others)))
}

fn is_lock_of(sent: &Sent, key: &'static str) -> bool {
    carries(sent, |ask| matches!(ask, Ask::Lock(lock) if lock.wants[0].key == key.as_bytes()))
}

/// A background transaction holds Alice's account, and cannot get all its other locks.
fn gathering() -> Cluster {
    let mut cluster = two_ranges(3);
    cluster.lose(|sent| is_lock_of(sent, "{z18}"));
    submit_on(&mut cluster, BACKGROUND, (0, 7), moves_to_many());
    cluster.deliver_all();
    assert!(!cluster.lost.is_empty() && lock_rows(&cluster) > 0);
    cluster
}

fn heal(cluster: &mut Cluster) {
    cluster.heal();
    let lost = std::mem::take(&mut cluster.lost);
    cluster.deliver_again(&lost);
}

#[test]
fn a_payment_takes_a_background_lock_at_once_and_the_job_then_sees_what_it_has_left() {
    let mut cluster = gathering();
    cluster.submit_command(1, pay("1", 30));
    cluster.deliver_all();
    assert_eq!(cluster.poll_result(1), Some(balances([70, 130])));
    heal(&mut cluster);
    let Ok(Reply::One(Value::StepFailed(failed))) = cluster.await_result(0) else { panic!() };
    assert_eq!(failed.fault, Fault::BelowFloor { balance: 70 });
    assert_eq!(cluster.dispatcher(0).background().0.retries, 0);
}

#[test]
fn of_two_background_transactions_of_one_age_only_one_gives_way() {
    let mut cluster = two_ranges(3);
    (0..2).for_each(|router| submit_on(&mut cluster, BACKGROUND, (router, 7), moves_to_many()));
    assert!((0..2).all(|router| cluster.await_result(router).is_ok()));
    let given_back = [0, 1].map(|router| cluster.dispatcher(router).background().2);
    assert!(given_back.contains(&0), "{given_back:?}");
}

/// It locks Alice's account, since the last of its keys is its home.
fn pay_by_lock() -> Command {
    atomic([adjust(ALICE, -30), adjust("{zy}", 10), adjust("{zz}", 20)])
}

#[test]
fn a_payment_takes_a_background_lock_though_another_job_has_long_queued_for_it() {
    let mut cluster = gathering();
    cluster.run(TICK_MS);
    submit_on(&mut cluster, BACKGROUND, (1, 8), moves_to_many());
    cluster.run(100);
    cluster.submit_command(1, pay_by_lock());
    cluster.deliver_all();
    assert_eq!(cluster.poll_result(1), Some(balances([70, 10, 20])));
}

#[test]
fn a_payment_takes_a_background_lock_that_was_granted_while_it_queued_behind_another_job() {
    let mut cluster = unfinished();
    cluster.lose(|sent| carries(sent, is_finish) || is_lock_of(sent, "{z18}"));
    for router in 0..2 {
        submit_on(&mut cluster, BACKGROUND, (router, 7), moves_to_many());
        cluster.run(120);
    }
    cluster.submit_command(1, pay_by_lock());
    cluster.deliver_all();
    cluster.heal();
    cluster.lose(|sent| is_lock_of(sent, "{z18}"));
    let finishes = Vec::from_iter(cluster.lost.extract_if(.., |sent| carries(sent, is_finish)));
    cluster.deliver_again(&finishes);
    cluster.deliver_all();
    assert_eq!(cluster.poll_result(1), Some(balances([40, 10, 20])));
}

#[test]
fn a_lock_that_may_have_been_given_back_is_never_relied_on() {
    let mut cluster = gathering();
    let first = first_router(&cluster);
    let leader = cluster.router(0).likely_leader(ALICE.as_bytes()).unwrap();
    cluster.submit_command(1, pay("1", 30));
    cluster.run_until("the lock is on its way back", |it| it.is_in_flight(|sent| carries(sent, is_finish)));
    cluster.lose(move |sent| (sent.from.id, sent.to) == (leader, first) || is_lock_of(sent, "{z18}"));
    assert_eq!(cluster.await_result(1), balances([70, 130]));
    cluster.run(5_000);
    cluster.heal();
    assert!(!matches!(cluster.await_result(0), Ok(Reply::One(Value::Balances(_)))));
    await_no_locks(&mut cluster);
    assert_balances(&mut cluster, [70, 130]);
}

#[test]
fn a_payment_passes_an_older_background_transaction_in_a_locks_queue() {
    let mut cluster = unfinished();
    submit_on(&mut cluster, BACKGROUND, (0, 7), moves_to_many());
    cluster.deliver_all();
    cluster.run(TICK_MS);
    cluster.submit_command(1, pay("2", -30));
    cluster.deliver_all();
    heal(&mut cluster);
    assert_eq!(cluster.await_result(1), balances([100, 100]));
    assert!(matches!(cluster.await_result(0), Ok(Reply::One(Value::Balances(_)))));
    assert_eq!(cluster.dispatcher(0).background().2, 0, "it was granted the lock first");
}

/// The routers stand for two threads of one.
#[test]
fn a_rate_holds_across_threads_and_what_is_far_beyond_it_is_refused_with_no_effect() {
    let (mut cluster, bucket) = (two_ranges(3), SharedBucket::default());
    let allowance = Some(Allowance { per_s: 100.try_into().unwrap(), bucket: &bucket });
    for tag in 0..150 {
        let command = atomic([adjust(BANK, 1), adjust("{alice}other", 1)]);
        submit_on(
            &mut cluster,
            Terms { is_background: tag % 4 < 2, allowance },
            (tag as usize % 2, tag),
            command,
        );
    }
    let mut seconds = Vec::new();
    for _ in 0..3 {
        cluster.run(1_000);
        let results = [0, 1].map(|router| Vec::from_iter(std::iter::from_fn(|| cluster.poll_result(router))));
        let (served, refused): (Vec<_>, Vec<_>) = results.concat().into_iter().partition(Result::is_ok);
        assert!(refused.iter().all(|it| *it == Err(Failure::Overloaded)));
        seconds.push((served.len(), refused.len()));
    }
    assert_eq!(seconds, [(52, 43), (50, 0), (5, 0)]);
    assert_balances(&mut cluster, [100, 207]);
}

#[test]
fn wide_reads_are_spaced_out_only_while_there_are_payments() {
    let mut cluster = two_ranges(3);
    let served_within_a_tick = |cluster: &mut Cluster| {
        (0..20).for_each(|tag| submit_on(cluster, Terms::default(), (0, tag), all_accounts()));
        [TICK_MS, 2_000].map(|ms| {
            cluster.run(ms);
            std::iter::from_fn(|| cluster.poll_result(0)).flatten().count()
        })
    };
    assert_eq!(served_within_a_tick(&mut cluster), [20, 0]);
    cluster.ask(0, pay("1", 30)).unwrap();
    assert_eq!(served_within_a_tick(&mut cluster), [6, 14]);
}
