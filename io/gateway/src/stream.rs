//! One client's socket, with or without TLS.
//!
//! Readiness is remembered here. A short read or write means that the socket is drained or full, and that
//! an event will follow when it no longer is, so no system call is spent on being told to wait.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr};

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::ServerConnection;

pub struct Stream {
    socket: TcpStream,
    tls: Option<Box<ServerConnection>>,
    readable: bool,
    writable: bool,
    /// The client has finished sending, so no further event will announce the end of its bytes.
    hung_up: bool,
    traffic_bytes: usize,
}

impl Stream {
    pub fn new(socket: TcpStream, tls: Option<ServerConnection>) -> Self {
        Self {
            socket,
            tls: tls.map(Box::new),
            readable: false,
            writable: true,
            hung_up: false,
            traffic_bytes: 0,
        }
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn peer(&self) -> io::Result<SocketAddr> {
        self.socket.peer_addr()
    }

    /// Tells the client that there is no room for it, unless that would take a handshake.
    pub fn say_full(&mut self) {
        if self.tls.is_none() {
            // Best effort: it is closed either way.
            let _ = self.socket.write(b"-ERR max number of clients reached\r\n");
        }
    }

    /// All that has been read from the socket and given to it since [`Self::forget_traffic`].
    pub fn traffic_bytes(&self) -> usize {
        self.traffic_bytes
    }

    pub fn forget_traffic(&mut self) {
        self.traffic_bytes = 0;
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || event.is_error();
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    pub fn is_writable(&self) -> bool {
        self.writable
    }

    /// Whether TLS holds bytes that the socket has not taken.
    pub fn has_unsent(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Reads the socket once, and passes on the plain text. Returns whether more may ever come.
    pub fn read(&mut self, buffer: &mut [u8], mut deliver: impl FnMut(&[u8])) -> io::Result<bool> {
        let count = match self.socket.read(buffer) {
            Ok(0) => return Ok(false),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        self.traffic_bytes += count;
        self.readable = count == buffer.len() || (self.hung_up && count > 0);
        let mut bytes = &buffer[..count];
        let Some(tls) = &mut self.tls else {
            deliver(bytes);
            return Ok(true);
        };
        while !bytes.is_empty() {
            tls.read_tls(&mut bytes)?;
            let state = tls.process_new_packets().map_err(|error| {
                // Best effort: the alert tells the client why it is cut off.
                let _ = tls.write_tls(&mut self.socket);
                io::Error::other(error)
            })?;
            let mut left = state.plaintext_bytes_to_read();
            while left > 0 {
                let mut reader = tls.reader();
                let chunk = reader.fill_buf()?;
                let length = chunk.len();
                deliver(chunk);
                reader.consume(length);
                left -= length;
            }
            if state.peer_has_closed() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns how many of the bytes it took.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else {
            let count = unless_full(self.socket.write(bytes))?;
            self.traffic_bytes += count;
            self.writable = count == bytes.len();
            return Ok(count);
        };
        let count = tls.writer().write(bytes)?;
        self.traffic_bytes += count;
        while self.writable && tls.wants_write() {
            self.writable = unless_full(tls.write_tls(&mut self.socket))? > 0;
        }
        Ok(count)
    }

    /// Says that nothing more will be written. What is read afterwards is not decrypted.
    pub fn finish(&mut self) -> io::Result<()> {
        if let Some(mut tls) = self.tls.take() {
            tls.send_close_notify();
            unless_full(tls.write_tls(&mut self.socket))?;
        }
        self.socket.shutdown(Shutdown::Write)
    }
}

fn unless_full(written: io::Result<usize>) -> io::Result<usize> {
    written.or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}
