//! The bytes inside TLS: frames of a kind byte, a little-endian 16-bit length and a payload.
//!
//! A long message is cut into parts. Each lane's parts stay in order, but the lanes interleave, so a ping
//! waits for one burst of a snapshot and not for all of it.

use std::io;

use bytes::{Buf, BufMut, BytesMut};
use countersign_types::wire::{Lane, MAX_MESSAGE_BYTES, MAX_MESSAGE_FIELDS};
use countersign_types::{Message, codec};

use crate::LinkError;
use crate::connection::BURST_BYTES;

const HEADER_BYTES: usize = 3;
const MAX_PAYLOAD_BYTES: usize = 16 << 10;
const LANES: usize = 3;

/// A lane that holds this much drops further messages. It may overshoot by one, so that an empty lane takes
/// a message of any legal size.
const LANE_BYTES: [usize; LANES] = [256 << 10, 32 << 20, 16 << 20];

pub(crate) const GREETING: u8 = 0;
/// Asks for any frame in return.
pub(crate) const PROBE: u8 = 1;
pub(crate) const ANSWER: u8 = 2;
/// Plus the lane: a part of a message, with more to come.
const PART: u8 = 4;
/// Plus the lane: the last or only part of a message.
const LAST: u8 = 8;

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
}

impl Outgoing {
    pub fn has_room(&self, lane: Lane) -> bool {
        self.lanes[lane as usize].len() < LANE_BYTES[lane as usize]
    }

    /// Encodes a message of `bytes` straight into frames.
    pub fn push(&mut self, lane: Lane, message: &Message, bytes: usize) {
        let queue = &mut self.lanes[lane as usize];
        queue.reserve(bytes + bytes.div_ceil(MAX_PAYLOAD_BYTES) * HEADER_BYTES);
        codec::encode_to(message, Framer { queue, lane, left: bytes, left_in_frame: 0 });
    }

    /// Moves whole frames to `burst` until it is full, most urgent lane first.
    pub fn fill(&mut self, burst: &mut Vec<u8>) {
        for queue in self.lanes.iter_mut().filter(|queue| !queue.is_empty()) {
            let room = BURST_BYTES - burst.len();
            if queue.len() <= room {
                // The memory goes too: most links are idle most of the time.
                burst.extend_from_slice(&std::mem::take(queue));
                continue;
            }
            let mut rest = &queue[..room];
            while split(&mut rest).is_some() {}
            let whole = room - rest.len();
            burst.extend_from_slice(&queue[..whole]);
            queue.advance(whole);
            return;
        }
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

impl io::Write for Framer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.left_in_frame == 0 {
            self.left_in_frame = self.left.min(MAX_PAYLOAD_BYTES);
            self.left -= self.left_in_frame;
            self.queue.put_u8(if self.left == 0 { LAST } else { PART } + self.lane as u8);
            self.queue.put_u16_le(self.left_in_frame as u16);
        }
        let taken = bytes.len().min(self.left_in_frame);
        self.queue.extend_from_slice(&bytes[..taken]);
        self.left_in_frame -= taken;
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) enum Frame<'a> {
    Greeting(&'a [u8]),
    Probe,
    Message(Message),
}

/// What has arrived of unfinished frames and messages.
#[derive(Default)]
pub(crate) struct Incoming {
    rest: Vec<u8>,
    parts: [Vec<u8>; LANES],
}

impl Incoming {
    /// Starts `plain` with what the last read left over.
    pub fn resume(&self, plain: &mut Vec<u8>) {
        plain.clear();
        plain.extend_from_slice(&self.rest);
    }

