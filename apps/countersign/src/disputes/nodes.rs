//! Puts inquiries to nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use countersign_credentials::Credentials;
use countersign_net::{Heard, Observer};
use countersign_types::dispute::{Disclosure, Inquiry};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Charter, Message, ProcessId, Role};

use crate::backup::DataAccess;
use crate::inspect::{Access, Panel};
use crate::limits::*;
use crate::output::plain;

pub struct Nodes {
    observer: Observer,
    last_id: u64,
}

impl Nodes {
    pub fn connect(access: &Access, panel: &Panel) -> Result<Self> {
        let key = DataAccess::from(access.clone()).key_path(panel, &[Role::Reader])?;
        let Credentials { identity, .. } = Credentials::with_charters(&key, panel.charters().clone())?;
        let observer =
            Observer::new(identity, panel.charter().clone()).context("cannot start the event loop")?;
        Ok(Self { observer, last_id: 0 })
    }

    pub fn charter(&self) -> &Arc<Charter> {
        self.observer.charter()
    }

    /// Gives each node's answer, or why there is none.
    pub fn ask(
        &mut self,
        inquiries: BTreeMap<ProcessId, Inquiry>,
    ) -> BTreeMap<ProcessId, Result<Disclosure, String>> {
        self.observer.forget_earlier();
        self.last_id += 1;
        let mut awaited: Vec<_> = inquiries.keys().copied().collect();
        for (node, inquiry) in inquiries {
            self.observer.send(node, ClientMessage::Inquiry { id: self.last_id, inquiry: Box::new(inquiry) });
        }
        let (mut answers, deadline) = (BTreeMap::new(), Instant::now() + ANSWER_WITHIN);
        while !awaited.is_empty()
            && let Some(heard) = self.observer.hear(deadline)
        {
            let (node, answer) = match heard {
                Heard::Message(node, Message::Client(ClientMessage::Disclosure { id, disclosure }))
                    if id == self.last_id =>
                {
                    (
                        node,
                        if let Disclosure::Refused(why) = *disclosure {
                            Err(plain(&why))
                        } else {
                            Ok(*disclosure)
                        },
                    )
                }
                Heard::LinkDown(node, error) => (node, Err(error.to_string())),
                Heard::Message(..) => continue,
            };
            if let Some(at) = awaited.iter().position(|it| *it == node) {
                answers.insert(awaited.swap_remove(at), answer);
            }
        }
        answers.extend(awaited.into_iter().map(|node| (node, Err("it did not answer in time".into()))));
        answers
    }
}
