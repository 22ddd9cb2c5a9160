//! Clients that move money between ranges, and the check that one real-time order explains all that they see.
//!
//! Each payer makes one payment at a time, and repeats it under its id until it has a reply. Its amount is a power of
//! two of its own, and an account is only ever debited or only credited. So a balance shows how many of each payer's
//! payments it includes. Whatever a client sees at once must be the state after some of each payer's first payments: no
//! fewer than anyone had seen before it asked, and no more than had been sent when it heard.

use std::collections::BTreeMap;

use countersign_types::command::{Command, Fault, Op, Reply, Step, StepKind, Value, Write};
use countersign_types::snapshot::{Manage, Managed, SnapshotId};
use countersign_types::{Bytes, Failure};
use rand::RngExt;

use crate::tally::Tally;
use crate::workload::{LETTERS, key, number};
use crate::{Random, Verdict};

const PAYERS: usize = 3;
/// One more reads.
pub const CLIENTS: usize = PAYERS + 1;
const COUNT_BITS: usize = 20;
const SNAPSHOT_LIFE_MS: u64 = 8_000;

/// A number of payments for each payer.
type Counts = [usize; PAYERS];

/// Even accounts are debited, and odd ones credited.
#[derive(Clone, Copy)]
struct Posting {
    account: usize,
    /// It is an `ADD`, which shows no balance.
    is_blind: bool,
}

#[derive(Default)]
pub struct Payers {
    /// Each payer's payments, of which the last may be under way.
    sent: [Vec<Vec<Posting>>; PAYERS],
    /// Those that have certainly taken effect, by what clients have been told.
    seen: Counts,
    /// What each account has shown, and then what all have shown together, by the sum of the counts.
    states: [BTreeMap<usize, Counts>; LETTERS + 1],
}

/// With what had been seen when it began.
pub struct Task(Counts, Kind);

enum Kind {
    Pay(usize),
    Get(usize),
    Audit,
    Create,
    /// With what had been sent when the snapshot was made, and the balances so far.
    ReadAt(SnapshotId, Counts, Vec<i64>),
}

fn account(number: usize) -> Bytes {
    key(number, "account")
}

fn get(number: usize) -> Command {
    Command::One(Op::Get { key: account(number) })
}

fn sign(account: usize) -> i64 {
    if account.is_multiple_of(2) { -1 } else { 1 }
}

impl Payers {
    pub fn draw(&mut self, client: usize, random: &mut Random) -> (Task, Command) {
        if client < PAYERS {
            // Half of the postings are to the first two accounts, where payments meet.
            let mut posting = |side| Posting {
                account: side + if random.random() { 0 } else { 2 * random.random_range(0..LETTERS / 2) },
                is_blind: random.random(),
            };
            let postings = vec![posting(0), posting(1)];
            self.sent[client].push(postings);
            return (Task(self.seen, Kind::Pay(client)), self.payment(client));
        }
        match random.random_range(0..LETTERS + 4) {
            number @ ..LETTERS => (Task(self.seen, Kind::Get(number)), get(number)),
            LETTERS => {
                let create = Manage::Create { life_ms: SNAPSHOT_LIFE_MS, owner: Default::default() };
                (Task(self.seen, Kind::Create), Command::Snapshots(create.into()))
            }
            _ => self.audit(),
        }
    }

    pub fn audit(&self) -> (Task, Command) {
        (
            Task(self.seen, Kind::Audit),
            Command::One(Op::GetMany { keys: (0..LETTERS).map(account).collect() }),
        )
    }

    fn payment(&self, payer: usize) -> Command {
        let step = |&Posting { account: number, is_blind }: &Posting| {
            let (delta, floor) = (sign(number) << (COUNT_BITS * payer), Some(i64::MIN / 2));
            let kind =
                if is_blind { StepKind::Add { delta, floor } } else { StepKind::Adjust { delta, floor } };
            Step { key: account(number), kind }
        };
        let steps = self.sent[payer].last().into_iter().flatten().map(step).collect();
        let id = format!("{payer}-{}", self.sent[payer].len()).into();
        Command::One(Op::Once { id, write: Write::Steps { steps }.into() })
    }

