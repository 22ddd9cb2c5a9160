//! The ceiling on the log's growth.
//!
//! The rules bound what changes the map. Everything else that a block can hold is charged here to an account
//! that refills with block time: empty blocks, batches that can achieve nothing, testimony, statements and reports.
//! An approver pools, proposes and prevotes nothing from an account that is in debt. Since every block needs two
//! honest votes, one lying approver cannot get round that.
//!
//! A node's statements are charged a second time, to an account that refills very slowly, and that real events in
//! its ranges pay back. While that is in debt, the log takes only receipts from the node.
//!
//! This is no rule of validity. An approver that has just started has full accounts and may differ from the others,
//! so a block that three have prevoted is accepted regardless.

use std::collections::{BTreeMap, BTreeSet};

use countersign_chain::Replayed;
use countersign_rules::{Applied, Entry, Event, Map};
use countersign_types::order::{Ending, Seat, Statement, Task};
use countersign_types::rate::{Bucket, Rate};
use countersign_types::report::{Kind, Notice};
use countersign_types::{Millis, ProcessId, RangeId, Signed, codec};

use crate::limits::{
    BLOCK_BYTES, EARNED_BYTES, EMPTY_BLOCKS, FIRST_REPORTS, FUTILE_BATCHES, REPEATED_REPORTS, STATEMENTS,
    TESTIMONY, UNEARNED_STATEMENTS,
};

/// What an alert is about: a kind of report, and a culprit.
pub type Subject = (Kind, Option<ProcessId>);

pub fn subject(notice: &Signed<Notice>) -> Subject {
    (notice.value.report.kind, notice.value.report.culprit)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    EmptyBlocks,
    /// The active coordinator's batches. Only a guilty one is charged, so an honest coordinator never waits.
    InTurn(ProcessId),
    /// Batches that are empty, or from a standby.
    Futile(ProcessId),
    Testimony(ProcessId),
    Statements(ProcessId),
    /// The same entries, less what real events have earned.
    Unearned(ProcessId),
    FirstReports,
    RepeatedReports,
}

#[derive(Clone)]
pub struct Budget {
    accounts: BTreeMap<Account, Bucket>,
    /// The accusations that the log holds.
    reported: BTreeSet<Subject>,
    /// The node that asked for each open split.
    wishers: BTreeMap<RangeId, ProcessId>,
    /// As of the last block.
    coordinator: ProcessId,
    members: u64,
}

fn subject_in(entry: &Entry) -> Option<Subject> {
    if let Entry::Report(bytes) = entry { Some(subject(&codec::decode(bytes).ok()?)) } else { None }
}

impl Budget {
    pub fn new(map: &Map, reported: BTreeSet<Subject>) -> Self {
        let (coordinator, members) = (map.coordinator(), map.charter().members.len() as u64);
        Self { accounts: BTreeMap::new(), reported, wishers: BTreeMap::new(), coordinator, members }
    }

    /// For accusations in blocks that this approver has not replayed.
    pub fn note_logged(&mut self, subjects: impl Iterator<Item = Subject>) {
        self.reported.extend(subjects);
    }

    /// `None` for what is valid only once.
    fn account(&self, entry: &Entry) -> Option<Account> {
        let is_first = |subject: Subject| subject.0.is_accusation() && !self.reported.contains(&subject);
        Some(match entry {
            Entry::Batch(batch) if batch.signer == self.coordinator && !batch.value.commands.is_empty() => {
                Account::InTurn(batch.signer)
            }
            Entry::Batch(batch) => Account::Futile(batch.signer),
            Entry::Testimony(testimony) => Account::Testimony(testimony.signer),
            Entry::Report(_) if subject_in(entry).is_some_and(is_first) => Account::FirstReports,
            Entry::Report(_) => Account::RepeatedReports,
            _ => Account::Statements(entry.statements()?.0),
        })
    }

    fn rate(&self, account: Account) -> Rate {
        match account {
            Account::EmptyBlocks => EMPTY_BLOCKS,
            Account::InTurn(_) | Account::Futile(_) => FUTILE_BATCHES,
            Account::Testimony(_) => Rate { per_s: TESTIMONY.per_s + self.members, ..TESTIMONY },
            Account::Statements(_) => STATEMENTS,
            Account::Unearned(_) => UNEARNED_STATEMENTS,
            Account::FirstReports => FIRST_REPORTS,
            Account::RepeatedReports => REPEATED_REPORTS,
        }
    }

    fn is_solvent(&self, time_ms: Millis, account: Account) -> bool {
        self.accounts.get(&account).is_none_or(|bucket| bucket.available(time_ms, self.rate(account)) > 0)
    }

    fn debit(&mut self, time_ms: Millis, account: Account, bytes: usize) {
        // Statements share their blocks with many others.
        let block_bytes = if matches!(account, Account::Statements(_)) { 0 } else { BLOCK_BYTES };
        let rate = self.rate(account);
        self.accounts.entry(account).or_default().charge(time_ms, rate, (bytes + block_bytes) as u64);
    }

