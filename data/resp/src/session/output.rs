//! Reply bytes on their way to a socket.

use std::collections::VecDeque;

use countersign_types::Bytes;

use crate::frame::{self, CRLF, Frame, Protocol};

/// A buffer that a large reply grew past this is given back once it is written.
const KEPT_BUFFER_BYTES: usize = 64 << 10;
/// For each thread.
const SPARE_BUFFERS: usize = 128;
/// A value this large is written from where it lies. Copying it would cost more than the extra system calls.
const UNCOPIED_BYTES: usize = 128 << 10;

#[derive(Debug, Default)]
pub(super) struct Output {
    /// Large values and what lay between them. They go out before `bytes`.
    pieces: VecDeque<Bytes>,
    pieces_bytes: usize,
    bytes: Vec<u8>,
    written: usize,
}

impl Output {
    /// An output that is empty has no buffer, and takes the `spare` that was used last, which is still in the cache.
    #[inline]
    pub(super) fn push(&mut self, frame: &Frame, protocol: Protocol, spare: &mut Vec<Vec<u8>>) {
        if self.bytes.capacity() == 0 {
            self.bytes = spare.pop().unwrap_or_default();
        }
        match frame {
            Frame::Bulk(value) if value.len() >= UNCOPIED_BYTES => {
                frame::number(b'$', value.len(), &mut self.bytes);
                let before = Bytes::copy_from_slice(&self.bytes[std::mem::take(&mut self.written)..]);
                self.pieces_bytes += before.len() + value.len();
                self.pieces.extend([before, value.clone()]);
                self.bytes.clear();
                self.bytes.extend_from_slice(CRLF);
            }
            _ => frame.encode(protocol, &mut self.bytes),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.pieces_bytes + self.bytes.len() - self.written
    }

    /// The bytes to write next. They are empty only if all is written.
    pub(super) fn next(&self) -> &[u8] {
        self.pieces.front().map_or(&self.bytes[self.written..], |piece| piece)
    }

    /// Moves the rest forward only once half has been written, so a slow reader costs linear time.
    pub(super) fn advance(&mut self, written: usize, spare: &mut Vec<Vec<u8>>) {
        if let Some(piece) = self.pieces.front_mut() {
            *piece = piece.slice(written..piece.len());
            self.pieces_bytes -= written;
            self.pieces.pop_front_if(|piece| piece.is_empty());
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
            steps in vec((prop_oneof![0..9_usize, Just(UNCOPIED_BYTES)], prop_oneof![0..20_usize, 0..UNCOPIED_BYTES]), 1..12),
        ) {
            let (mut output, mut expected, mut written) = (Output::default(), Vec::new(), Vec::new());
            let mut write = |output: &mut Output, room: usize| {
                let count = room.min(output.next().len());
                written.extend_from_slice(&output.next()[..count]);
                output.advance(count, &mut Vec::new());
                written.len()
            };
            for (step, (bytes, room)) in steps.into_iter().enumerate() {
                let frame = Frame::Bulk(vec![step as u8; bytes].into());
                frame.encode(Protocol::Resp2, &mut expected);
                output.push(&frame, Protocol::Resp2, &mut Vec::new());
                prop_assert_eq!(write(&mut output, room) + output.len(), expected.len());
            }
            while !output.next().is_empty() {
                write(&mut output, usize::MAX);
            }
            prop_assert!(written == expected);
        }
    }
}
