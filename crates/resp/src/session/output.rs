//! Reply bytes on their way to a socket.

use crate::frame::{Frame, Protocol};

/// A buffer that a large reply grew past this is given back once it is written.
const KEPT_BUFFER_BYTES: usize = 64 << 10;

#[derive(Debug, Default)]
pub(super) struct Output {
    bytes: Vec<u8>,
    written: usize,
}

impl Output {
    pub(super) fn push(&mut self, frame: &Frame, protocol: Protocol) {
        frame.encode(protocol, &mut self.bytes);
    }

    pub(super) fn unwritten(&self) -> &[u8] {
        &self.bytes[self.written..]
    }

    /// Moves the rest forward only once half has been written, so a slow reader costs linear time.
    pub(super) fn advance(&mut self, written: usize) {
        self.written += written;
        if self.written >= self.unwritten().len() {
            self.bytes.drain(..self.written);
            self.bytes.shrink_to(KEPT_BUFFER_BYTES.max(2 * self.bytes.len()));
            self.written = 0;
        }
    }
}
