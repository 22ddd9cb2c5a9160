//! Just enough of a RESP client to see whether a router serves, and to run the demonstration.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};

use anyhow::{Context, Result, bail};

use crate::limits::*;

pub struct Probe(BufReader<TcpStream>);

impl Probe {
    pub fn connect(router: SocketAddr, password: &str) -> Result<Self> {
        let socket = TcpStream::connect_timeout(&router, ROUTER_ANSWERS_WITHIN)?;
        socket.set_read_timeout(Some(ROUTER_ANSWERS_WITHIN))?;
        let mut probe = Self(BufReader::new(socket));
        probe.call(&["AUTH", password])?;
        Ok(probe)
    }

    /// Sends a command whose reply is nil, a number, or a string without line breaks.
    pub fn call(&mut self, words: &[&str]) -> Result<Option<String>> {
        let bulks: String = words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())).collect();
        self.0.get_mut().write_all(format!("*{}\r\n{bulks}", words.len()).as_bytes())?;
        let line = self.line()?;
        match line.split_at_checked(1) {
            Some(("$", "-1")) => Ok(None),
            Some(("$", _)) => self.line().map(Some),
            Some(("+" | ":", text)) => Ok(Some(text.to_owned())),
            _ => bail!("the router answered {line:?}"),
        }
    }

    fn line(&mut self) -> Result<String> {
        Ok((&mut self.0).lines().next().context("the router hung up")??)
    }
}
