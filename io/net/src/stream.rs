//! One socket, with or without TLS, for a link or for a router's client.
//!
//! Bytes pass through a buffer that all of a thread's sockets share, and a stream keeps only what is left over: half
//! a record, or what the socket would not take. A short read or write means that the socket is drained or full, and
//! that an event will follow when it no longer is, so no system call is spent on being told to wait.

use std::cell::RefCell;
use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::sync::Arc;

use countersign_types::PublicKey;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::ServerConfig;

use crate::LinkError;
use crate::limits::{BURST_BYTES, MAX_UNREAD_BYTES};
use crate::tls::Session;

/// Room for the headers and tags of a burst's records, and for a key update.
const OVERHEAD_BYTES: usize = 1 << 10;

thread_local! {
    static WIRE: RefCell<Box<[u8]>> = RefCell::new(vec![0; BURST_BYTES + OVERHEAD_BYTES].into());
}

pub struct Stream {
    pub socket: TcpStream,
    /// All that has been read from the socket or given to it. Its owner may start the count again.
    pub traffic_bytes: usize,
    received_bytes: u64,
    tls: Option<Box<Session>>,
    unread: Vec<u8>,
    unsent: Vec<u8>,
    readable: bool,
    writable: bool,
    /// The other end has finished, so no further event will announce the end of the stream.
    hung_up: bool,
    has_written: bool,
    has_finished: bool,
}

impl Stream {
    /// For a socket that a listener has accepted.
    pub fn accepted(socket: TcpStream, tls: Option<Arc<ServerConfig>>) -> Result<Self, LinkError> {
        Ok(Self::new(socket, tls.map(Session::accept).transpose()?))
    }

    /// For a socket that is still connecting.
    pub(crate) fn dialled(socket: TcpStream, mut tls: Session) -> Result<Self, LinkError> {
        let mut unsent = Vec::new();
        tls.open(&mut [], &mut |_| {}, &mut unsent)?;
        Ok(Self { unsent, writable: false, ..Self::new(socket, Some(tls)) })
    }

