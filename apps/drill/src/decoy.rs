//! A router that can be lied to.
//!
//! A router accepts no link, so only its peers, or whoever sits on its network, can tell it anything. The
//! drill therefore runs one more: the real logic, with a router's key, on real links to the cluster. In
//! between it rewrites what arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use countersign_credentials::Credentials;
use countersign_memory::MemoryDisk;
use countersign_net::{Network, now};
use countersign_router::Router;
use countersign_types::command::{Command, Op, Reply, Value};
use countersign_types::disk::DiskError;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::{Bytes, Charter, Failure, Machine, Message, Now, Outbox, Peer, ProcessId, Role};

use crate::rig::Rig;

pub const FALSE_REPLY: Reply = Reply::One(Value::Integer(-7));

#[derive(Clone, Copy)]
pub enum Lie {
    None,
    /// Every node says that this one leads.
    Redirect(ProcessId),
    /// Whichever node leads gives [`FALSE_REPLY`], with the confirmations for the true one or with none.
    Answer {
        keeps_confirmations: bool,
    },
    /// No block gets through, and no report reaches an approver. This approver says that there is nothing
    /// new, and the others' old answers are played again.
    Freeze(ProcessId),
    /// Nothing of the log comes from this approver but what the drill says for it.
    Withhold(ProcessId),
}

pub struct Decoy {
    network: Network,
    pub victim: Victim,
}

pub struct Victim {
    pub router: Router,
    pub lie: Lie,
    /// Each approver's last genuine answer to a poll.
    pub recorded: BTreeMap<ProcessId, ChainMessage>,
    /// The nodes that the router has sent requests to.
    pub asked: BTreeSet<ProcessId>,
    /// The last node whose answer was changed.
    pub liar: Option<ProcessId>,
}

impl Decoy {
    pub fn open(rig: &Rig, lie: Lie) -> Result<Self> {
        let id = rig.charter().with_role(Role::Router).next().context("the charter lists no router")?;
        let start = Credentials { identity: rig.identity(id)?, charters: rig.charters.clone() }.start();
        let network = Network::new(start.identity.clone(), start.charter.clone(), None)?;
        let router = Router::open(start, Box::new(MemoryDisk::new(0).files()), now())?;
        Ok(Self {
            network,
            victim: Victim { router, lie, recorded: BTreeMap::new(), asked: BTreeSet::new(), liar: None },
        })
    }

    /// Keeps one read of `key` under way, as a client would. Returns whether one has just been served.
    pub fn read(&mut self, key: &Bytes) -> Result<bool> {
        Ok(self.repeat(&Command::One(Op::Get { key: key.clone() }))?.is_some())
    }

    /// The same for any command. Returns its reply.
    pub fn repeat(&mut self, command: &Command) -> Result<Option<Reply>> {
        Ok(self.try_once(command)?.and_then(Result::ok))
    }

    /// Sends the command unless one is under way. Returns any result, be it a failure.
    pub fn try_once(&mut self, command: &Command) -> Result<Option<Result<Reply, Failure>>> {
        if self.victim.router.unsettled() == 0 {
            self.victim.router.submit(now(), 0, command.clone());
        }
        self.network.turn(&mut self.victim, Duration::ZERO, &mut |_, _| {})?;
        Ok(self.victim.router.poll_done().map(|(_, result)| result))
    }

    /// Delivers a message as if `from` had sent it.
    pub fn tell(&mut self, from: ProcessId, message: ChainMessage) {
        self.victim.router.handle_message(now(), from.into(), message.into(), self.network.outbox());
    }

    pub fn is_fresh(&self) -> bool {
        self.victim.router.chain().is_fresh(now())
    }
}

impl Victim {
    fn rewrite(&mut self, from: ProcessId, mut message: Message) -> Option<Message> {
        match (self.lie, &mut message) {
            (Lie::Redirect(to), Message::Client(ClientMessage::Responses { responses, .. })) => {
                let redirect = |response| Response { outcome: Outcome::NotLeader(Some(to)), ..response };
                *responses = responses.iter().map(redirect).collect();
            }
            (
                Lie::Answer { keeps_confirmations },
                Message::Client(ClientMessage::Responses { responses, .. }),
            ) => {
                let falsify = |Response { number, outcome }| {
                    let kept = |all| if keeps_confirmations { all } else { Default::default() };
                    let outcome = match outcome {
                        Outcome::Done(_, all) => Outcome::Done(FALSE_REPLY, kept(all)),
                        Outcome::DoneAt(_, all, stamp) => Outcome::DoneAt(FALSE_REPLY, kept(all), stamp),
                        Outcome::Claim(_, basis) => Outcome::Claim(FALSE_REPLY, basis),
                        other => return Response { number, outcome: other },
                    };
                    self.liar = Some(from);
                    Response { number, outcome }
                };
                *responses = responses.iter().map(falsify).collect();
            }
            (Lie::Freeze(liar), Message::Chain(ChainMessage::Fresh { head, .. })) if from == liar => {
                *head = self.router.chain().head();
            }
            (Lie::Freeze(_), Message::Chain(answer @ ChainMessage::Fresh { .. })) => {
                *answer = self.recorded.get(&from)?.clone();
            }
            (Lie::Freeze(_), Message::Chain(_)) => return None,
            (Lie::Withhold(liar), Message::Chain(_)) if from == liar => return None,
            (_, Message::Chain(answer @ ChainMessage::Fresh { .. })) => {
                _ = self.recorded.insert(from, answer.clone())
            }
            _ => {}
        }
        Some(message)
    }
}

impl Machine for Victim {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        if let Some(message) = self.rewrite(from.id, message) {
            self.router.handle_message(now, from, message, out);
        }
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.router.handle_link_down(now, peer, out);
    }

    fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        self.router.handle_tick(now, out);
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.router.flush(now, out)?;
        out.messages.retain(|(to, message)| match (self.lie, message) {
            (Lie::Freeze(_), Message::Chain(ChainMessage::Notices(_))) => {
                self.router.charter().role(to.id) != Some(Role::Approver)
            }
            (_, Message::Client(ClientMessage::Requests { .. } | ClientMessage::Writes { .. })) => {
                self.asked.insert(to.id);
                true
            }
            _ => true,
        });
        Ok(())
    }

    fn charter(&self) -> &Arc<Charter> {
        self.router.charter()
    }
}
