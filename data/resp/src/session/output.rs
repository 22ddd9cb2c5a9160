//! Reply bytes on their way to a socket.

use std::collections::VecDeque;
use std::vec;

use countersign_types::Bytes;

use crate::frame::{self, CRLF, Frame, Protocol};

/// A buffer that a large reply grew past this is given back once it is written.
const KEPT_BUFFER_BYTES: usize = 64 << 10;
/// For each thread.
const SPARE_BUFFERS: usize = 128;
/// A value this large is written from where it lies. Copying it would cost more than the extra system calls.
const PIECE_BYTES: usize = 128 << 10;

#[derive(Debug)]
enum Piece {
    Bytes(Bytes),
    /// The rest of a large array. It is encoded as the socket takes it, so that no turn has to do it all.
    Items(vec::IntoIter<Frame>, Protocol),
}

#[derive(Debug, Default)]
pub(super) struct Output {
    /// Large replies and what lay between them. They go out before `bytes`, and the first is always encoded.
    pieces: VecDeque<Piece>,
    pieces_bytes: usize,
    bytes: Vec<u8>,
    written: usize,
}

impl Output {
    /// An output that is empty has no buffer, and takes the `spare` that was used last, which is still in the cache.
    #[inline]
    pub(super) fn push(&mut self, frame: &mut Frame, protocol: Protocol, spare: &mut Vec<Vec<u8>>) {
        if self.bytes.capacity() == 0 {
            self.bytes = spare.pop().unwrap_or_default();
        }
        match frame {
            Frame::Bulk(value) if value.len() >= PIECE_BYTES => {
                frame::number(b'$', value.len(), &mut self.bytes);
                self.push_piece(value.len(), Piece::Bytes(value.clone()));
                self.bytes.extend_from_slice(CRLF);
            }
            Frame::Array(items) if let bytes @ PIECE_BYTES.. = items.iter().map(Frame::bytes).sum() => {
                frame::number(b'*', items.len(), &mut self.bytes);
                self.push_piece(bytes, Piece::Items(std::mem::take(items).into_iter(), protocol));
            }
            _ => frame.encode(protocol, &mut self.bytes),
        }
    }

    fn push_piece(&mut self, bytes: usize, piece: Piece) {
        let before = Bytes::copy_from_slice(&self.bytes[std::mem::take(&mut self.written)..]);
        self.pieces_bytes += before.len() + bytes;
        self.pieces.extend([Piece::Bytes(before), piece]);
        self.bytes.clear();
    }

    fn encode_first_piece(&mut self) {
        let Some(Piece::Items(items, protocol)) = self.pieces.front_mut() else { return };
        let mut encoded = Vec::with_capacity(2 * PIECE_BYTES);
        while encoded.len() < PIECE_BYTES
            && let Some(item) = items.next()
        {
            self.pieces_bytes -= item.bytes();
            item.encode(*protocol, &mut encoded);
        }
        if items.len() == 0 {
            self.pieces.pop_front();
        }
        self.pieces_bytes += encoded.len();
        self.pieces.push_front(Piece::Bytes(encoded.into()));
    }

    /// Roughly, while it holds a large array.
    pub(super) fn len(&self) -> usize {
        self.pieces_bytes + self.bytes.len() - self.written
    }

    /// The bytes to write next. They are empty only if all is written.
    pub(super) fn next(&self) -> &[u8] {
        if let Some(Piece::Bytes(piece)) = self.pieces.front() { piece } else { &self.bytes[self.written..] }
    }

    /// Moves the rest forward only once half has been written, so a slow reader costs linear time.
    pub(super) fn advance(&mut self, written: usize, spare: &mut Vec<Vec<u8>>) {
        if let Some(Piece::Bytes(piece)) = self.pieces.front_mut() {
            *piece = piece.slice(written..piece.len());
            self.pieces_bytes -= written;
            if piece.is_empty() {
                self.pieces.pop_front();
                self.encode_first_piece();
            }
            return;
        }
        self.written += written;
        if self.written >= self.len() {
            self.bytes.drain(..self.written);
            self.bytes.shrink_to(KEPT_BUFFER_BYTES.max(2 * self.bytes.len()));
            self.written = 0;
            if self.bytes.is_empty() {
                let buffer = std::mem::take(&mut self.bytes);
                spare.extend((spare.len() < SPARE_BUFFERS).then_some(buffer));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn large_values_keep_their_places_however_writes_are_cut(
            steps in vec((prop_oneof![0..9_usize, Just(PIECE_BYTES)], prop_oneof![0..20_usize, 0..PIECE_BYTES]), 1..12),
        ) {
            let (mut output, mut expected, mut written) = (Output::default(), Vec::new(), Vec::new());
            let mut write = |output: &mut Output, room: usize| {
                let count = room.min(output.next().len());
                written.extend_from_slice(&output.next()[..count]);
                output.advance(count, &mut Vec::new());
                written.len()
            };
            for (step, (bytes, room)) in steps.into_iter().enumerate() {
                let value = Frame::Bulk(vec![step as u8; bytes].into());
                let mut frame = if step % 3 == 2 { Frame::Array(vec![value; 3]) } else { value };
                frame.encode(Protocol::Resp2, &mut expected);
                output.push(&mut frame, Protocol::Resp2, &mut Vec::new());
                prop_assert!((write(&mut output, room) + output.len()).abs_diff(expected.len()) <= (step + 1) * size_of::<Frame>());
            }
            while !output.next().is_empty() {
                write(&mut output, usize::MAX);
            }
            prop_assert!(written == expected && output.len() == 0);
        }
    }
}
