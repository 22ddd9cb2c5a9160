//! A small blocking RESP2 client. It shares no code with the server, and never resends by itself.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use crate::eventually;

/// Several times the 4 s within which a router promises an answer.
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, PartialEq, Eq)]
pub enum Reply {
    Status(String),
    Error(String),
    Integer(i64),
    Bulk(Vec<u8>),
    Array(Vec<Reply>),
    Nil,
}

impl Reply {
    pub fn ok() -> Self {
        Self::Status("OK".into())
    }

    pub fn bulk(bytes: impl AsRef<[u8]>) -> Self {
        Self::Bulk(bytes.as_ref().to_vec())
    }

    /// The first word of an error, such as `TRYAGAINLATER`.
    pub fn error_code(&self) -> Option<&str> {
        let Self::Error(text) = self else { return None };
        text.split(' ').next()
    }

    /// Whether it is `TRYAGAINLATER`, or the `TRYAGAIN` of an earlier release.
    pub fn asks_to_try_again(&self) -> bool {
        self.error_code().is_some_and(|code| code.starts_with("TRYAGAIN"))
    }

    /// Whether the cluster could not serve the command just now.
    pub fn is_unavailable(&self) -> bool {
        self.asks_to_try_again() || self.error_code() == Some("UNKNOWN")
    }

    /// An integer, or a string that spells one.
    pub fn number(&self) -> Option<i64> {
        match self {
            Self::Integer(number) => Some(*number),
            Self::Bulk(bytes) => str::from_utf8(bytes).ok()?.parse().ok(),
            _ => None,
        }
    }
}

impl std::fmt::Debug for Reply {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Status(text) => write!(f, "+{text}"),
            Self::Error(text) => write!(f, "-{text}"),
            Self::Integer(number) => write!(f, ":{number}"),
            Self::Bulk(bytes) => write!(f, "\"{}\"", bytes.escape_ascii()),
            Self::Array(items) => items.fmt(f),
            Self::Nil => f.write_str("nil"),
        }
    }
}

/// What a thread needs to reach a cluster.
#[derive(Clone, Debug)]
pub struct Routers {
    pub addresses: Vec<SocketAddr>,
    pub password: String,
}

impl Routers {
    /// Connects to the router of this number, counting round and round.
    pub fn try_connect(&self, number: usize) -> io::Result<Client> {
        Client::connect(self.addresses[number % self.addresses.len()], &self.password)
    }

    /// Connects to the first router from this number on that lets it in.
    #[track_caller]
    pub fn connect(&self, mut number: usize) -> Client {
        eventually("a router accepts a client", || {
            number += 1;
            self.try_connect(number - 1).map_err(|error| error.to_string())
        })
    }
}

pub struct Client {
    stream: BufReader<TcpStream>,
    unsent: Vec<u8>,
}

impl Client {
    pub fn connect(address: SocketAddr, password: &str) -> io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(REPLY_TIMEOUT))?;
        stream.set_write_timeout(Some(REPLY_TIMEOUT))?;
        let mut client = Self { stream: BufReader::new(stream), unsent: Vec::new() };
        match client.call(&["AUTH", password])? {
            Reply::Status(_) => Ok(client),
            refusal => Err(io::Error::other(format!("AUTH got {refusal:?}"))),
        }
    }

    pub fn call(&mut self, command: &[impl AsRef<[u8]>]) -> io::Result<Reply> {
        self.queue(command);
        self.receive()
    }

    /// Repeats a command that is safe to repeat until the cluster serves it.
    #[track_caller]
    pub fn insist(&mut self, command: &[impl AsRef<[u8]>]) -> Reply {
        eventually("a command is served", || match self.call(command).expect("the router answers") {
            reply if reply.is_unavailable() => Err(format!("{reply:?}")),
            reply => Ok(reply),
        })
    }

    /// Adds a command to the pipeline, which the next [`Self::receive`] sends.
    pub fn queue(&mut self, command: &[impl AsRef<[u8]>]) {
        self.unsent.extend(format!("*{}\r\n", command.len()).bytes());
        for word in command.iter().map(AsRef::as_ref) {
            self.unsent.extend(format!("${}\r\n", word.len()).bytes());
            self.unsent.extend_from_slice(word);
            self.unsent.extend_from_slice(b"\r\n");
        }
    }

    /// The next reply. After an error the connection is of no further use.
    pub fn receive(&mut self) -> io::Result<Reply> {
        self.stream.get_mut().write_all(&self.unsent)?;
        self.unsent.clear();
        let mut line = String::new();
        self.stream.read_line(&mut line)?;
        let line = line.strip_suffix("\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let number = |text: &str| text.parse::<i64>().unwrap_or_else(|_| panic!("not RESP: {line:?}"));
        Ok(match line.split_at_checked(1) {
            Some(("+", text)) => Reply::Status(text.into()),
            Some(("-", text)) => Reply::Error(text.into()),
            Some((":", text)) => Reply::Integer(number(text)),
            Some(("$" | "*", "-1")) => Reply::Nil,
            Some(("*", count)) => {
                Reply::Array((0..number(count)).map(|_| self.receive()).collect::<Result<_, _>>()?)
            }
            Some(("$", length)) => {
                let length = number(length) as usize;
                let mut bytes = vec![0; length + 2];
                self.stream.read_exact(&mut bytes)?;
                assert_eq!(bytes.split_off(length), b"\r\n", "a string runs past its length");
                Reply::Bulk(bytes)
            }
            _ => panic!("not RESP: {line:?}"),
        })
    }
}
