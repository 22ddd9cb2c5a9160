//! The real drivers of a large cluster pay one bank, in simulated time.
//!
//! Every customer has a node to itself. The network is slow and uneven whatever the load, and the bank's leader is one queue.

use std::collections::BTreeMap;

use countersign_transactions::{Driver, Ranges};
use countersign_types::command::{Command, Reply, Value, Write};
use countersign_types::transaction::{Ask, TagStep, Told};
use countersign_types::{Feature, Millis, Now, ProcessId, RangeId};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

const DRIVERS: usize = 90;
const NODES: u16 = 450;
const BANK: &[u8] = b"z";
/// What the bank's leader takes, with half of a core.
const ENTRY_US: u64 = 60;
const PAYMENT_US: u64 = 20;
const PATIENCE_MS: Millis = 3_500;
/// The last half of that is counted.
const LOAD_MS: Millis = 4_000;

#[derive(Default)]
struct Asked(Vec<(u32, TagStep)>);

impl Ranges for Asked {
    fn submit(&mut self, _: Now, request: u32, command: Command, _: Millis) {
        let Command::Across(step) = command else { panic!("{command:?}") };
        self.0.push((request, *step));
    }

    fn is_doubted(&self, _: &[u8]) -> bool {
        false
    }

    fn leader_of(&self, key: &[u8]) -> Option<ProcessId> {
        let number = str::from_utf8(key).unwrap().parse::<u64>().ok();
        Some(ProcessId(number.map_or(NODES, |it| (it % u64::from(NODES)) as u16)))
    }

    fn range_of(&self, _: &[u8]) -> RangeId {
        RangeId(0)
    }

    fn may_lock(&self) -> bool {
        true
    }

    fn has(&self, _: Feature) -> bool {
        true
    }
}

fn told(ask: &Ask) -> Told {
    let decided = Told::Decided { values: vec![Value::Ok], read: Some(Vec::new()) };
    match ask {
        Ask::Lock(_) => Told::Granted(Vec::new()),
        Ask::Decide(_) => decided,
        Ask::DecideEach(each) => Told::Each(vec![decided; each.len()]),
        _ => Told::Done,
    }
}

/// Returns the payments that were served in each millisecond, and the median of their times.
fn offer(per_ms: usize) -> (f64, Millis) {
    let (mut random, mut asked) = (Random::seed_from_u64(1), Asked::default());
    let mut drivers = Vec::from_iter((0..DRIVERS as u64).map(Driver::new));
    let (mut replies, mut free_us, mut times) =
        (BTreeMap::<Millis, Vec<(usize, u32, Told)>>::new(), 0, Vec::new());
    for now_ms in 0..LOAD_MS {
        let (now, mut due) =
            (Now { steady_ms: now_ms, unix_ms: now_ms }, replies.remove(&now_ms).unwrap_or_default());
        let payers = Vec::from_iter((0..per_ms).map(|_| random.random_range(0..DRIVERS)));
        for (at, driver) in drivers.iter_mut().enumerate() {
            for _ in payers.iter().filter(|&&it| it == at) {
                let keys = [random.random::<u64>().to_string().into(), BANK.into()];
                let pay = Write::SetMany { pairs: keys.map(|key| (key, "1".into())).into() };
                driver.submit(&mut asked, now, (now_ms, PATIENCE_MS), Command::One(pay.into()));
            }
            for (_, request, told) in due.extract_if(.., |(to, ..)| *to == at) {
                driver.absorb(&mut asked, now, request, Ok(Reply::Across(told.into()).into()));
            }
            driver.advance(&mut asked, now);
            let served = std::iter::from_fn(|| driver.poll_done())
                .filter(|(_, it)| it.is_ok() && now_ms >= LOAD_MS / 2);
            times.extend(served.map(|(sent_ms, _)| now_ms - sent_ms));
            for (request, step) in asked.0.drain(..) {
                let mut left_ms = now_ms;
                if *step.tag == *BANK {
                    free_us =
                        (1_000 * now_ms).max(free_us) + ENTRY_US + PAYMENT_US * step.decisions().len() as u64;
                    left_ms = free_us / 1_000;
                }
                let trip_ms = 5 + random.random_range(0..45) + random.random_range(0..45);
                replies.entry(left_ms + trip_ms).or_default().push((at, request, told(&step.ask)));
            }
        }
    }
    times.sort_unstable();
    let figures = (times.len() as f64 / (LOAD_MS / 2) as f64, times[times.len() / 2]);
    println!("{per_ms} offered in each ms: {figures:?}");
    figures
}

#[test]
fn ninety_drivers_put_fifteen_thousand_payments_a_second_through_one_bank_and_overload_takes_none_away() {
    let [(served, median_ms), (overloaded, _)] = [15, 45].map(offer);
    assert!(served >= 14.7 && median_ms <= 150 && overloaded >= served);
}
