//! The bytes inside TLS: frames of a kind byte, a little-endian 16-bit length and a payload.
//!
//! A message begins a frame with its own kind and length, by which it is judged before any of it is kept. A long one
//! goes on in further frames. Each lane's frames stay in order, but the lanes interleave, so a ping waits for one
//! burst of a snapshot and not for all of it.

use bytes::{Buf, BufMut, BytesMut};
use byteview::{Builder, ByteView};
use countersign_types::wire::policy::{Admitted, Breach, Channel};
use countersign_types::wire::{Lane, Protocol};
use countersign_types::{Message, codec};

use crate::LinkError;
use crate::limits::{BURST_BYTES, LANE_BYTES, SEATS};

const HEADER_BYTES: usize = 3;
const MAX_PAYLOAD_BYTES: usize = 16 << 10;
/// A message's kind, and its length in 32 bits.
const LABEL_BYTES: usize = 5;
const LANES: usize = LANE_BYTES.len();

pub(crate) const GREETING: u8 = 0;
/// Asks for any frame in return.
pub(crate) const PROBE: u8 = 1;
pub(crate) const ANSWER: u8 = 2;
/// Says that the answer to a probe was late.
pub(crate) const CONGESTED: u8 = 3;
/// Plus the lane: all or part of a message.
const PART: u8 = 4;
/// Says that operators have signed the upgrade to this release. Only the newest protocol has it.
const UPGRADED: u8 = PART + LANES as u8;
/// Has a lane and a [seat](crate::seats), which that lane's messages have from here on. Only the newest protocol has it.
const SEAT: u8 = UPGRADED + 1;

pub(crate) fn put(to: &mut impl BufMut, kind: u8, payload: &[u8]) {
    to.put_u8(kind);
    to.put_u16_le(payload.len() as u16);
    to.put_slice(payload);
}

/// Takes the first frame off `bytes`, if it is whole.
fn split<'a>(bytes: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let (&[kind, low, high], rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let (payload, rest) = rest.split_at_checked(u16::from_le_bytes([low, high]).into())?;
    *bytes = rest;
    Some((kind, payload))
}

/// Frames that wait for the socket.
#[derive(Default)]
pub(crate) struct Outgoing {
    lanes: [BytesMut; LANES],
    /// That of each lane's last message.
    seats: [u8; LANES],
    /// A bit for each seat that has had a message for the link.
    pub used_seats: u16,
    has_announced_upgrade: bool,
}

impl Outgoing {
    /// Once, and ahead of every message that is queued later.
    pub fn announce_upgrade(&mut self) {
        if !std::mem::replace(&mut self.has_announced_upgrade, true) {
            put(&mut self.lanes[Lane::Liveness as usize], UPGRADED, &[]);
        }
    }

    /// Each seat brings as much room as a link of its own would have.
    pub fn has_room(&self, lane: Lane) -> bool {
        self.lanes[lane as usize].len() < LANE_BYTES[lane as usize] * self.used_seats.count_ones() as usize
    }

    /// Says which seat the lane's next messages have.
    pub fn seat(&mut self, lane: Lane, seat: u8) {
        if std::mem::replace(&mut self.seats[lane as usize], seat) != seat {
            put(&mut self.lanes[lane as usize], SEAT, &[lane as u8, seat]);
        }
    }

    /// Encodes a message straight into frames, and returns its length. One that the other end would hold against
    /// this process is not sent.
    pub fn push(&mut self, protocol: Protocol, message: &Message) -> Result<usize, Breach> {
        let (kind, lane, spelled) = (message.kind(), message.lane(), protocol.spell(message));
        let bytes = codec::size(&spelled);
        if bytes > kind.max_bytes() {
            return Err(Breach::TooLarge { kind, bytes });
        }
        let (queue, left) = (&mut self.lanes[lane as usize], LABEL_BYTES + bytes);
        queue.reserve(left + left.div_ceil(MAX_PAYLOAD_BYTES) * HEADER_BYTES);
        let label = (kind as u8, (bytes as u32).to_le_bytes());
        codec::encode_into(&(label, spelled), &mut Framer { queue, lane, left, left_in_frame: 0 });
        Ok(bytes)
    }

    /// Gives `send` as many whole frames as make a burst, most urgent lane first, where they lie.
    pub fn take_burst<R>(&mut self, send: impl FnOnce([&[u8]; LANES]) -> R) -> R {
        let mut room = BURST_BYTES;
        let parts = self.lanes.each_ref().map(|queue| {
            let fitting = queue.len().min(room);
            let mut rest = &queue[..fitting];
            room -= fitting;
            while split(&mut rest).is_some() {}
            &queue[..fitting - rest.len()]
        });
        let (lengths, sent) = (parts.map(<[u8]>::len), send(parts));
        for (queue, length) in self.lanes.iter_mut().zip(lengths).filter(|(_, length)| *length > 0) {
            // The memory goes too: most links are idle most of the time.
            if length == queue.len() { *queue = BytesMut::new() } else { queue.advance(length) }
        }
        sent
    }