    /// Takes the next frame that needs handling off `plain`. When there is none, it keeps what is left.
    /// Until a link is `open`, its other end is a stranger who may send nothing but a greeting.
    pub fn next<'a>(&mut self, plain: &mut &'a [u8], open: bool) -> Result<Option<Frame<'a>>, LinkError> {
        while let Some((kind, payload)) = split(plain) {
            if (kind == GREETING) == open {
                return Err(LinkError::Protocol("a link begins with exactly one greeting"));
            }
            let lane = usize::from(kind % PART);
            match kind {
                GREETING => return Ok(Some(Frame::Greeting(payload))),
                PROBE => return Ok(Some(Frame::Probe)),
                ANSWER => {}
                PART..LAST if lane < LANES => self.add_part(lane, payload)?,
                LAST.. if usize::from(kind - LAST) < LANES => {
                    return self.finish(lane, payload).map(|message| Some(Frame::Message(message)));
                }
                _ => return Err(LinkError::Protocol("an unknown kind of frame")),
            }
        }
        self.rest = plain.to_vec();
        Ok(None)
    }

    fn add_part(&mut self, lane: usize, part: &[u8]) -> Result<(), LinkError> {
        if self.parts[lane].len() + part.len() > MAX_MESSAGE_BYTES {
            return Err(LinkError::Protocol("an oversized message"));
        }
        self.parts[lane].extend_from_slice(part);
        Ok(())
    }

    fn finish(&mut self, lane: usize, last: &[u8]) -> Result<Message, LinkError> {
        if self.parts[lane].is_empty() {
            return Ok(codec::decode_within(last, MAX_MESSAGE_FIELDS)?);
        }
        self.add_part(lane, last)?;
        Ok(codec::decode_within(&std::mem::take(&mut self.parts[lane]), MAX_MESSAGE_FIELDS)?)
    }

    pub fn held_bytes(&self) -> usize {
        self.rest.len() + self.parts.iter().map(Vec::len).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::wire::control::{ControlMessage, Question};
    use countersign_types::wire::replica::{Claim, ReplicaMessage};
    use countersign_types::{CopyId, RangeId};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::greeting::Greeting;

    /// The encodings of the messages in `stream`, were it to arrive in reads of `read_bytes`.
    fn receive(stream: &[u8], read_bytes: usize, open: bool) -> Result<Vec<Vec<u8>>, LinkError> {
        let (mut incoming, mut plain, mut messages) = (Incoming::default(), Vec::new(), Vec::new());
        for read in stream.chunks(read_bytes) {
            incoming.resume(&mut plain);
            plain.extend_from_slice(read);
            let mut rest = &plain[..];
            while let Some(frame) = incoming.next(&mut rest, open)? {
                match frame {
                    Frame::Message(message) => messages.push(codec::encode(&message)),
                    Frame::Greeting(payload) => _ = Greeting::parse(payload)?,
                    Frame::Probe => {}
                }
            }
        }
        Ok(messages)
    }

    proptest! {
        #[test]
        fn interleaved_lanes_each_arrive_whole_and_in_order(
            sent in vec((0..LANES, 1..200_000_usize, any::<bool>()), 1..8),
            read_bytes in 1_000..BURST_BYTES,
        ) {
            let (mut outgoing, mut stream, mut expected) = (Outgoing::default(), Vec::new(), Vec::new());
            let mut write = |outgoing: &mut Outgoing| {
                let mut burst = Vec::new();
                outgoing.fill(&mut burst);
                assert!(!burst.is_empty() && burst.len() <= BURST_BYTES);
                stream.extend(burst);
            };
            for (lane, bytes, write_now) in sent {
                // Its last byte names its lane.
                let question = Question::Locate(vec![lane as u8; bytes].into());
                let message = Message::from(ControlMessage::Query { id: 0, question });
                let encoded = codec::encode(&message);
                outgoing.push([Lane::Liveness, Lane::Normal, Lane::Bulk][lane], &message, encoded.len());
                expected.push(encoded);
                if write_now {
                    write(&mut outgoing);
                }
            }
            while outgoing.held_bytes() > 0 {
                write(&mut outgoing);
            }
            let mut received = receive(&stream, read_bytes, true).unwrap();
            for messages in [&mut expected, &mut received] {
                messages.sort_by_key(|message| message.last().copied());
            }
            prop_assert!(received == expected);
        }

        #[test]
        fn arbitrary_frames_never_panic_and_give_a_stranger_no_message(
            frames in vec((0..13_u8, vec(prop_oneof![0..6_u8, any::<u8>()], 0..48)), 1..6),
            read_bytes in 1..64_usize,
        ) {
            let mut stream = Vec::new();
            frames.iter().for_each(|(kind, payload)| put(&mut stream, *kind, payload));
            prop_assert!(receive(&stream, read_bytes, true).unwrap_or_default().len() <= frames.len());
            prop_assert!(receive(&stream, read_bytes, false).unwrap_or_default().is_empty());
        }
    }

    #[test]
    fn an_endless_message_and_another_version_are_refused() {
        let mut endless = Vec::new();
        while endless.len() < MAX_MESSAGE_BYTES + BURST_BYTES {
            put(&mut endless, PART, &[0; MAX_PAYLOAD_BYTES]);
        }
        assert!(matches!(
            receive(&endless, BURST_BYTES, true),
            Err(LinkError::Protocol("an oversized message"))
        ));
        assert!(matches!(receive(&[GREETING, 2, 0, 99, 0], 1, false), Err(LinkError::Version(99))));
    }

    /// Each of these claims takes three bytes on the wire and 16 in memory.
    #[test]
    fn a_message_that_would_swell_in_memory_is_refused() {
        let receive_claims = |count| {
            let claims = vec![Claim { range: RangeId(0), copy: CopyId(0), term: 0 }; count];
            let message = Message::from(ReplicaMessage::Confirm { nonce: 0, claims });
            let mut outgoing = Outgoing::default();
            outgoing.push(Lane::Normal, &message, codec::size(&message));
            receive(&outgoing.lanes[Lane::Normal as usize], BURST_BYTES, true).map(|messages| messages.len())
        };
        assert!(matches!(receive_claims(MAX_MESSAGE_FIELDS / 6), Ok(1)));
        assert!(matches!(receive_claims(MAX_MESSAGE_FIELDS / 3), Err(LinkError::Undecodable(_))));
    }
}
