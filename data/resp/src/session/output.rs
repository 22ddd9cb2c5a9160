//! Reply bytes on their way to a socket.

use std::collections::VecDeque;
use std::sync::LazyLock;

use countersign_types::encoded::Buffer;

use crate::frame::{self, BARRED, CRLF, Frame, Protocol};

/// A buffer that has grown to this size takes no further reply, so that none is ever moved. And a text this large
/// is written from where it lies, since copying it would cost more than the extra system calls.
const PIECE_BYTES: usize = 128 << 10;
/// For each thread.
const SPARE_BUFFERS: usize = 16;

/// What a run of refusals counts for, with the piece that it may have cut short.
const RUN_BYTES: usize = 256;
static REFUSALS: LazyLock<Vec<u8>> = LazyLock::new(|| BARRED.repeat(PIECE_BYTES / BARRED.len()));

#[derive(Debug)]
enum Piece {
    /// With the place of its next byte.
    Text(Buffer, usize),
    /// So many bytes are left of a run of [`BARRED`] replies.
    Refusals(usize),
}

#[derive(Debug, Default)]
pub(super) struct Output {
    /// They go out before `last`.
    pieces: VecDeque<Piece>,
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
        self.pieces.push_back(Piece::Text(text, start));
    }

    /// Adds a [`BARRED`] reply. A run of them takes no more memory than its first few.
    #[cold]
    pub(super) fn push_refusal(&mut self) {
        if self.written < self.last.len() {
            if !self.last.ends_with(&REFUSALS[..RUN_BYTES.next_multiple_of(BARRED.len())]) {
                return self.last.extend_from_slice(BARRED);
            }
            self.close_last();
        }
        match self.pieces.back_mut() {
            Some(Piece::Refusals(left)) => *left += BARRED.len(),
            _ => {
                self.pieces.push_back(Piece::Refusals(BARRED.len()));
                self.pieces_bytes += RUN_BYTES;
            }
        }
    }

    #[cold]
    fn close_last(&mut self) {
        self.pieces_bytes += self.last.len() - self.written;
        let mut last = std::mem::take(&mut self.last);
        last.shrink_to(2 * last.len());
        self.pieces.push_back(Piece::Text(last.into(), std::mem::take(&mut self.written)));
    }

    /// The memory that it holds, which is none only if all is written.
    #[inline]
    pub(super) fn len(&self) -> usize {
        self.pieces_bytes + self.last.len() - self.written
    }

    /// The bytes to write next. They are empty only if all is written.
    #[inline]
    pub(super) fn next(&self) -> &[u8] {
        match self.pieces.front() {
            None => &self.last[self.written..],
            Some(Piece::Text(text, start)) => &text[*start..],
            Some(&Piece::Refusals(left)) => {
                let rest = &REFUSALS[left.next_multiple_of(BARRED.len()) - left..];
                &rest[..left.min(rest.len())]
            }
        }
    }

    pub(super) fn advance(&mut self, written: usize, spare: &mut Vec<Vec<u8>>) {
        if let Some(piece) = self.pieces.front_mut() {
            let is_written = match piece {
                Piece::Text(text, start) => {
                    *start += written;
                    self.pieces_bytes -= written;
                    *start == text.len()
                }
                Piece::Refusals(left) => {
                    *left -= written;
                    self.pieces_bytes -= if *left == 0 { RUN_BYTES } else { 0 };
                    *left == 0
                }
            };
            return drop(self.pieces.pop_front_if(|_| is_written));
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

    #[test]
    fn a_run_of_refusals_keeps_its_place_however_writes_are_cut() {
        let (mut output, mut written) = (Output::default(), Vec::new());
        output.push(Frame::OK, Protocol::Resp2);
        (0..5_000).for_each(|_| output.push_refusal());
        output.push(Frame::OK, Protocol::Resp2);
        for room in [3, 1, 100, usize::MAX].into_iter().cycle().take(40) {
            let count = room.min(output.next().len());
            written.extend_from_slice(&output.next()[..count]);
            output.advance(count, &mut Vec::new());
        }
        assert!(written == [b"+OK\r\n", &BARRED.repeat(5_000)[..], b"+OK\r\n"].concat() && output.len() == 0);
    }

    #[test]
    fn refusals_that_make_no_run_take_only_their_own_size() {
        let mut output = Output::default();
        for _ in 0..100 {
            output.push(Frame::OK, Protocol::Resp2);
            output.push_refusal();
        }
        assert_eq!(output.len(), 100 * (5 + BARRED.len()));
    }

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