    pub fn held_bytes(&self) -> usize {
        self.lanes.iter().map(BytesMut::len).sum()
    }
}

/// Cuts one message into frames as it is written.
struct Framer<'a> {
    queue: &'a mut BytesMut,
    lane: Lane,
    left: usize,
    left_in_frame: usize,
}

impl codec::Append for Framer<'_> {
    fn push(&mut self, byte: u8) {
        self.extend(&[byte]);
    }

    fn extend(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.left_in_frame == 0 {
                self.left_in_frame = self.left.min(MAX_PAYLOAD_BYTES);
                self.left -= self.left_in_frame;
                self.queue.put_u8(PART + self.lane as u8);
                self.queue.put_u16_le(self.left_in_frame as u16);
            }
            let (taken, rest) = bytes.split_at(bytes.len().min(self.left_in_frame));
            self.queue.extend_from_slice(taken);
            (self.left_in_frame, bytes) = (self.left_in_frame - taken.len(), rest);
        }
    }
}

#[expect(clippy::large_enum_variant, reason = "nearly every frame is a message, and is handled at once")]
pub(crate) enum Frame<'a> {
    Greeting(&'a [u8]),
    Probe,
    Answer,
    Congested,
    Upgraded,
    /// With its seat.
    Message(u8, Message),
    Refused(Breach),
}

/// A message of which only a part has come.
#[derive(Default)]
struct Unfinished {
    seat: u8,
    missing_bytes: usize,
    /// `None` if it was refused, and is being skipped.
    kept: Option<(Admitted, Builder)>,
}

/// What has arrived and has not been handled.
#[derive(Default)]
pub(crate) struct Incoming {
    rest: Vec<u8>,
    lanes: [Unfinished; LANES],
}

impl Incoming {
    /// Starts `plain` with what was last [kept](Self::keep).
    pub fn resume(&self, plain: &mut Vec<u8>) {
        plain.clear();
        plain.extend_from_slice(&self.rest);
    }

    pub fn keep(&mut self, rest: &[u8]) {
        self.rest = rest.to_vec();
    }

    pub fn has_whole_frame(&self) -> bool {
        split(&mut &self.rest[..]).is_some()
    }

    /// Takes the next frame that needs handling off `plain`. Until a link has a `channel`, its other end is a
    /// stranger who may send nothing but a greeting.
    pub fn next<'a>(
        &mut self,
        plain: &mut &'a [u8],
        channel: Option<Channel>,
    ) -> Result<Option<Frame<'a>>, LinkError> {
        while let Some((kind, payload)) = split(plain) {
            let frame = match (kind, channel) {
                (GREETING, None) => Some(Frame::Greeting(payload)),
                (GREETING, _) | (_, None) => {
                    return Err(LinkError::Protocol("a link begins with exactly one greeting"));
                }
                (PROBE, _) => Some(Frame::Probe),
                (ANSWER, _) => Some(Frame::Answer),
                (CONGESTED, _) => Some(Frame::Congested),
                (UPGRADED, _) => Some(Frame::Upgraded),
                (SEAT, _) => match *payload {
                    [lane, seat] if usize::from(lane) < LANES && usize::from(seat) < SEATS => {
                        self.lanes[usize::from(lane)].seat = seat;
                        None
                    }
                    _ => return Err(LinkError::Protocol("an unknown seat")),
                },
                (_, Some(channel)) => {
                    let lane = self.lanes.get_mut(usize::from(kind.wrapping_sub(PART)));
                    lane.ok_or(LinkError::Protocol("an unknown kind of frame"))?.add(payload, channel)?
                }
            };
            if frame.is_some() {
                return Ok(frame);
            }
        }
        Ok(None)
    }

    pub fn held_bytes(&self) -> usize {
        let kept = self.lanes.iter().filter_map(|lane| lane.kept.as_ref());
        self.rest.len() + kept.map(|(_, bytes)| bytes.len()).sum::<usize>()
    }
}

