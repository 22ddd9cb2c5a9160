//! Clients that move money between ranges, and the check that one real-time order explains all that they see.
//!
//! Each payer makes one payment at a time, and repeats it under its id until it has a reply. Its amount is a power of
//! two of its own, and an account is only ever debited or only credited. So a balance shows exactly which payments it
//! includes: those came before the command that saw it, and all others after.
//!
//! Some payments are then sent once more with their steps in another order, which must change nothing.
//!
//! Each answer is checked at once against each payer's own sequence, which finds most faults where they happen. At the
//! end, all payments, reads and snapshots together must fit one [`Order`].

use std::collections::BTreeMap;

use countersign_history::{Operation, Order};
use countersign_types::command::{Command, Fault, Op, Reply, Step, StepKind, Value, Write};
use countersign_types::snapshot::{Manage, Managed, SnapshotId};
use countersign_types::{Bytes, Failure, Span};
use rand::RngExt;

use crate::scenario::pick;
use crate::tally::Tally;
use crate::workload::{LETTERS, key, number};
use crate::{Random, Verdict};

const PAYERS: usize = 3;
/// Two more read, so that they can disagree.
pub const CLIENTS: usize = PAYERS + 2;
/// One payment in so many is repeated in another order.
const REPEAT_EVERY: usize = 4;
/// One in so many also names so many busy keys and tags that it takes its home's turn.
const WIDE_EVERY: usize = 16;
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

struct Payment {
    operation: Operation,
    postings: Vec<Posting>,
}

#[derive(Default)]
pub struct Payers {
    /// Each payer's payments, of which the last may be under way.
    sent: [Vec<Payment>; PAYERS],
    /// For each payer and account, which payment each posting belongs to.
    posted: [[Vec<usize>; LETTERS]; PAYERS],
    /// The payments that have certainly taken effect, by what clients have been told.
    seen: Counts,
    order: Order,
    /// What each account has shown to anyone, by the sum of the counts.
    states: [BTreeMap<usize, Counts>; LETTERS],
}

pub struct Task {
    operation: Operation,
    /// What had been seen when it began.
    least: Counts,
    kind: Kind,
}

enum Kind {
    Pay(usize),
    /// A payment that has been made, in another order.
    Repeat,
    /// Of these accounts.
    Read(Vec<usize>),
    Create,
    /// With the balances so far.
    ReadAt(SnapshotId, Vec<i64>),
}

fn account(number: usize) -> Bytes {
    key(number, "account")
}

fn get(number: usize) -> Op {
    Op::Get { key: account(number) }
}

fn sign(account: usize) -> i64 {
    if account.is_multiple_of(2) { -1 } else { 1 }
}

/// Half of the time it is one of the first two, where commands meet.
fn any_account(random: &mut Random) -> usize {
    let among = pick(random, &[2, LETTERS]);
    random.random_range(0..among)
}

impl Payers {
    pub fn draw(&mut self, client: usize, random: &mut Random) -> (Task, Command) {
        let count = pick(random, &[1, 2, 2, 2, 3, 4]);
        let accounts = Vec::from_iter((0..count).map(|_| any_account(random)));
        if client < PAYERS {
            let task = self.begin(Kind::Pay(client));
            accounts.iter().for_each(|&account| self.posted[client][account].push(self.sent[client].len()));
            let postings = accounts.into_iter().map(|account| Posting { account, is_blind: random.random() });
            self.sent[client].push(Payment { operation: task.operation, postings: postings.collect() });
            return (task, self.payment(client, 0));
        }
        let (accounts, command) = match random.random_range(0..24) {
            0 => {
                let create = Manage::Create { life_ms: SNAPSHOT_LIFE_MS, owner: Default::default() };
                return (self.begin(Kind::Create), Command::Snapshots(create.into()));
            }
            1..6 => return self.audit(),
            6..12 => {
                let ops = accounts.iter().copied().map(get).collect();
                (accounts, Command::Atomic { watches: Vec::new(), ops })
            }
            12..15 => {
                let span = Span::prefixed(&account(accounts[0]));
                (vec![accounts[0]], Command::Page { span, reverse: false, limit: 1, values: true })
            }
            _ => (vec![accounts[0]], Command::One(get(accounts[0]))),
        };
        (self.begin(Kind::Read(accounts)), command)
    }

