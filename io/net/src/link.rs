//! One link: its stage, its queues, and the check that it still carries traffic.
//!
//! TCP takes minutes to give up on a path that swallows packets, and retries ever more slowly meanwhile. So
//! a link that sends again after a silence adds a probe to that same write, and closes if nothing comes
//! back. An exchange of requests and replies never causes an extra packet, and neither does an idle link.

use std::net::{IpAddr, SocketAddr};

use countersign_types::wire::policy::Channel;
use countersign_types::{Build, Message, Millis, Peer};

use crate::LinkError;
use crate::congestion::Congestion;
use crate::frame::{self, Incoming, Outgoing};
use crate::greeting::{Greeting, Stamp};
use crate::limits::{ANSWER_WITHIN_MS, PROBE_AFTER_MS, PROBE_IDLE_GUEST_MS};
use crate::links::Spaced;
use crate::stream::Stream;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// To be dialled once the deadline comes.
    Waiting,
    Resolving,
    Connecting,
    /// We dialled, and TLS is under way.
    Securing,
    AwaitingWelcome,
    /// The other end dialled, and has not yet said who it is.
    AwaitingHello,
    /// The other end dialled, was refused or lost to another connection, and is left to hang up.
    Parked,
    Open,
}

pub(crate) struct Connection {
    pub stream: Stream,
    pub address: SocketAddr,
}

pub(crate) struct Link {
    /// Unknown until a stranger's hello has been accepted.
    pub peer: Option<Peer>,
    pub stage: Stage,
    /// When the present stage, or the wait for a probe's answer, is over.
    pub deadline: Option<Millis>,
    /// From the other end's greeting.
    pub stamp: Stamp,
    /// From the other end to this one, once the link is open.
    pub channel: Option<Channel>,
    pub build: Option<Build>,
    /// A bit for each seat but the first that a message has come with.
    pub heard_seats: u16,
    pub connection: Option<Connection>,
    /// The addresses that this dial has yet to try, the next one last.
    pub untried: Vec<SocketAddr>,
    /// Messages cannot be encoded before the two ends have agreed on a protocol, so until then they wait here, with their seats.
    pub early: Vec<(u8, Message)>,
    pub early_bytes: usize,
    pub outgoing: Outgoing,
    pub incoming: Incoming,
    /// Whether the link is already listed for reading, and for writing.
    pub listed_to_read: bool,
    pub listed_to_write: bool,
    /// The last round in which it was read.
    pub read_in_round: u32,
    pub spaced: Spaced,
    pub congestion: Congestion,
    pub owes_answer: bool,
    /// Its process may have been succeeded.
    pub wants_probe: bool,
    /// What its key's account shows it as holding.
    pub counted_bytes: usize,
    /// When it was first made to wait, since all that it had sent was last read.
    pub behind_since: Option<Millis>,
    /// The first write since the other end was last heard.
    unanswered_since: Option<Millis>,
    pub heard_at: Millis,
    /// The host of another process that has opened a link with the same key, and when.
    pub rival: Option<(IpAddr, Millis)>,
    /// The same, once this one has been heard again, and is asked whether it still runs.
    pub likely_rival: Option<IpAddr>,
}

impl Link {
    pub fn new(stage: Stage, deadline: Millis) -> Self {
        Self {
            peer: None,
            stage,
            deadline: Some(deadline),
            stamp: Stamp::default(),
            channel: None,
            build: None,
            heard_seats: 0,
            connection: None,
            untried: Vec::new(),
            early: Vec::new(),
            early_bytes: 0,
            outgoing: Outgoing::default(),
            incoming: Incoming::default(),
            listed_to_read: false,
            listed_to_write: false,
            read_in_round: 0,
            spaced: Spaced::default(),
            congestion: Congestion::default(),
            owes_answer: false,
            wants_probe: false,
            counted_bytes: 0,
            behind_since: None,
            unanswered_since: None,
            heard_at: 0,
            rival: None,
            likely_rival: None,
        }
    }

    pub fn is_open(&self) -> bool {
        self.stage == Stage::Open
    }

    pub fn enter(&mut self, stage: Stage, deadline: Millis) {
        (self.stage, self.deadline) = (stage, Some(deadline));
    }

    pub fn open(&mut self, stamp: Stamp, channel: Channel, now: Millis) {
        (self.stage, self.stamp, self.channel) = (Stage::Open, stamp, Some(channel));
        self.hear(now);
    }

    pub fn hear(&mut self, now: Millis) {
        (self.deadline, self.unanswered_since, self.heard_at) = (None, None, now);
    }

    pub fn is_idle_guest(&self, now: Millis) -> bool {
        self.peer.is_some_and(|peer| peer.guest != 0) && now >= self.heard_at + PROBE_IDLE_GUEST_MS
    }

    pub fn stream(&self) -> Option<&Stream> {
        self.connection.as_ref().map(|connection| &connection.stream)
    }

    pub fn greet(&mut self, greeting: &Greeting) -> Result<(), LinkError> {
        self.connection.as_mut().ok_or(LinkError::Closed)?.stream.send(&[&greeting.to_frame()]).map(drop)
    }

    pub fn can_read(&self) -> bool {
        self.incoming.has_whole_frame() || self.stream().is_some_and(Stream::is_readable)
    }

    /// Whether a call to [`Self::write`] would get anything out.
    pub fn can_write(&self) -> bool {
        let has_frames = self.is_open() && (self.owes_answer || self.outgoing.held_bytes() > 0);
        self.stream().is_some_and(|stream| stream.is_writable() && (has_frames || stream.has_unsent()))
    }

    /// Writes one burst.
    pub fn write(&mut self, now: Millis) -> Result<(), LinkError> {
        let (open, idle) = (self.is_open(), self.is_idle_guest(now));
        let Some(Connection { stream, .. }) = &mut self.connection else { return Ok(()) };
        let has_room = stream.resume()?;
        if !open {
            return Ok(());
        }

        let mut signals = Vec::new();
        let has_messages = self.outgoing.held_bytes() > 0;
        let ignored = has_messages && now >= *self.unanswered_since.get_or_insert(now) + PROBE_AFTER_MS;
        if (std::mem::take(&mut self.wants_probe) || ignored || idle) && self.deadline.is_none() {
            self.deadline = Some(now + ANSWER_WITHIN_MS);
            frame::put(&mut signals, frame::PROBE, &[]);
        }
        if !has_room {
            return stream.send(&[&signals]).map(drop);
        }
        if std::mem::take(&mut self.owes_answer) {
            frame::put(&mut signals, frame::ANSWER, &[]);
        }
        if let Some(is_congested) = self.congestion.prepare_write(&mut signals, now) {
            stream.socket.set_nodelay(!is_congested)?;
        }
        self.outgoing
            .take_burst(|[urgent, normal, bulk]| stream.send(&[&signals, urgent, normal, bulk]))
            .map(drop)
    }

    pub fn held_bytes(&self) -> usize {
        let in_stream = self.stream().map_or(0, Stream::held_bytes);
        self.early_bytes + self.outgoing.held_bytes() + self.incoming.held_bytes() + in_stream
    }
}