impl Unfinished {
    fn add(&mut self, mut part: &[u8], channel: Channel) -> Result<Option<Frame<'static>>, LinkError> {
        let mut verdict = None;
        if self.missing_bytes == 0 {
            let (&[kind, ref length @ ..], body) = part
                .split_first_chunk::<LABEL_BYTES>()
                .ok_or(LinkError::Protocol("an unlabelled message"))?;
            (part, self.missing_bytes) = (body, u32::from_le_bytes(*length) as usize);
            verdict = Some(channel.admit(kind, self.missing_bytes));
        }
        let missing_bytes = self.missing_bytes.checked_sub(part.len());
        self.missing_bytes = missing_bytes.ok_or(LinkError::Protocol("a message longer than its label"))?;

        match verdict {
            Some(Err(breach)) => return Ok(Some(Frame::Refused(breach))),
            // Decoding makes the one copy.
            Some(Ok(admitted)) if self.missing_bytes == 0 => {
                return Ok(Some(self.frame(admitted.decode(part))));
            }
            Some(Ok(admitted)) => {
                self.kept = Some((admitted, ByteView::builder(part.len() + self.missing_bytes)))
            }
            None => {}
        }
        if let Some((_, bytes)) = &mut self.kept {
            let end = bytes.len() - self.missing_bytes;
            bytes[end - part.len()..end].copy_from_slice(part);
        }
        let whole = self.kept.take_if(|_| self.missing_bytes == 0);
        Ok(whole.map(|(admitted, bytes)| self.frame(admitted.decode_in_place(&bytes.freeze().into()))))
    }

    fn frame(&self, decoded: Result<Message, Breach>) -> Frame<'static> {
        decoded.map_or_else(Frame::Refused, |message| Frame::Message(self.seat, message))
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::Role;
    use countersign_types::block::Head;
    use countersign_types::wire::chain::ChainMessage;
    use countersign_types::wire::control::{ControlMessage, Question};
    use countersign_types::wire::image::Piece;
    use countersign_types::wire::policy::MessageKind;
    use countersign_types::wire::raft::Position;
    use countersign_types::wire::replica::{ReplicaMessage, Summary};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::greeting::Greeting;

    const NODES: Channel = Channel { from: Role::Node, to: Role::Node, protocol: Protocol::NEWEST };

    type Received = Vec<Result<Vec<u8>, Breach>>;

    /// The encodings of the messages in `stream`, were it to arrive in reads of `read_bytes`, and the most that
    /// was held meanwhile.
    fn receive(
        stream: &[u8],
        read_bytes: usize,
        channel: Option<Channel>,
    ) -> Result<(Received, usize), LinkError> {
        let (mut incoming, mut plain, mut messages, mut held) =
            (Incoming::default(), Vec::new(), Vec::new(), 0);
        for read in stream.chunks(read_bytes) {
            incoming.resume(&mut plain);
            plain.extend_from_slice(read);
            let mut rest = &plain[..];
            while let Some(frame) = incoming.next(&mut rest, channel)? {
                match frame {
                    Frame::Message(_, message) => messages.push(Ok(codec::encode(&message))),
                    Frame::Refused(breach) => messages.push(Err(breach)),
                    Frame::Greeting(payload) => _ = Greeting::parse(payload)?,
                    Frame::Probe | Frame::Answer | Frame::Congested | Frame::Upgraded => {}
                }
            }
            incoming.keep(rest);
            held = held.max(incoming.held_bytes());
        }
        Ok((messages, held))
    }

    /// Frames any bytes under any label.
    fn framed(kind: u8, body: &[u8]) -> Vec<u8> {
        let (labelled, mut stream) =
            ([&[kind], &(body.len() as u32).to_le_bytes()[..], body].concat(), Vec::new());
        labelled.chunks(MAX_PAYLOAD_BYTES).for_each(|part| put(&mut stream, PART, part));
        stream
    }

    /// The verdict on a message, which must leave the link fit for the next, and the most that was held of it.
    fn verdict(kind: u8, message: impl Into<Message>) -> (Result<(), Breach>, usize) {
        let next = codec::encode(&Message::from(ChainMessage::Fetch { after: 7 }));
        let stream = [framed(kind, &codec::encode(&message.into())), framed(MessageKind::Fetch as u8, &next)];
        let (mut received, held) = receive(&stream.concat(), BURST_BYTES, Some(NODES)).unwrap();
        assert_eq!((received.pop(), received.len()), (Some(Ok(next)), 1));
        (received.remove(0).map(drop), held)
    }

    fn snapshot(bytes: usize, fill: u8) -> Message {
        ChainMessage::MapPart { height: 0, total_bytes: 0, offset: 0, part: vec![fill; bytes].into() }.into()
    }

    proptest! {
        #[test]
        fn interleaved_lanes_each_arrive_whole_and_in_order(
            sent in vec((0..LANES, 1..200_000_usize, any::<bool>()), 1..8),
            read_bytes in 1_000..BURST_BYTES,
        ) {
            let (mut outgoing, mut stream, mut expected) = (Outgoing::default(), Vec::new(), Vec::new());
            let mut write = |outgoing: &mut Outgoing| {
                let burst = outgoing.take_burst(|parts| parts.concat());
                assert!(!burst.is_empty() && burst.len() <= BURST_BYTES);
                stream.extend(burst);
            };
            for (lane, bytes, write_now) in sent {
                // Its last byte names its lane.
                let message = match lane {
                    0 => ChainMessage::Fresh { nonce: bytes as u64, head: Head::default() }.into(),
                    1 => ControlMessage::Testimony(vec![1; bytes].into()).into(),
                    _ => snapshot(bytes, 2),
                };
                outgoing.push(Protocol::NEWEST, &message).unwrap();
                expected.push(Ok(codec::encode(&message)));
                if write_now {
                    write(&mut outgoing);
                }
            }
            while outgoing.held_bytes() > 0 {
                write(&mut outgoing);
            }
            let approvers = Channel { from: Role::Approver, to: Role::Approver, ..NODES };
            let (mut received, _) = receive(&stream, read_bytes, Some(approvers)).unwrap();
            for messages in [&mut expected, &mut received] {
                messages.sort_by_key(|message| message.as_ref().unwrap().last().copied());
            }
            prop_assert!(received == expected);
        }

        #[test]
        fn arbitrary_frames_never_panic_and_give_a_stranger_no_message(
            frames in vec((0..9_u8, vec(prop_oneof![0..6_u8, any::<u8>()], 0..48)), 1..6),
            messages in vec((0..40_u8, vec(prop_oneof![0..6_u8, any::<u8>()], 0..48)), 0..6),
            read_bytes in 1..64_usize,
        ) {
            let mut stream: Vec<u8> = messages.iter().flat_map(|(kind, body)| framed(*kind, body)).collect();
            prop_assert_eq!(receive(&stream, read_bytes, Some(NODES)).unwrap().0.len(), messages.len());
            frames.iter().for_each(|(kind, payload)| put(&mut stream, *kind, payload));
            let received = |channel| receive(&stream, read_bytes, channel).unwrap_or_default().0.len();
            prop_assert!(received(Some(NODES)) <= messages.len() + frames.len());
            prop_assert_eq!(received(None), 0);
        }
    }

    #[test]
    fn a_message_of_another_role_or_above_its_limit_is_skipped_unread() {
        let query = ControlMessage::Query { id: 0, question: Question::Submit(vec![0; 1 << 20].into()) };
        let (refusal, held) = verdict(MessageKind::Query as u8, query);
        assert!(matches!(refusal, Err(Breach::WrongRole { .. })) && held < 2 * MAX_PAYLOAD_BYTES);
        let (refusal, held) = verdict(MessageKind::MapPart as u8, snapshot(8 << 20, 0));
        assert!(matches!(refusal, Err(Breach::TooLarge { .. })) && held < 2 * MAX_PAYLOAD_BYTES);
        assert_eq!(verdict(MessageKind::MapPart as u8, snapshot(4 << 20, 0)).0, Ok(()));
    }

    #[test]
    fn a_false_label_gains_nothing() {
        let (label, unknown) = (MessageKind::Piece, MessageKind::ALL.len() as u8);
        assert_eq!(verdict(label as u8, ControlMessage::WantHints(0)).0, Err(Breach::Mislabelled(label)));
        assert_eq!(verdict(unknown, ControlMessage::WantHints(0)).0, Err(Breach::UnknownKind(unknown)));
    }

    #[test]
    fn a_program_with_no_protocol_in_common_is_refused() {
        let refusal = receive(&[GREETING, 4, 0, 99, 0, 98, 0], 1, None);
        assert!(matches!(refusal, Err(LinkError::Version(Protocol(99)))));
    }

    /// Each of these positions takes two bytes on the wire and sixteen in memory.
    #[test]
    fn a_message_that_would_swell_in_memory_is_refused() {
        let receive_positions = |count| {
            let mut summary = Summary::default();
            summary.history.starts = vec![Position::default(); count];
            let piece = Piece { summary: Some(summary), ..Piece::default() };
            verdict(MessageKind::Piece as u8, ReplicaMessage::Piece(piece.into())).0
        };
        let most = MessageKind::Piece.max_memory_bytes() / size_of::<Position>();
        assert_eq!(receive_positions(most / 2), Ok(()));
        assert!(matches!(receive_positions(most + 1), Err(Breach::Undecodable(..))));
    }
}