    fn new(socket: TcpStream, tls: Option<Session>) -> Self {
        let (tls, unread, unsent) = (tls.map(Box::new), Vec::new(), Vec::new());
        Self {
            socket,
            traffic_bytes: 0,
            received_bytes: 0,
            tls,
            unread,
            unsent,
            readable: false,
            writable: true,
            hung_up: false,
            has_written: false,
            has_finished: false,
        }
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || event.is_error();
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    pub fn is_writable(&self) -> bool {
        self.writable
    }

    /// Whether it holds bytes that the socket has not taken. Any write passes them on.
    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Whether it holds the start of a TLS record.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// How many bytes have reached the socket so far, read or not. It notices input that no event has announced yet.
    pub fn arrived_bytes(&mut self) -> io::Result<u64> {
        let waiting = rustix::io::ioctl_fionread(&self.socket)?;
        self.readable |= waiting > 0;
        Ok(self.received_bytes + waiting)
    }

    /// How many of the bytes that the socket has taken have yet to reach the other end, and still may.
    #[expect(unsafe_code, reason = "neither rustix nor socket2 wraps this call")]
    pub fn unacknowledged_bytes(&self) -> usize {
        use rustix::ioctl::{Getter, Opcode, ioctl};
        // SAFETY: on a socket this request only writes one `int`.
        let queued =
            unsafe { ioctl(&self.socket, Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) };
        // The count outlasts a reset. The end of the stream counts as a byte.
        let queued = queued.ok().filter(|_| self.socket.peer_addr().is_ok());
        (queued.unwrap_or(0) as usize).saturating_sub(self.has_finished.into())
    }

    /// How many of the bytes that have arrived have had their plain text passed on.
    pub fn delivered_bytes(&self) -> u64 {
        self.received_bytes - self.unread.len() as u64
    }

    /// Whether it has TLS, and this end has yet to say its first word.
    pub fn owes_hello(&self) -> bool {
        self.is_encrypted() && !self.has_written && !self.has_unsent()
    }

    pub fn has_hung_up(&self) -> bool {
        self.hung_up
    }

    /// What is left over from reading and from writing.
    pub fn held_bytes(&self) -> usize {
        self.unread.len() + self.unsent.len()
    }

    pub(crate) fn proven_key(&self) -> Option<PublicKey> {
        self.tls.as_ref()?.proven_key()
    }

    /// Reads the socket once, and passes on the plain text. Returns whether more may ever come.
    /// `deliver` must not use a stream.
    pub fn read(&mut self, most_bytes: usize, mut deliver: impl FnMut(&[u8])) -> Result<bool, LinkError> {
        WIRE.with_borrow_mut(|wire| {
            let kept = self.unread.len();
            let room = most_bytes.min(wire.len() - kept);
            let count = match self.socket.read(&mut wire[kept..kept + room]) {
                Ok(0) => return Ok(false),
                read => unless_blocked(read)?,
            };
            self.readable = count == room || (self.hung_up && count > 0);
            self.traffic_bytes += count;
            self.received_bytes += count as u64;
            let received = &mut wire[..kept + count];
            let Some(tls) = &mut self.tls else {
                deliver(received);
                return Ok(true);
            };
            received[..kept].copy_from_slice(&self.unread);
            let (used, is_open) = tls.open(received, &mut deliver, &mut self.unsent).inspect_err(|_| {
                // Best effort: an alert tells the other end why it is cut off.
                let _ = self.socket.write(&self.unsent);
            })?;
            if received.len() - used > MAX_UNREAD_BYTES && is_open {
                return Err(LinkError::Protocol("an oversized handshake"));
            }
            self.unread = received[used..].to_vec();
            Ok(is_open)
        })
    }

    /// Returns how many of the bytes it took.
    pub fn write(&mut self, bytes: &[u8]) -> Result<usize, LinkError> {
        let taken = match self.tls.is_some() {
            false => self.write_some(bytes)?,
            true if self.resume()? && !bytes.is_empty() => {
                self.send(&[&bytes[..bytes.len().min(BURST_BYTES)]])?
            }
            true => 0,
        };
        self.traffic_bytes += taken;
        Ok(taken)
    }

    /// Encrypts a few parts of at most [`BURST_BYTES`] in all, writes them with one call, and keeps what the socket
    /// does not take. Returns their length.
    pub(crate) fn send(&mut self, parts: &[&[u8]]) -> Result<usize, LinkError> {
        WIRE.with_borrow_mut(|wire| {
            let (tls, mut length) = (self.tls.as_mut().ok_or(LinkError::Closed)?, 0);
            for part in parts.iter().filter(|part| !part.is_empty()) {
                length += tls.encrypt(&mut self.unread, Some(part), &mut wire[length..])?;
            }
            let written = if length > 0 && self.resume()? { self.write_some(&wire[..length])? } else { 0 };
            self.unsent.extend_from_slice(&wire[written..length]);
            Ok(parts.iter().map(|part| part.len()).sum())
        })
    }

    /// Writes what was kept earlier, and returns whether all of it has gone.
    pub(crate) fn resume(&mut self) -> io::Result<bool> {
        if self.has_unsent() && self.writable {
            let unsent = std::mem::take(&mut self.unsent);
            self.unsent = unsent[self.write_some(&unsent)?..].to_vec();
        }
        Ok(!self.has_unsent())
    }

    fn write_some(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = if self.writable { unless_blocked(self.socket.write(bytes))? } else { 0 };
        self.writable &= written == bytes.len();
        self.has_written |= written > 0;
        Ok(written)
    }

    /// Says that nothing more will be written. What is read afterwards is not decrypted.
    pub fn finish(&mut self) -> Result<(), LinkError> {
        if let Some(mut tls) = self.tls.take() {
            let mut notice = [0; OVERHEAD_BYTES];
            let length = tls.encrypt(&mut std::mem::take(&mut self.unread), None, &mut notice)?;
            self.write_some(&notice[..length])?;
        }
        self.has_finished = true;
        Ok(self.socket.shutdown(Shutdown::Write)?)
    }
}

fn unless_blocked(count: io::Result<usize>) -> io::Result<usize> {
    count.or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}
