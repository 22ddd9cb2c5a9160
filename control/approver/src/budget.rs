//! The ceiling on the log's growth.
//!
//! The rules bound what changes the map. Everything else that a block can hold is charged here to an account
//! that refills with block time: empty blocks, batches that can achieve nothing, testimony, statements and reports.
//! An approver pools, proposes and prevotes nothing from an account that is in debt. Since every block needs two
//! honest votes, one lying approver cannot get round that.
//!
//! This is no rule of validity. An approver that has just started has full accounts and may differ from the others,
//! so a block that three have prevoted is accepted regardless.

use std::collections::{BTreeMap, BTreeSet};

use countersign_chain::Replayed;
use countersign_rules::{Entry, Event, Map};
use countersign_types::rate::{Bucket, Rate};
use countersign_types::report::{Kind, Notice};
use countersign_types::{Millis, ProcessId, Signed, codec};

use crate::limits::{
    BLOCK_BYTES, EMPTY_BLOCKS, FIRST_REPORTS, FUTILE_BATCHES, REPEATED_REPORTS, STATEMENTS, TESTIMONY,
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
    FirstReports,
    RepeatedReports,
}

#[derive(Clone)]
pub struct Budget {
    accounts: BTreeMap<Account, Bucket>,
    /// The accusations that the log holds.
    reported: BTreeSet<Subject>,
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
        Self { accounts: BTreeMap::new(), reported, coordinator, members }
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
            Entry::Statements(statements) => Account::Statements(statements.signer),
            Entry::Report(_) if subject_in(entry).is_some_and(is_first) => Account::FirstReports,
            Entry::Report(_) => Account::RepeatedReports,
            _ => return None,
        })
    }

    fn rate(&self, account: Account) -> Rate {
        match account {
            Account::EmptyBlocks => EMPTY_BLOCKS,
            Account::InTurn(_) | Account::Futile(_) => FUTILE_BATCHES,
            Account::Testimony(_) => Rate { per_s: TESTIMONY.per_s + self.members, ..TESTIMONY },
            Account::Statements(_) => STATEMENTS,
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
            let (time_ms, mut verdicts) = (block.seal.header.time_ms, applied.verdicts.iter());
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
            }
            let turned = |event: &Event| if let Event::Turned { to, .. } = event { Some(*to) } else { None };
            self.coordinator = applied.events.iter().rev().find_map(turned).unwrap_or(self.coordinator);
        }
        (self.coordinator, self.members) = (map.coordinator(), map.charter().members.len() as u64);
    }
}
