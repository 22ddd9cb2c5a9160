//! A non-blocking socket, with or without TLS.

use std::io::{self, ErrorKind, Read, Write};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::ClientConnection;

use crate::target::Server;

pub struct Stream {
    socket: TcpStream,
    tls: Option<Box<ClientConnection>>,
}

impl Stream {
    pub fn dial(server: &Server, registry: &Registry, token: Token) -> io::Result<Self> {
        let mut socket = TcpStream::connect(server.address)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let tls = server.tls.clone().map(|(config, name)| ClientConnection::new(config, name).map(Box::new));
        Ok(Self { socket, tls: tls.transpose().map_err(io::Error::other)? })
    }

    /// Sends what it can, and leaves the rest in `bytes`.
    pub fn send(&mut self, bytes: &mut Vec<u8>) -> io::Result<()> {
        let mut sent = 0;
        let outcome = (|| loop {
            let taken = match &mut self.tls {
                None if sent == bytes.len() => 0,
                None => self.socket.write(&bytes[sent..])?,
                Some(tls) if tls.wants_write() => {
                    tls.write_tls(&mut self.socket)?;
                    continue;
                }
                Some(tls) => tls.writer().write(&bytes[sent..])?,
            };
            if taken == 0 {
                return Ok(());
            }
            sent += taken;
        })();
        bytes.drain(..sent);
        unless_blocked(outcome).map(drop)
    }

    /// Returns how many bytes came, and whether more may be waiting.
    pub fn receive(&mut self, buffer: &mut [u8]) -> io::Result<(usize, bool)> {
        let closed = || io::Error::new(ErrorKind::UnexpectedEof, "the server closed the connection");
        let Some(tls) = &mut self.tls else {
            return match unless_blocked(self.socket.read(buffer))? {
                Some(0) => Err(closed()),
                // A short read has emptied the socket, which saves asking again.
                Some(count) => Ok((count, count == buffer.len())),
                None => Ok((0, false)),
            };
        };
        loop {
            match unless_blocked(tls.reader().read(buffer))? {
                Some(0) => return Err(closed()),
                Some(count) => return Ok((count, true)),
                None if unless_blocked(tls.read_tls(&mut self.socket))?.is_none() => return Ok((0, false)),
                None => tls.process_new_packets().map(drop).map_err(io::Error::other)?,
            }
        }
    }
}

fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