    /// Checks a result, and returns what the client must do next, if anything.
    pub fn finish(
        &mut self,
        Task(least, kind): Task,
        result: Result<Reply, Failure>,
        tally: &mut Tally,
    ) -> Verdict<Option<(Task, Command)>> {
        let (sent, balance) = (self.sent.each_ref().map(Vec::len), |value| match value {
            Value::Nil => Ok(0),
            Value::Bytes(text) => number(Some(&text)),
            other => Err(format!("a balance was read as {other:?}")),
        });
        match (kind, result) {
            (_, Err(Failure::Invalid(why))) => return Err(format!("a sound command was refused: {why}")),
            (Kind::Pay(payer), Err(_)) => {
                return Ok(Some((Task(least, Kind::Pay(payer)), self.payment(payer))));
            }
            (Kind::Pay(payer), Ok(Reply::One(Value::Balances(balances)))) => {
                let postings = self.sent[payer].last().into_iter().flatten().filter(|it| !it.is_blind);
                let accounts = Vec::from_iter(postings.map(|it| it.account));
                ensure!(accounts.len() == balances.len(), "a payment showed the balances {balances:?}");
                let mut least = least;
                least[payer] = sent[payer];
                self.check(&Vec::from_iter(accounts.into_iter().zip(balances)), least, sent)?;
                tally.add("payments across tags", 1);
            }
            (Kind::Get(number), Ok(Reply::One(value))) => {
                self.check(&[(number, balance(value)?)], least, sent)?
            }
            (Kind::Audit, Ok(Reply::One(Value::List(values)))) => {
                self.check_all(
                    values.into_iter().map(|it| balance(it.into())).collect::<Verdict<_>>()?,
                    least,
                    sent,
                )?;
                tally.add("audits across tags", 1);
            }
            (Kind::Create, Ok(Reply::Snapshots(managed))) => {
                let Managed::Created(id, _) = *managed else { return Ok(None) };
                return Ok(Some((Task(least, Kind::ReadAt(id, sent, Vec::new())), get(0).at(Some(id)))));
            }
            // Its time is up, or disks have filled.
            (Kind::ReadAt(..), Ok(Reply::One(Value::Fault(Fault::NoSnapshot)))) => {}
            (Kind::ReadAt(id, most, mut balances), Ok(Reply::One(value))) => {
                balances.push(balance(value)?);
                if balances.len() < LETTERS {
                    let next = get(balances.len()).at(Some(id));
                    return Ok(Some((Task(least, Kind::ReadAt(id, most, balances)), next)));
                }
                self.check_all(balances, least, most).map_err(|why| format!("in snapshot {id}, {why}"))?;
                tally.add("snapshots of payments read", 1);
            }
            (_, Err(_)) => {}
            (_, Ok(reply)) => return Err(format!("a command got the wrong kind of reply: {reply:?}")),
        }
        Ok(None)
    }

    fn check_all(&mut self, balances: Vec<i64>, least: Counts, most: Counts) -> Verdict {
        self.check(&Vec::from_iter(balances.iter().copied().enumerate()), least, most)?;
        let debited = balances.iter().step_by(2).sum();
        self.note_state(LETTERS, counts(0, debited))
    }

    /// These accounts had these balances at one moment.
    fn check(&mut self, shown: &[(usize, i64)], least: Counts, most: Counts) -> Verdict {
        for payer in 0..PAYERS {
            let postings = |first: usize, account| {
                self.sent[payer][..first].iter().flatten().filter(|it| it.account == account).count()
            };
            let fits = |&first: &usize| {
                shown.iter().all(|&(account, it)| counts(account, it)[payer] == postings(first, account))
            };
            let Some(first) = (least[payer]..=most[payer]).find(fits) else {
                let counts =
                    Vec::from_iter(shown.iter().map(|&(account, it)| (account, counts(account, it)[payer])));
                let (least, most) = (least[payer], most[payer]);
                return Err(format!(
                    "accounts show {counts:?} of payer {payer}'s postings, which no {least} to {most} payments leave"
                ));
            };
            self.seen[payer] = self.seen[payer].max(first);
        }
        shown.iter().try_for_each(|&(account, balance)| self.note_state(account, counts(account, balance)))
    }

    /// Of two states in one order, the later includes all that the earlier does.
    fn note_state(&mut self, of: usize, state: Counts) -> Verdict {
        let (states, sum) = (&mut self.states[of], state.iter().sum());
        let includes =
            |later: &Counts, earlier: &Counts| later.iter().zip(earlier).all(|(one, other)| one >= other);
        let is_in_order =
            states.range(..=sum).next_back().is_none_or(|(_, earlier)| includes(&state, earlier))
                && states.range(sum..).next().is_none_or(|(_, later)| includes(later, &state));
        states.insert(sum, state);
        ensure!(is_in_order, "clients have seen payments in two orders, one of which leads to {state:?}");
        Ok(())
    }
}

/// How many of each payer's postings a balance of this account includes.
fn counts(account: usize, balance: i64) -> Counts {
    let postings = balance.wrapping_mul(sign(account)) as u64;
    std::array::from_fn(|payer| {
        let count = postings >> (COUNT_BITS * payer);
        // The last takes any bits that no payment sets, so that those fit no count.
        (if payer + 1 < PAYERS { count % (1 << COUNT_BITS) } else { count }) as usize
    })
}
