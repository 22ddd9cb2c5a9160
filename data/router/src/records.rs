//! What a router or a feeder has the command log record for auditors: each change to its users, and the user behind each purge.
//!
//! Nothing here waits for the disk, since its thread also accepts clients and follows the log.

use std::collections::BTreeMap;

use countersign_chain::{Acts, ChainClient, Saved};
use countersign_types::acts::{Act, ActKind, Record};
use countersign_types::order::DatedStatements;
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Hash, Millis, Now, Outbox, Span};
use serde::{Deserialize, Serialize};

use crate::Router;
use crate::limits::{MAX_RECORDED_TEXT_BYTES, MAX_WAITING_USERS, RECORD_REPEAT_MS, RECORD_SPACING_MS};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// In words.
    pub rights: String,
    /// Shows when the password changes. It never leaves the router.
    pub password: Hash,
}

/// By the users' names.
pub type Accounts = BTreeMap<String, Account>;

/// It belongs to the one [`Router`] of a process that follows the log.
pub struct Records {
    acts: Acts,
    /// The users as the acts so far describe them. `None` in a new folder.
    described: Saved<Option<Accounts>>,
    /// The users in force, until acts describe them.
    undescribed: Option<Accounts>,
    /// It leaves once it is saved. After a crash the router would otherwise give other acts its number.
    unsent: Option<Record>,
    sent_ms: Option<Millis>,
    /// Of its last message. Each must have a higher one, after a restart too.
    part: u32,
}

fn chain(router: &mut Router) -> &mut ChainClient {
    router.chain.followed_mut().expect("a sibling keeps no records")
}

fn is_recorded(chain: &ChainClient) -> bool {
    chain.charter().records_users_of(chain.identity().id)
}

impl Records {
    pub fn open(router: &mut Router, users: Accounts, now: Now) -> Self {
        let files = chain(router).files();
        let (acts, described) = (Acts::open(files), Saved::open(files, "users"));
        Self {
            acts,
            described,
            undescribed: Some(users),
            unsent: None,
            sent_ms: None,
            part: now.unix_ms as u32,
        }
    }

    pub fn set_users(&mut self, users: Accounts) {
        self.undescribed = Some(users);
    }

    /// Whether all that has been noted is on disk.
    pub fn are_saved(&mut self, router: &mut Router) -> bool {
        self.acts.are_durable(chain(router).files())
    }

    /// These users' purges may be sent once they [are saved](Self::are_saved).
    pub fn note_purges(&mut self, router: &mut Router, purges: Vec<(String, Span)>, now: Now) {
        self.note(
            chain(router),
            purges.into_iter().map(|(user, span)| ActKind::AskedPurge { user, span }),
            now,
        );
    }

    fn note(&mut self, chain: &mut ChainClient, kinds: impl Iterator<Item = ActKind>, now: Now) {
        if is_recorded(chain) {
            kinds.for_each(|kind| self.acts.note(Act { kind, ranges: [].into() }, now, chain));
            self.acts.save(chain.files());
        }
    }

    pub fn turn(&mut self, router: &mut Router, now: Now, out: &mut Outbox) {
        let chain = chain(router);
        let can_describe = is_recorded(chain) && self.acts.waiting() < MAX_WAITING_USERS;
        let users = self.undescribed.take_if(|_| can_describe);
        if let Some(users) = users.filter(|users| self.described.as_ref() != Some(users)) {
            self.note(chain, changes(self.described.as_ref(), &users).into_iter(), now);
            *self.described.change() = Some(users);
        }
        // If a crash comes between the two, the next start only records the same again.
        if self.acts.are_durable(chain.files()) {
            self.described.save(chain.files());
        }
        self.acts.save_if_due(now, chain.files());
        self.acts.report_delay(now, chain);
        let quiet_ms = self.sent_ms.map_or(Millis::MAX, |at| now.steady_ms - at);
        // The log would take a message that names an old head for a replay.
        if quiet_ms < RECORD_SPACING_MS || !chain.is_fresh(now) {
            self.unsent = None;
            return;
        }
        self.unsent =
            self.unsent.take().or_else(|| self.acts.offer(quiet_ms >= RECORD_REPEAT_MS, now, chain));
        if let Some(record) = self.unsent.take_if(|_| self.acts.are_durable(chain.files())) {
            (self.sent_ms, self.part) = (Some(now.steady_ms), self.part.wrapping_add(1));
            let dated = DatedStatements {
                head: chain.head(),
                part: self.part,
                statements: Vec::new(),
                record: Some(record),
            };
            chain.tell_approvers(ControlMessage::DatedStatements(chain.identity().sign(dated)), out);
        }
    }

    /// Call it before a clean stop.
    pub fn save(&mut self, router: &mut Router) {
        self.acts.save(chain(router).files());
    }
}

/// An act that no message could hold would keep all later ones out of the log.
fn bounded(text: &str) -> String {
    match text.split_at(text.floor_char_boundary(MAX_RECORDED_TEXT_BYTES)) {
        (whole, "") => whole.to_owned(),
        (start, rest) => {
            format!("{start}... and {} more bytes, with the hash {}", rest.len(), Hash::of("recorded", rest))
        }
    }
}

fn changes(was: Option<&Accounts>, users: &Accounts) -> Vec<ActKind> {
    let mut acts = Vec::from_iter(was.is_none().then_some(ActKind::Users { count: users.len() as u32 }));
    let removed = was.into_iter().flat_map(Accounts::keys).filter(|name| !users.contains_key(*name));
    for name in removed.chain(users.keys()) {
        let (old, new) = (was.and_then(|was| was.get(name)), users.get(name));
        acts.extend((old != new).then(|| ActKind::User {
            name: bounded(name),
            rights: new.map(|it| bounded(&it.rights)),
            is_new: old.is_none(),
            has_new_password: old.zip(new).is_some_and(|(old, new)| old.password != new.password),
        }));
    }
    acts
}
