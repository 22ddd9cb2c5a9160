//! This node's part in recording starts: as a witness of its peers', and as the subject of its own.

use countersign_types::block::QUORUM;
use countersign_types::starts::{Confirmations, Records, Register, StartId};
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Charter, Outbox, Peer, ProcessId, Role};

pub struct Starts {
    register: Register,
    own: Confirmations,
    /// A quorum of approvers have recorded this start, so no earlier stop can be vouched for again.
    pub is_announced: bool,
    /// A quorum have recorded it as the first after the disk's clean stop.
    is_vouched: bool,
}

impl Starts {
    /// `stop` is the start whose clean stop the disk ends in, with what that had witnessed.
    pub fn new(id: StartId, stop: Option<(StartId, Records)>) -> Self {
        let (stopped, witnessed) = stop.unzip();
        Self {
            register: Register::new(id, witnessed.unwrap_or_default()),
            own: Confirmations::new(id, stopped),
            is_announced: false,
            is_vouched: false,
        }
    }

    pub fn id(&self) -> StartId {
        self.own.id()
    }

    pub fn into_witnessed(self) -> Records {
        self.register.into_records()
    }

    pub fn is_known_to(&self, node: ProcessId) -> bool {
        self.is_announced || self.own.has_recorded(node)
    }

    pub fn is_vouched_by(&self, node: ProcessId) -> bool {
        self.is_vouched && self.own.vouches(node)
    }

    /// Looks at a message from a node or an approver. Returns whether it concerns nothing else.
    pub fn handle(
        &mut self,
        from: Peer,
        message: &HealthMessage,
        charter: &Charter,
        out: &mut Outbox,
    ) -> bool {
        use HealthMessage::{HeartbeatAck, LastStarts, NewStart, Ping, Pong};
        let answer = match *message {
            Ping { nonce, .. } => self.register.challenge(from.id, nonce).map(LastStarts),
            NewStart(start) => self.register.record(from.id, start).map(LastStarts),
            Pong { .. } | HeartbeatAck { .. } => self.own.reminder(from.id).map(NewStart),
            LastStarts(known) => {
                let answer = self.own.hear(from.id, known);
                let count = |has: fn(&Confirmations, ProcessId) -> bool| {
                    charter.with_role(Role::Approver).filter(|&approver| has(&self.own, approver)).count()
                };
                self.is_announced |= count(Confirmations::has_recorded) >= QUORUM;
                self.is_vouched |= count(Confirmations::vouches) >= QUORUM;
                answer.map(NewStart)
            }
            _ => None,
        };
        out.send_any(from, answer);
        matches!(message, NewStart(_) | LastStarts(_))
    }
}