    pub fn audit(&mut self) -> (Task, Command) {
        let keys = (0..LETTERS).map(account).collect();
        (self.begin(Kind::Read((0..LETTERS).collect())), Command::One(Op::GetMany { keys }))
    }

    fn begin(&mut self, kind: Kind) -> Task {
        Task { operation: self.order.begin(), least: self.seen, kind }
    }

    fn postings(&self, payer: usize) -> &[Posting] {
        &self.sent[payer].last().expect("it has begun a payment").postings
    }

    /// It begins with this one of its steps.
    fn payment(&self, payer: usize, first: usize) -> Command {
        let step = |&Posting { account: number, is_blind }: &Posting| {
            let (delta, floor) = (sign(number) << (COUNT_BITS * payer), Some(i64::MIN / 2));
            let kind =
                if is_blind { StepKind::Add { delta, floor } } else { StepKind::Adjust { delta, floor } };
            Step { key: account(number), kind }
        };
        let mut steps = Vec::from_iter(self.postings(payer).iter().map(step));
        steps.rotate_left(first);
        // No one writes these keys. Each use counts, so the first three are busy at once, and one stands out.
        let spare =
            |at: usize| Step { key: key(at % LETTERS, &format!("spare{at}")), kind: StepKind::Delete };
        if self.sent[payer].len() % WIDE_EVERY == WIDE_EVERY - 1 {
            steps.extend([0, 0, 0, 0, 1, 2].repeat(8).into_iter().chain(3..9).map(spare));
        }
        let id = format!("{payer}-{}", self.sent[payer].len()).into();
        Command::One(Op::Once { id, write: Write::Steps { steps }.into() })
    }

    /// Checks a result, and returns what the client must do next, if anything. It `may_reorder` once the cluster allows for that.
    pub fn finish(
        &mut self,
        Task { operation, least, kind }: Task,
        result: Result<Reply, Failure>,
        may_reorder: bool,
        tally: &mut Tally,
    ) -> Verdict<Option<(Task, Command)>> {
        let go_on = |kind, command| Ok(Some((Task { operation, least, kind }, command)));
        match (kind, result) {
            (_, Err(Failure::Invalid(why))) => return Err(format!("a sound command was refused: {why}")),
            (Kind::Pay(payer), Err(_)) => return go_on(Kind::Pay(payer), self.payment(payer, 0)),
            (Kind::Pay(payer), Ok(Reply::One(Value::Balances(balances)))) => {
                let shown = self.postings(payer).iter().enumerate().filter(|(_, it)| !it.is_blind);
                ensure!(
                    shown.clone().count() == balances.len(),
                    "a payment showed the balances {balances:?}"
                );
                // A step's balance lacks the later steps on its account.
                let after_all = |((at, &Posting { account, .. }), balance): ((usize, &Posting), i64)| {
                    let later = self.postings(payer)[at + 1..].iter().filter(|it| it.account == account);
                    (
                        account,
                        balance.wrapping_add((sign(account) * later.count() as i64) << (COUNT_BITS * payer)),
                    )
                };
                let (shown, mut least) = (Vec::from_iter(shown.zip(balances).map(after_all)), least);
                least[payer] = self.sent[payer].len();
                self.order.end(operation);
                self.check(operation, &shown, least)?;
                tally.add("payments across tags", 1);
                let postings = self.postings(payer);
                if may_reorder
                    && self.sent[payer].len().is_multiple_of(REPEAT_EVERY)
                    && let Some(first) = postings.iter().rposition(|it| it.account != postings[0].account)
                {
                    return go_on(Kind::Repeat, self.payment(payer, first));
                }
            }
            (Kind::Repeat, Ok(reply)) => {
                let refusal = Reply::One(Value::Fault(Fault::IdReused));
                ensure!(reply == refusal, "a payment's repeat in another order got {reply:?}");
                tally.add("repeats in another order", 1);
            }
            (Kind::Read(accounts), Ok(reply)) => {
                let balances = balances_in(reply)?;
                ensure!(
                    balances.len() == accounts.len(),
                    "the accounts {accounts:?} were read as {balances:?}"
                );
                tally.add("audits across tags", (accounts.len() == LETTERS).into());
                self.order.end(operation);
                self.check(operation, &Vec::from_iter(accounts.into_iter().zip(balances)), least)?
            }
            (Kind::Create, Ok(Reply::Snapshots(managed))) => {
                let Managed::Created(id, _) = *managed else { return Ok(None) };
                self.order.end(operation);
                return go_on(Kind::ReadAt(id, Vec::new()), Command::One(get(0)).at(Some(id)));
            }
            // Its time is up, or disks have filled.
            (Kind::ReadAt(..), Ok(Reply::One(Value::Fault(Fault::NoSnapshot)))) => {}
            (Kind::ReadAt(id, mut balances), Ok(reply)) => {
                balances.extend(balances_in(reply)?);
                if balances.len() < LETTERS {
                    let next = Command::One(get(balances.len())).at(Some(id));
                    return go_on(Kind::ReadAt(id, balances), next);
                }
                let shown = Vec::from_iter(balances.into_iter().enumerate());
                self.check(operation, &shown, least).map_err(|why| format!("in snapshot {id}, {why}"))?;
                tally.add("snapshots of payments read", 1);
            }
            (_, Err(_)) => {}
            (_, Ok(reply)) => return Err(format!("a command got the wrong kind of reply: {reply:?}")),
        }
        Ok(None)
    }

