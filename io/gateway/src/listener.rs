//! Accepts clients.

use crate::limits::{BACKLOG, KEEPALIVE};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, TcpKeepalive, Type};

pub struct Listener {
    socket: TcpListener,
    /// Whether a client may be waiting.
    pub ready: bool,
    failing: bool,
}

impl Listener {
    /// Returns the address too, whose port the system chooses if asked for port 0.
    pub fn bind(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<(Self, SocketAddr)> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        // Accepted sockets inherit these two.
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        let mut socket = TcpListener::from_std(socket.into());
        registry.register(&mut socket, token, Interest::READABLE)?;
        let address = socket.local_addr()?;
        Ok((Self { socket, ready: false, failing: false }, address))
    }

    pub fn accept(&mut self) -> Option<TcpStream> {
        while self.ready {
            match self.socket.accept() {
                Ok((socket, _)) => return Some(socket),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    (self.ready, self.failing) = (false, false)
                }
                Err(error) => {
                    if !self.failing {
                        tracing::warn!(%error, "cannot accept clients for now");
                    }
                    (self.ready, self.failing) = (false, true);
                }
            }
        }
        None
    }

    /// No event announces that descriptors are free again, so a failed accept is tried again in a while.
    pub fn retry(&mut self) {
        self.ready |= self.failing;
    }
}
