//! Random commands of every kind, on so few keys that they collide.

use countersign_types::command::{AddOnly, Answer, Command, Condition, Mark, Op, Step, StepKind, Write};
use countersign_types::disk::Space;
use countersign_types::{Bytes, RangeId, Span, keys};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::table::Table;

/// One has a byte that is escaped in stored keys, and one is a key with no tag.
pub const TAGS: [&str; 4] = ["d", "{a}", "{b\0}", "{c}"];

fn key(tag: usize, name: &str) -> Bytes {
    if tag == 0 { TAGS[0].into() } else { format!("{}{name}", TAGS[tag]).into() }
}

/// Some balances are about to overflow.
pub fn first_rows(random: &mut Random) -> Table {
    let base = *[0, 0, 0, 0, i64::MAX - 8, i64::MIN].choose(random).unwrap();
    let balance =
        |tag| ((Space::Data, key(tag, "balance")), (base + random.random_range(0..8)).to_string().into());
    Table((0..TAGS.len()).map(balance).collect())
}

pub struct Workload<'a> {
    pub random: &'a mut Random,
    /// How many tags it uses, and how many in four of its postings are `ADD` steps.
    pub tags: usize,
    pub adds: u32,
    pub is_wide: bool,
}

impl Workload<'_> {
    pub fn commands(&mut self, count: usize) -> Vec<Command> {
        let mut commands = Vec::<Command>::new();
        while commands.len() < count {
            let under_id = commands.iter().rfind(|it| it.ops().iter().any(|op| op.once_id().is_some()));
            let mut repeat = under_id.filter(|_| self.random.random_ratio(1, 6)).cloned();
            // Every other one has its steps in another order.
            if let Some(Command::One(Op::Once { write, .. })) = &mut repeat
                && let Write::Steps { steps } = &mut **write
                && commands.len().is_multiple_of(2)
            {
                steps.reverse();
            }
            commands.push(repeat.unwrap_or_else(|| self.command()));
        }
        commands
    }

    fn command(&mut self) -> Command {
        let [one, other] = [(); 2].map(|()| self.tag());
        match self.random.random_range(0..20) {
            0 => Command::Atomic { watches: Vec::new(), ops: vec![self.op(), self.op()] },
            1 | 2 => {
                let watches = vec![(self.any_key(), Mark { range: RangeId(0), index: 0 })];
                Command::Atomic { watches, ops: vec![self.op()] }
            }
            3 => {
                let end = keys::span_of_group(TAGS[one.max(other)].as_bytes()).end;
                let span = Span { start: TAGS[one.min(other)].into(), end };
                Command::Page { span, reverse: self.random.random(), limit: 9, values: true }
            }
            4 if self.random.random() => Command::Purge { span: keys::span_of_group(TAGS[one].as_bytes()) },
            _ => Command::One(self.op()),
        }
    }

    fn op(&mut self) -> Op {
        let [one, other] = [(); 2].map(|()| self.any_key());
        let write = match self.random.random_range(0..24) {
            0 => return Op::Get { key: one },
            1 => return Op::Length { key: one },
            2 | 3 => return Op::GetMany { keys: (0..self.tags).map(|tag| key(tag, "balance")).collect() },
            4 => return Op::Exists { keys: vec![one, other] },
            5 => return Op::Set { key: one, value: self.value() },
            6 => Write::SetMany { pairs: vec![(one, self.value()), (other, self.value())] },
            7 => Write::SetManyIfAbsent { pairs: vec![(one, self.value()), (other, self.value())] },
            8 => Write::Delete { keys: vec![one, other] },
            9 => Write::Take { key: one },
            10 => {
                let conditions = [Condition::Always, Condition::Absent, Condition::Equal(self.value())];
                let answer = if self.random.random() { Answer::Status } else { Answer::Previous };
                let condition = conditions.choose(self.random).unwrap().clone();
                Write::Set { key: one, value: self.value(), condition, answer }
            }
            11 if one != other => {
                Write::Adjust { key: one, delta: -2, floor: Some(0), records: vec![(other, self.value())] }
            }
            12 => Write::Steps { steps: vec![self.posting(-2)] },
            _ => self.transfer(),
        };
        let id =
            self.random.random_ratio(1, 3).then(|| Bytes::from(["1", "2\0"][self.random.random_range(0..2)]));
        let count = Op::from(write.clone()).key_count();
        match id {
            _ if self.random.random_ratio(1, 10) => {
                let write_once = (0..count).map(|_| self.random.random_ratio(1, 3)).collect();
                Op::AddOnly(AddOnly { write_once, id, write }.into())
            }
            Some(id) => Op::Once { id, write: write.into() },
            None => write.into(),
        }
    }

    fn transfer(&mut self) -> Write {
        let amount = self.random.random_range(1..5);
        let mut steps = vec![self.posting(-amount), self.posting(amount)];
        if self.random.random_ratio(1, 3) {
            let kinds = [
                StepKind::Absent,
                StepKind::Exists,
                StepKind::Equals(self.value()),
                StepKind::Set(self.value()),
                StepKind::Delete,
            ];
            let step = Step { key: self.any_key(), kind: kinds.choose(self.random).unwrap().clone() };
            steps.insert(self.random.random_range(0..=2), step);
        }
        // Each use of a key counts, so these make three balances busy at once, and one the busiest.
        let busy = (0..48).map(|at| Step {
            key: key([0, 1, 2, 1, 1, 1][at % 6], "balance"),
            kind: StepKind::Adjust { delta: 0, floor: None },
        });
        let others = (0..6).map(|at| Step { key: format!("e{at}").into(), kind: StepKind::Absent });
        if self.is_wide {
            steps.extend(busy.chain(others));
        }
        Write::Steps { steps }
    }

    fn posting(&mut self, delta: i64) -> Step {
        let floor = (delta < 0 && self.random.random_ratio(3, 4)).then_some(0);
        let is_add = self.random.random_ratio(self.adds, 4);
        let kind = if is_add { StepKind::Add { delta, floor } } else { StepKind::Adjust { delta, floor } };
        Step { key: key(self.tag(), "balance"), kind }
    }

    fn tag(&mut self) -> usize {
        self.random.random_range(0..self.tags)
    }

    fn any_key(&mut self) -> Bytes {
        key(self.tag(), if self.random.random_ratio(1, 3) { "balance" } else { "record" })
    }

    /// Now and then one is too large for its range to remember with the reply.
    fn value(&mut self) -> Bytes {
        match self.random.random_range(0..30) {
            0 => vec![b'x'; 17 << 10].into(),
            number => (number % 4).to_string().into(),
        }
    }
}
