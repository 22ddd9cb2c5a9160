//! Reply bytes on their way to a socket.
//!
//! Some clients write a whole pipeline before they read. Errors are many times longer than the replies that such a
//! client has reckoned with, and a full session reads nothing, so both sides would wait for ever. But errors repeat
//! themselves, so those that are far from their turn are kept compressed.

use std::collections::VecDeque;

use countersign_types::encoded::Buffer;

use crate::frame::{self, CRLF, Frame, Protocol};
use crate::limits::MAX_HELD_BYTES;

/// A buffer that has grown to this size takes no further reply, so that none is ever moved. And a text this large
/// is written from where it lies, since copying it would cost more than the extra system calls.
const PIECE_BYTES: usize = 128 << 10;
/// The end of one string, and the length of the next.
const BETWEEN_TEXTS_BYTES: usize = 24;
/// For each thread.
const SPARE_BUFFERS: usize = 16;
/// With this much waiting, the client is taken not to be reading.
const UNREAD_BYTES: usize = MAX_HELD_BYTES / 64;

#[derive(Debug)]
enum Piece {
    /// With the place of its next byte.
    Text(Buffer, usize),
    /// It is never the first.
    Compressed(Box<[u8]>),
}

#[derive(Debug, Default)]
pub(super) struct Output {
    /// They go out before `last`.
    pieces: VecDeque<Piece>,
    pieces_bytes: usize,
    /// What their buffers have room for beyond their ends.
    unused_bytes: usize,
    last: Vec<u8>,
    written: usize,
    /// Whether `last` has an error in it.
    has_error: bool,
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
            _ => {
                self.has_error |= matches!(frame, Frame::Error(_) | Frame::Overloaded | Frame::Stopped);
                frame.encode(protocol, &mut self.last);
            }
        }
    }

    pub(super) fn push_brief_refusal(&mut self) {
        self.has_error = true;
        self.last.extend_from_slice(frame::BRIEF);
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
            self.make_room(text.len() - start + BETWEEN_TEXTS_BYTES);
            return self.last.extend_from_slice(&text[start..]);
        }
        self.close_last();
        self.push_piece(text, start);
    }

    /// A buffer ends just short of [`PIECE_BYTES`], since the allocator would round a little more up by a quarter.
    #[inline]
    fn make_room(&mut self, bytes: usize) {
        if self.last.len() + bytes > PIECE_BYTES {
            self.close_last();
        }
        if self.last.len() + bytes > self.last.capacity().max(PIECE_BYTES / 2) {
            self.last.reserve_exact(bytes.max(PIECE_BYTES - self.last.len()));
        }
    }

    /// Buffers grow by doubling, so a text is moved to one of its own size. A large one that leaves next is not worth that.
    fn push_piece(&mut self, mut text: Buffer, start: usize) {
        let is_next_and_large = self.pieces_bytes < PIECE_BYTES && text.len() >= 2 * PIECE_BYTES;
        if text.capacity() > text.len() + text.len() / 8 && !is_next_and_large {
            text = text.to_vec().into();
        }
        self.pieces_bytes += text.len() - start;
        self.unused_bytes += text.capacity() - text.len();
        self.pieces.push_back(Piece::Text(text, start));
    }

    #[cold]
    fn close_last(&mut self) {
        let last = std::mem::take(&mut self.last);
        if std::mem::take(&mut self.has_error) && self.pieces_bytes >= UNREAD_BYTES {
            let compressed = lz4_flex::compress_prepend_size(&last);
            self.pieces_bytes += compressed.len();
            return self.pieces.push_back(Piece::Compressed(compressed[..].into()));
        }
        let written = std::mem::take(&mut self.written);
        self.push_piece(last.into(), written);
    }

    /// What its buffers take besides: the bytes that have been written, and the room that was never filled.
    #[inline]
    pub(super) fn spent_bytes(&self) -> usize {
        let written = if let Some(Piece::Text(_, start)) = self.pieces.front() { *start } else { 0 };
        self.written + written + self.unused_bytes + self.last.capacity() - self.last.len()
    }

    /// The memory that its unwritten bytes take, which is none only if all is written.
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
            Some(Piece::Compressed(_)) => unreachable!("it is expanded when it comes to be the first"),
        }
    }

    pub(super) fn advance(&mut self, written: usize, spare: &mut Vec<Vec<u8>>) {
        if let Some(Piece::Text(text, start)) = self.pieces.front_mut() {
            *start += written;
            self.pieces_bytes -= written;
            if *start == text.len() {
                self.unused_bytes -= text.capacity() - text.len();
                self.pieces.pop_front();
            }
            if let Some(Piece::Compressed(compressed)) = self.pieces.front() {
                let text = lz4_flex::decompress_size_prepended(compressed).expect("it was compressed here");
                self.pieces_bytes = self.pieces_bytes + text.len() - compressed.len();
                self.unused_bytes += text.capacity() - text.len();
                self.pieces[0] = Piece::Text(text.into(), 0);
            }
            return;
        }
        self.written += written;
        if self.written == self.last.len() {
            let mut last = std::mem::take(&mut self.last);
            (self.written, self.has_error, ()) = (0, false, last.clear());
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
    fn unread_errors_take_little_room_and_keep_their_places_however_writes_are_cut() {
        let (mut output, mut expected, mut written) = (Output::default(), Vec::new(), Vec::new());
        for frame in (0..200_000).flat_map(|count| [Frame::Integer(count), Frame::Stopped]) {
            frame.encode(Protocol::Resp2, &mut expected);
            output.open(&mut Vec::new()).push(frame, Protocol::Resp2);
        }
        assert!(output.len() < expected.len() / 5);
        for room in [3, 1, 100, usize::MAX].into_iter().cycle().take(1_000) {
            let count = room.min(output.next().len());
            written.extend_from_slice(&output.next()[..count]);
            output.advance(count, &mut Vec::new());
        }
        assert!(written == expected && output.len() == 0);
    }

    #[test]
    fn replies_that_wait_take_little_more_than_their_length_and_all_of_that_counts() {
        let mut output = Output::default();
        (0..1_000).for_each(|_| output.open(&mut Vec::new()).push_string(vec![0; 8_000].into(), 8_000));
        while output.len() > 0 {
            let capacity = |piece: &Piece| if let Piece::Text(text, _) = piece { text.capacity() } else { 0 };
            let taken = output.last.capacity() + output.pieces.iter().map(capacity).sum::<usize>();
            assert!(output.len() + output.spent_bytes() == taken && taken < 8_500_000, "{taken}");
            output.advance(output.next().len().min(50_000), &mut Vec::new());
        }
        assert_eq!(output.spent_bytes(), 0);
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
