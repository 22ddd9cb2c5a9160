//! What a lying node says about transactions across tags.

use countersign_types::command::{Command, Reply, Value};
use countersign_types::transaction::{Ask, Name, Told};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::transactions::{Hint, TransactionMessage};
use countersign_types::{ProcessId, Role};
use rand::RngExt;

use crate::scenario::pick;
use crate::workload::{self, LETTERS};
use crate::world::World;

impl World<'_> {
    /// The liar has been sent these requests. It names their transactions to any router as abandoned, at once, and
    /// perhaps with another home, another tag or a name from the far future.
    pub(super) fn give_false_hints(&mut self, liar: ProcessId, requests: &ClientMessage) {
        let ClientMessage::Writes { writes, .. } = requests else { return };
        for sealed in writes.iter().filter_map(|it| it.write.open().ok()) {
            let Command::Across(step) = sealed.command else { continue };
            let mut hint = match step.ask {
                Ask::Lock(lock) => Hint { name: lock.name, home: lock.home, tag: Some(step.tag) },
                Ask::Finish(finish) => Hint { name: finish.name, home: finish.home, tag: Some(step.tag) },
                Ask::Decide(decide) => Hint { name: decide.name, home: step.tag, tag: None },
                _ => continue,
            };
            let [one, other] =
                [(); 2].map(|()| workload::key(self.random.random_range(0..LETTERS), "account"));
            match self.random.random_range(0..5) {
                0 => hint.home = one,
                1 => hint.tag = Some(one),
                2 => (hint.home, hint.tag) = (one, Some(other)),
                3 => hint.name = Name { number: u64::MAX, driver: self.random.random() },
                _ => {}
            }
            let kind =
                if self.random.random() { TransactionMessage::Old } else { TransactionMessage::InTheWay };
            let router = pick(&mut self.random, &self.scenario.with_role(Role::Router));
            self.note("lie: false hint", format_args!("{hint:?}"));
            self.send(liar.into(), self.process(router).peer(), kind(vec![hint]).into());
        }
    }
}

/// A reply that would tear the transaction, or make money, if its router believed it.
pub(super) fn falsified(told: Told) -> Reply {
    Reply::Across(Box::new(match told {
        Told::Granted(rows) if !rows.is_empty() => Told::Granted(Vec::new()),
        Told::Decided { .. } => Told::TooLate { floor: 0 },
        Told::TooLate { .. } => Told::Decided { values: vec![Value::Ok], read: Some(Vec::new()) },
        Told::Resolved { name, shares } if !shares.is_empty() => Told::Resolved { name, shares: Vec::new() },
        Told::Found(is_found) => Told::Found(!is_found),
        _ => return Reply::Aborted,
    }))
}
