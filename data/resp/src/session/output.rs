//! Reply bytes on their way to a socket.

use std::collections::VecDeque;

use countersign_types::encoded::Buffer;

use crate::frame::{self, CRLF, Frame, Protocol};

/// A buffer that has grown to this size takes no further reply, so that none is ever moved. And a text this large
/// is written from where it lies, since copying it would cost more than the extra system calls.
const PIECE_BYTES: usize = 128 << 10;
/// For each thread.
const SPARE_BUFFERS: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Output {
    /// They go out before `last`. Each has the place of its next byte.
    pieces: VecDeque<(Buffer, usize)>,
    pieces_bytes: usize,
    last: Vec<u8>,
    written: usize,
}

impl Output {
    /// An output that is empty has no buffer, and takes the `spare` that was used last, which is still in the cache.
    #[inline]
    pub(super) fn open(&mut self, spare: &mut Vec<Vec<u8>>) -> &mut Self {
        if self.last.len() >= PIECE_BYTES {
            self.close_last();
        }
        if self.last.capacity() == 0 {
            self.last = spare.pop().unwrap_or_default();
        }
        self
    }

    #[inline]
    pub(super) fn push(&mut self, frame: Frame, protocol: Protocol) {
        match frame {
            Frame::Written(count, text) => {
                frame::number(b'*', count, &mut self.last);
                self.push_text(text, 0);
            }
            _ => frame.encode(protocol, &mut self.last),
        }
    }

    /// The string is the last `length` bytes of the buffer.
    #[inline]
    pub(super) fn push_string(&mut self, buffer: Buffer, length: usize) {
        frame::number(b'$', length, &mut self.last);
        let start = buffer.len() - length;
        self.push_text(buffer, start);
        self.last.extend_from_slice(CRLF);
    }

    #[inline]
    fn push_text(&mut self, text: Buffer, start: usize) {
        if text.len() < PIECE_BYTES {
            return self.last.extend_from_slice(&text[start..]);
        }
        self.close_last();
        self.pieces_bytes += text.len() - start;
        self.pieces.push_back((text, start));
    }

    #[cold]
    fn close_last(&mut self) {
        self.pieces_bytes += self.last.len() - self.written;
        let mut last = std::mem::take(&mut self.last);
        last.shrink_to(2 * last.len());
        self.pieces.push_back((last.into(), std::mem::take(&mut self.written)));
    }

    #[inline]
    pub(super) fn len(&self) -> usize {
        self.pieces_bytes + self.last.len() - self.written
    }

    /// The bytes to write next. They are empty only if all is written.
    #[inline]
    pub(super) fn next(&self) -> &[u8] {
        self.pieces.front().map_or(&self.last[self.written..], |(piece, start)| &piece[*start..])
    }

    pub(super) fn advance(&mut self, written: usize, spare: &mut Vec<Vec<u8>>) {
        if let Some((_, start)) = self.pieces.front_mut() {
            *start += written;
            self.pieces_bytes -= written;
            return drop(self.pieces.pop_front_if(|(piece, start)| *start == piece.len()));
        }
        self.written += written;
        if self.written == self.last.len() {
            let mut last = std::mem::take(&mut self.last);
            (self.written, ()) = (0, last.clear());
            let is_kept = spare.len() < SPARE_BUFFERS && (1..=2 * PIECE_BYTES).contains(&last.capacity());
            spare.extend(is_kept.then_some(last));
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
            steps in vec((prop_oneof![0..9_usize, PIECE_BYTES - 1..=PIECE_BYTES], prop_oneof![0..20_usize, 0..PIECE_BYTES]), 1..12),
        ) {
            let (mut output, mut expected, mut written) = (Output::default(), Vec::new(), Vec::new());
            let mut write = |output: &mut Output, room: usize| {
                let count = room.min(output.next().len());
                written.extend_from_slice(&output.next()[..count]);
                output.advance(count, &mut Vec::new());
                written.len()
            };
            for (step, (bytes, room)) in steps.into_iter().enumerate() {
                let value = vec![step as u8; bytes];
                if step % 3 == 2 {
                    let frame = Frame::Written(3, value.into());
                    frame.encode(Protocol::Resp2, &mut expected);
                    output.open(&mut Vec::new()).push(frame, Protocol::Resp2);
                } else {
                    frame::string(Some(&value), Protocol::Resp2, &mut expected);
                    output.open(&mut Vec::new()).push_string(value.into(), bytes);
                }
                prop_assert_eq!(write(&mut output, room) + output.len(), expected.len());
            }
            while !output.next().is_empty() {
                write(&mut output, usize::MAX);
            }
            prop_assert!(written == expected && output.len() == 0);
        }
    }
}
