//! Puts inquiries to nodes.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use countersign_credentials::Credentials;
use countersign_net::{Heard, Observer};
use countersign_types::dispute::{Disclosure, Inquiry};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Charter, Message, ProcessId, Role};

use super::{Access, Panel};
use crate::limits::*;
use crate::output::plain;

pub struct Nodes {
    observer: Observer,
    last_id: u64,
}

impl Nodes {
    pub fn connect(access: &Access, panel: &Panel) -> Result<Self> {
        Self::with_key(&access.data_key_path(panel, &[Role::Reader])?, panel)
    }

    pub fn with_key(key: &Path, panel: &Panel) -> Result<Self> {
        let Credentials { identity, .. } = Credentials::with_charters(key, panel.charters().clone())?;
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
        self.last_id += 1;
        let id = self.last_id;
        let message =
            |(node, inquiry)| (node, ClientMessage::Inquiry { id, inquiry: Box::new(inquiry) }.into());
        self.exchange(inquiries.into_iter().map(message).collect(), |_, message| match message {
            Message::Client(ClientMessage::Disclosure { id: of, disclosure }) if of == id => {
                match *disclosure {
                    Disclosure::Refused(why) => Some(Err(plain(&why))),
                    disclosure => Some(Ok(disclosure)),
                }
            }
            _ => None,
        })
    }

    /// The same for any questions. `read` gives `None` for a message that is no answer.
    pub fn exchange<T>(
        &mut self,
        questions: BTreeMap<ProcessId, Message>,
        read: impl Fn(ProcessId, Message) -> Option<Result<T, String>>,
    ) -> BTreeMap<ProcessId, Result<T, String>> {
        self.observer.forget_earlier();
        let message = |node| questions[&node].clone();
        questions.keys().for_each(|&node| self.observer.send(node, message(node)));
        let mut awaited: BTreeMap<_, _> =
            questions.keys().map(|&node| (node, "it did not answer in time".to_owned())).collect();
        let (mut answers, deadline) = (BTreeMap::new(), Instant::now() + ANSWER_WITHIN);
        while !awaited.is_empty()
            && let Some(heard) = self.observer.hear(deadline)
        {
            let (node, answer) = match heard {
                Heard::Message(node, message) => match read(node, message) {
                    Some(answer) => (node, answer),
                    None => continue,
                },
                // Until some node has answered there is nothing to show, and this one may be starting.
                Heard::LinkDown(node, error) if answers.is_empty() && awaited.contains_key(&node) => {
                    awaited.insert(node, error.to_string());
                    self.observer.send(node, message(node));
                    continue;
                }
                Heard::LinkDown(node, error) => (node, Err(error.to_string())),
            };
            if awaited.remove(&node).is_some() {
                answers.insert(node, answer);
            }
        }
        answers.extend(awaited.into_iter().map(|(node, why)| (node, Err(why))));
        answers
    }
}
