//! The change feed as a Redis stream, without I/O.
//!
//! A [`Consumer`] is one client's connection to a feeder. It logs in as a router's client does, and has one request in hand
//! at a time. For `XREAD` and `XRANGE` it gives its caller a [`Query`]. The caller finds the records in the archive, and
//! offers them to each stream's [`Entries`], which keep what the user may see.

mod entries;
mod query;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;

pub use self::entries::Entries;
pub use self::query::{EntryId, Query, Start, Stream};
use crate::access::{Event, Record};
use crate::frame::{Frame, Protocol, blob, number};
use crate::limits::MAX_UNAUTHENTICATED_BYTES;
use crate::login::Login;
use crate::parser::{Arguments, ParseError, Parser};
use crate::request::Request;
use crate::service::Service;

/// Room for the most streams, each with the longest prefix.
const MAX_REQUEST_BYTES: usize = 512 << 10;

#[derive(Debug)]
pub struct Consumer {
    parser: Parser,
    login: Login,
}

/// What the caller is to do next.
#[derive(Debug)]
pub enum Next {
    /// All the input is used, so send the output and wait for more.
    Receive,
    /// A request has been answered, and others may follow.
    GoOn,
    /// Answer this before giving any more input.
    Read(Query),
    /// Send the output, and close the connection.
    Close,
}

impl Consumer {
    pub fn new(service: &mut Service, address: SocketAddr) -> Self {
        let mut login = Login::new(service.next_connection_id());
        login.address = Some(address);
        Self { parser: Parser::default(), login }
    }

    pub fn is_authenticated(&self) -> bool {
        self.login.user.is_some()
    }

    /// Takes one request off `input`, which may end anywhere.
    pub fn handle_bytes(&mut self, service: &mut Service, input: &mut &[u8], out: &mut Vec<u8>) -> Next {
        self.login.follow_users(service);
        self.login.end_recent_lapse();
        let max_bytes = if self.is_authenticated() { MAX_REQUEST_BYTES } else { MAX_UNAUTHENTICATED_BYTES };
        let (reply, next) = match self.parser.next(input, max_bytes) {
            Ok(None) => return Next::Receive,
            Ok(Some(arguments)) => match Query::parse(arguments.clone()) {
                Some(query) => match self.login.user().and(query) {
                    Ok(query) => return Next::Read(query),
                    Err(error) => (error, Next::GoOn),
                },
                None => answer_at_once(&mut self.login, service, arguments),
            },
            Err(error @ ParseError::TooLarge { .. }) => (Frame::error("ERR", error), Next::GoOn),
            Err(error @ ParseError::Malformed(_)) => (Frame::error("ERR", error), Next::Close),
        };
        if self.login.user().is_err_and(|refusal| refusal == reply) {
            service.log(self.login.record(Event::NotLoggedIn));
        }
        reply.encode(self.login.protocol, out);
        next
    }

    /// Begins the reply to a query, with the rights that the user has now. A query that has waited begins again. If the
    /// user may not read a stream, this writes the refusal instead.
    pub fn begin(&mut self, service: &mut Service, query: &Query, out: &mut Vec<u8>) -> Option<Vec<Entries>> {
        self.login.follow_users(service);
        let begin = |stream: &Stream| {
            Entries::new(stream, self.login.user()?).ok_or_else(|| {
                let reason = "this user may read no key of that stream";
                let (command, key) = (Some(query.command()), Some(stream.name.clone()));
                service.log(Record { command, key, ..self.login.record(Event::Denied(reason)) });
                Frame::error("NOPERM", reason)
            })
        };
        let begun: Result<_, Frame> = query.streams.iter().map(begin).collect();
        begun.inspect_err(|refusal| refusal.encode(self.login.protocol, out)).ok()
    }

    pub fn answer(&self, query: &Query, found: &[Entries], out: &mut Vec<u8>) {
        let protocol = self.login.protocol;
        let filled = || query.streams.iter().zip(found).filter(|(_, entries)| !entries.is_empty());
        if query.is_range() {
            return found.iter().for_each(|entries| entries.encode(out));
        } else if filled().next().is_none() {
            return Frame::NullArray.encode(protocol, out);
        }
        number(if protocol == Protocol::Resp3 { b'%' } else { b'*' }, filled().count(), out);
        for (stream, entries) in filled() {
            if protocol == Protocol::Resp2 {
                number(b'*', 2, out);
            }
            blob(b'$', &stream.name, out);
            entries.encode(out);
        }
    }

    /// Answers a query with an error, whose first word is its kind.
    pub fn refuse(&self, error: String, out: &mut Vec<u8>) {
        Frame::Error(error).encode(self.login.protocol, out);
    }
}

/// What clients send on connecting gets the same answers as from a router.
fn answer_at_once(login: &mut Login, service: &mut Service, arguments: Arguments) -> (Frame, Next) {
    let command = arguments.command();
    if let Err(refusal) = login.user()
        && command.is_none_or(|command| command.needs_login())
    {
        return (refusal, Next::GoOn);
    }
    let elsewhere =
        || Frame::error("ERR", "unknown command: this is the feed, which answers XREAD and XRANGE");
    let reply = match command.filter(|command| !command.is_data()).map(|_| Request::parse(command, arguments))
    {
        Some(Request::Quit) => return (Frame::OK, Next::Close),
        Some(Request::Login(request)) => login.handle(service, request).unwrap_or_else(|error| error),
        Some(Request::Constant(reply) | Request::Refused(reply)) => reply,
        Some(Request::Info(sections)) => Frame::Verbatim(service.info.render(&sections, None)),
        Some(Request::Reset) => {
            login.reset();
            Frame::Status("RESET")
        }
        _ => elsewhere(),
    };
    (reply, Next::GoOn)
}
