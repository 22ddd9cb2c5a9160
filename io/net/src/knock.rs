//! Finds out who listens at an address, for a process that is no member of that one's cluster.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use countersign_types::{PublicKey, SecretKey};

use crate::tls::Tls;

/// The key that the listener proves. It hangs up before it would show a key itself, so it is reported as no stranger.
///
/// It blocks, and for longer than `patience` if a name is slow to resolve.
pub fn knock(address: &str, patience: Duration) -> Option<PublicKey> {
    let (tls, until) = (Tls::new(&SecretKey::from_seed([0; 32])).ok()?, Instant::now() + patience);
    let left = || until.checked_duration_since(Instant::now());
    address.to_socket_addrs().ok()?.find_map(|address| {
        let mut socket = TcpStream::connect_timeout(&address, left()?).ok()?;
        let (mut session, mut received) = (tls.dial(address.ip()).ok()?, Vec::new());
        loop {
            let (mut replies, mut piece) = (Vec::new(), [0; 1024]);
            let (used, _) = session.open(&mut received, &mut |_| {}, &mut replies).ok()?;
            if let Some(key) = session.proven_key() {
                return Some(key);
            }
            received.drain(..used);
            socket.write_all(&replies).and(socket.set_read_timeout(Some(left()?))).ok()?;
            let length = socket.read(&mut piece).ok().filter(|&it| it > 0)?;
            received.extend(&piece[..length]);
        }
    })
}