    pub fn check_order(&self) -> Verdict {
        self.order.first_misfit().map_or(Ok(()), |misfit| {
            Err(format!("no one order of all payments and reads explains the balances, from {misfit:?} on"))
        })
    }

    /// The operation found these balances in these accounts.
    fn check(&mut self, operation: Operation, shown: &[(usize, i64)], least: Counts) -> Verdict {
        for (payer, sent) in self.sent.iter().enumerate() {
            let (mut fewest, mut most) = (least[payer], sent.len());
            let counts =
                Vec::from_iter(shown.iter().map(|&(account, it)| (account, counts(account, it)[payer])));
            for &(account, count) in &counts {
                let (included, lacked) =
                    (self.posted[payer][account].split_at_checked(count)).ok_or_else(|| {
                        format!("account {account} shows {count} postings that payer {payer} never sent")
                    })?;
                fewest = fewest.max(included.last().map_or(0, |payment| payment + 1));
                most = most.min(lacked.first().copied().unwrap_or(most));
            }
            ensure!(
                fewest <= most,
                "accounts show {counts:?} of payer {payer}'s postings, which no {} to {} payments leave",
                least[payer],
                sent.len()
            );
            self.seen[payer] = self.seen[payer].max(fewest);

            sent[..fewest].last().into_iter().for_each(|it| self.order.demand(it.operation, operation));
            sent.get(most).into_iter().for_each(|it| self.order.demand(operation, it.operation));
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

fn balances_in(reply: Reply) -> Verdict<Vec<i64>> {
    let values = match reply {
        Reply::One(Value::List(values)) => values.into_iter().map(Value::from).collect(),
        Reply::One(value) => vec![value],
        Reply::Each(values) => values,
        Reply::Page { mut pairs, .. } => vec![pairs.pop().map(|(_, value)| value).into()],
        reply => return Err(format!("a command got the wrong kind of reply: {reply:?}")),
    };
    let balance = |value| match value {
        Value::Nil => Ok(0),
        Value::Bytes(text) => number(Some(&text)),
        other => Err(format!("a balance was read as {other:?}")),
    };
    values.into_iter().map(balance).collect()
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
