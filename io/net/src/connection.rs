//! One socket and its TLS state. Bytes pass through buffers that all connections share, and a connection
//! keeps only what is left over: half a record, or what the socket would not take.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use countersign_types::PublicKey;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use crate::LinkError;
use crate::limits::{BURST_BYTES, MAX_UNREAD_BYTES};
use crate::tls::Session;

/// Room for the headers and tags of a burst's records, and for a key update.
const SEAL_OVERHEAD_BYTES: usize = 1 << 10;

/// Holds encrypted bytes on their way to or from a socket.
pub(crate) struct WireBuffer(Box<[u8]>);

impl Default for WireBuffer {
    fn default() -> Self {
        Self(vec![0; BURST_BYTES + SEAL_OVERHEAD_BYTES].into())
    }
}

pub(crate) struct Connection {
    socket: TcpStream,
    pub address: SocketAddr,
    pub received_bytes: usize,
    session: Session,
    unread: Vec<u8>,
    unsent: Vec<u8>,
    readable: bool,
    writable: bool,
    /// The other end has finished, so no further event will announce the end of the stream.
    hung_up: bool,
}

impl Connection {
    pub fn new(
        mut socket: TcpStream,
        address: SocketAddr,
        mut session: Session,
        registry: &Registry,
        token: Token,
    ) -> Result<Self, LinkError> {
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(crate::limits::KERNEL_UNSENT_BYTES)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let mut unsent = Vec::new();
        session.open(&mut [], &mut Vec::new(), &mut unsent)?;
        Ok(Self {
            socket,
            address,
            received_bytes: 0,
            session,
            unread: Vec::new(),
            unsent,
            readable: false,
            writable: false,
            hung_up: false,
        })
    }

    /// Makes closing drop whatever is unacknowledged. The kernel would go on resending it for minutes, into a
    /// network that may be silent only because it is full.
    pub fn abandon(&self) {
        // If this fails, the socket closes in the usual way.
        let _ = socket2::SockRef::from(&self.socket).set_linger(Some(Duration::ZERO));
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable();
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    pub fn has_hung_up(&self) -> bool {
        self.hung_up
    }

    pub fn is_writable(&self) -> bool {
        self.writable
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.unread.len() + self.unsent.len()
    }

    pub fn proven_key(&self) -> Option<PublicKey> {
        self.session.proven_key()
    }

    /// Reads once, appends what it decrypts to `plain`, and returns the number of bytes read.
    pub fn receive(&mut self, wire: &mut WireBuffer, plain: &mut Vec<u8>) -> Result<usize, LinkError> {
        let kept = self.unread.len();
        let space = &mut wire.0[kept..];
        let count = match self.socket.read(space) {
            Ok(0) => return Err(LinkError::Closed),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error.into()),
        };
        // A short read empties the socket, and new bytes bring a new event, so there is no need to read
        // again just to be told to wait.
        self.readable = count == space.len() || (self.hung_up && count > 0);

        self.received_bytes += count;
        let received = &mut wire.0[..kept + count];
        received[..kept].copy_from_slice(&self.unread);
        let used = self.session.open(received, plain, &mut self.unsent)?;
        if received.len() - used > MAX_UNREAD_BYTES {
            return Err(LinkError::Protocol("an oversized handshake"));
        }
        self.unread = received[used..].to_vec();
        Ok(count)
    }

    /// Encrypts at most [`BURST_BYTES`], writes them, and keeps what the socket does not take.
    pub fn send(&mut self, plain: &[u8], wire: &mut WireBuffer) -> Result<(), LinkError> {
        let length = self.session.seal(&mut self.unread, plain, &mut wire.0)?;
        let sealed = &wire.0[..length];
        if self.has_unsent() {
            self.unsent.extend_from_slice(sealed);
            return self.resume();
        }
        let written = write_some(&self.socket, &mut self.writable, sealed)?;
        self.unsent.extend_from_slice(&sealed[written..]);
        Ok(())
    }

    /// Writes what was kept earlier.
    pub fn resume(&mut self) -> Result<(), LinkError> {
        if self.has_unsent() {
            let written = write_some(&self.socket, &mut self.writable, &self.unsent)?;
            self.unsent = self.unsent[written..].to_vec();
        }
        Ok(())
    }
}

/// Writes until all is written or the socket is full, in which case an event will say when it has room.
fn write_some(mut socket: &TcpStream, writable: &mut bool, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while *writable && written < bytes.len() {
        match socket.write(&bytes[written..]) {
            Ok(count) => written += count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => *writable = false,
            Err(error) => return Err(error),
        }
    }
    Ok(written)
}
