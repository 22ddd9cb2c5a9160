//! `CLIENT LIST`. Each connection that has logged in keeps a card where all threads can read it.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use countersign_types::{Bytes, Millis};

use super::lock;
use crate::frame::{Frame, Protocol};
use crate::request::CommandId;
use crate::user::User;

#[derive(Debug)]
pub(crate) struct Details {
    pub(crate) user: Arc<User>,
    pub(crate) address: Option<SocketAddr>,
    pub(crate) name: Option<Bytes>,
    pub(crate) protocol: Protocol,
    pub(crate) connected_ms: Millis,
    pub(crate) read_ms: Millis,
    pub(crate) command: Option<CommandId>,
    pub(crate) is_in_transaction: bool,
    pub(crate) is_owed: bool,
    pub(crate) bytes: usize,
}

impl Details {
    /// Fields that Valkey also has keep its names.
    fn describe(&self, id: i64, now_ms: Millis, text: &mut String) {
        let Self { user, bytes, .. } = self;
        let address = self.address.map(|it| it.to_string()).unwrap_or_default();
        let name = String::from_utf8_lossy(self.name.as_deref().unwrap_or_default());
        let [age, idle] = [self.connected_ms, self.read_ms].map(|ms| now_ms.saturating_sub(ms) / 1_000);
        let flags = match (self.is_owed, self.is_in_transaction) {
            (true, _) => 'b',
            (false, true) => 'x',
            (false, false) => 'N',
        };
        let (command, protocol) = (self.command.map_or("NULL", CommandId::name), self.protocol as u8);
        // Clients split the line at its spaces.
        let (user, background) = (user.name.replace(char::is_whitespace, "_"), u8::from(user.background));
        writeln!(
            text,
            "id={id} addr={address} name={name} age={age} idle={idle} flags={flags} db=0 tot-mem={bytes} \
             cmd={command} user={user} resp={protocol} background={background}"
        )
        .expect("a String accepts every write");
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Clients(Arc<Mutex<BTreeMap<i64, Arc<Mutex<Details>>>>>);

/// Its connection is listed until it is dropped.
#[derive(Debug)]
pub(crate) struct Card {
    id: i64,
    details: Arc<Mutex<Details>>,
    clients: Clients,
}

impl Card {
    pub(crate) fn update(&self, details: Details) {
        *lock(&self.details) = details;
    }
}

impl Drop for Card {
    fn drop(&mut self) {
        lock(&self.clients.0).remove(&self.id);
    }
}

impl Clients {
    pub(crate) fn add(&self, id: i64, details: Details) -> Card {
        let details = Arc::new(Mutex::new(details));
        lock(&self.0).insert(id, details.clone());
        Card { id, details, clients: self.clone() }
    }

    pub(super) fn list(&self, viewer: &User, ids: Option<&[i64]>, now_ms: Millis) -> Frame {
        let cards: Vec<_> = match (lock(&self.0), ids) {
            (all, Some(ids)) => ids.iter().filter_map(|id| Some((*id, all.get(id)?.clone()))).collect(),
            (all, None) => all.iter().map(|(id, details)| (*id, details.clone())).collect(),
        };
        let mut text = String::new();
        for (id, details) in cards {
            let details = lock(&details);
            if viewer.sees_all() || viewer.name == details.user.name {
                details.describe(id, now_ms, &mut text);
            }
        }
        Frame::Verbatim(text)
    }
}