    pub fn allows_empty_block(&self, time_ms: Millis) -> bool {
        self.is_solvent(time_ms, Account::EmptyBlocks)
    }

    /// Whether this approver would itself propose the entry.
    pub fn wants(&self, time_ms: Millis, entry: &Entry) -> bool {
        let is_wanted = |account| account != Account::RepeatedReports && self.is_solvent(time_ms, account);
        self.account(entry).is_none_or(is_wanted)
    }

    /// Whether it is from a node that has said too much to no effect, and is not mostly receipts that the map awaits.
    pub fn is_uncalled_for(&self, time_ms: Millis, entry: &Entry, map: &Map) -> bool {
        let is_in_debt = |(node, _): &(ProcessId, _)| !self.is_solvent(time_ms, Account::Unearned(*node));
        let Some((node, statements)) = entry.statements().filter(is_in_debt) else { return false };
        let is_awaited =
            |it: &&Statement| matches!(it, Statement::Finished { .. }) && map.would_count(node, it);
        // A receipt that stands many times in one entry counts once.
        let awaited: BTreeSet<_> = statements.iter().filter(is_awaited).map(codec::encode).collect();
        codec::size(entry) > BLOCK_BYTES / 2 + 2 * awaited.iter().map(Vec::len).sum::<usize>()
            || awaited.is_empty()
    }

    /// Pays back the voters of each range in which something has happened. A split that the voters gave up has cost
    /// them all an entry, and is charged to the node that asked for it.
    fn settle_events(&mut self, time_ms: Millis, entries: &[Entry], applied: &Applied, map: &Map) {
        let is_split = |range| {
            applied.orders.iter().any(|it| it.range == range && matches!(it.task, Task::Split { .. }))
        };
        for (node, statements) in entries.iter().filter_map(Entry::statements) {
            for statement in statements {
                if let Statement::WantSplit { range, .. } | Statement::Outgrown { range, .. } = *statement
                    && is_split(range)
                {
                    self.wishers.entry(range).or_insert(node);
                }
            }
        }
        for event in &applied.events {
            let (Event::Finished { range, .. } | Event::Stalled { range, .. } | Event::Adopted(range)) =
                event
            else {
                continue;
            };
            let is_abandoned = matches!(event, Event::Finished { ending: Ending::Abandoned { .. }, .. });
            let wisher = self.wishers.remove(range).filter(|_| is_abandoned);
            for Seat { node, .. } in map.voters(*range) {
                if wisher == Some(node) {
                    self.debit(time_ms, Account::Unearned(node), BLOCK_BYTES);
                } else if let Some(bucket) = self.accounts.get_mut(&Account::Unearned(node)) {
                    bucket.refund(EARNED_BYTES);
                }
            }
        }
    }

    /// Charges for an entry as far as can be done without its verdict.
    pub fn spend(&mut self, time_ms: Millis, entry: &Entry, bytes: usize) {
        if let Some(account) = self.account(entry).filter(|account| !matches!(account, Account::InTurn(_))) {
            self.debit(time_ms, account, bytes);
        }
        self.reported.extend(subject_in(entry));
    }

    /// Whether a proposal's entries, each with its size, stay within their accounts.
    pub fn allows<'a>(&self, time_ms: Millis, mut entries: impl Iterator<Item = (&'a Entry, usize)>) -> bool {
        let mut trial = self.clone();
        entries.all(|(entry, bytes)| {
            let is_solvent = trial.account(entry).is_none_or(|account| trial.is_solvent(time_ms, account));
            trial.spend(time_ms, entry, bytes);
            is_solvent
        })
    }

    /// Charges for the blocks that have led to this map.
    pub fn charge(&mut self, blocks: &[Replayed], map: &Map) {
        for Replayed { block, entries, applied } in blocks {
            let (time_ms, mut verdicts) = (block.certified.header.time_ms, applied.verdicts.iter());
            // A liar's own turns are not held to this account, and must not run up a debt in it.
            if entries.is_empty() && self.allows_empty_block(time_ms) {
                self.debit(time_ms, Account::EmptyBlocks, 0);
            }
            for (entry, encoded) in entries.iter().zip(&block.entries) {
                let verdict = matches!(entry, Entry::Batch(_)).then(|| verdicts.next()).flatten();
                match self.account(entry) {
                    Some(account @ Account::InTurn(_))
                        if verdict.is_some_and(|verdict| verdict.guilty > 0) =>
                    {
                        self.debit(time_ms, account, encoded.len())
                    }
                    _ => self.spend(time_ms, entry, encoded.len()),
                }
                if let Some((node, _)) = entry.statements() {
                    self.debit(time_ms, Account::Unearned(node), encoded.len());
                }
            }
            self.settle_events(time_ms, entries, applied, map);
            let turned = |event: &Event| if let Event::Turned { to, .. } = event { Some(*to) } else { None };
            self.coordinator = applied.events.iter().rev().find_map(turned).unwrap_or(self.coordinator);
        }
        (self.coordinator, self.members) = (map.coordinator(), map.charter().members.len() as u64);
    }
}
