//! Gives a request's arguments their meaning. Nothing here depends on the state of a connection.

mod connection;
mod data;
mod insight;
mod snapshot;
mod table;

use std::fmt::Display;

use countersign_types::command::Op;
use countersign_types::snapshot::{Manage, SnapshotId};
use countersign_types::{Bytes, Span};
use smallvec::SmallVec;

use crate::frame::{Frame, Protocol};
use crate::glob::Glob;
use crate::info::Info;
use crate::insight::Look;
use crate::limits::{INFO_BYTES, MAX_QUOTED_BYTES};
use crate::parser::Arguments;
pub(crate) use table::CommandId;

#[derive(Debug)]
pub(crate) enum Request {
    Op(Op),
    Range {
        span: Span,
        limit: u64,
        reverse: bool,
    },
    Scan {
        cursor: u64,
        pattern: Option<Glob>,
        count: u64,
    },
    CountKeys,
    Purge(Span),
    /// A read, of a snapshot.
    At(SnapshotId, Box<Request>),
    Snapshots(Manage),
    Watch(Vec<Bytes>),
    Unwatch,
    Multi,
    Exec,
    Discard,
    Login(LoginRequest),
    /// Names the sections wanted.
    Info(Vec<Bytes>),
    Look(Look),
    Reset,
    Quit,
    /// A reply that is known already. A transaction queues it like any other command.
    Constant(Frame),
    /// An error that also dooms a transaction.
    Refused(Frame),
    /// An error that ends the connection.
    Fatal(Frame),
}

#[derive(Debug)]
pub(crate) enum LoginRequest {
    Auth(Credentials),
    Hello {
        protocol: Option<Protocol>,
        credentials: Option<Credentials>,
        name: Option<Bytes>,
    },
    SetName(Bytes),
    GetName,
    /// The two halves of `CLIENT SETINFO`.
    Library(Bytes),
    Version(Bytes),
    Caching,
    Id,
}

#[derive(Debug)]
pub(crate) struct Credentials {
    pub(crate) user: Bytes,
    pub(crate) password: Bytes,
}

/// What is wrong with a request.
#[derive(Debug)]
enum Mistake {
    /// One that Valkey finds only when it runs the command, so that a transaction goes on without it.
    WhenRun(String),
    AtOnce(String),
}

impl Mistake {
    fn syntax() -> Self {
        Self::WhenRun("ERR syntax error".into())
    }

    fn refusal(message: impl Display) -> Self {
        Self::AtOnce(format!("ERR {message}"))
    }

    fn arity(command: &str) -> Self {
        Self::refusal(format_args!("wrong number of arguments for '{command}' command"))
    }

    fn when_run(self) -> Self {
        let (Self::WhenRun(error) | Self::AtOnce(error)) = self;
        Self::WhenRun(error)
    }

    fn at_once(self) -> Self {
        let (Self::WhenRun(error) | Self::AtOnce(error)) = self;
        Self::AtOnce(error)
    }
}

type Parsed<T = Request> = Result<T, Mistake>;

impl Request {
    pub(crate) fn parse(command: Option<CommandId>, arguments: Arguments) -> Request {
        let checked = table::parse(command, arguments).and_then(|request| {
            if let Request::Op(op) = request.without_snapshot() {
                countersign_kv::check_op(op).map_err(Mistake::refusal)?;
            }
            Ok(request)
        });
        checked.unwrap_or_else(|mistake| match mistake {
            Mistake::WhenRun(error) => Request::Constant(Frame::Error(error)),
            Mistake::AtOnce(error) => Request::Refused(Frame::Error(error)),
        })
    }

    /// A listing over many groups has no one lane to keep it in order, and what follows a `WATCH` needs its marks.
    /// A snapshot holds all that was sent before it, and nothing that was sent after.
    pub(crate) fn runs_alone(&self) -> bool {
        match self.without_snapshot() {
            Request::Range { span, .. } => span.only_tag().is_none(),
            Request::Info(sections) => Info::asks_for_keys(sections),
            // Its reply may be long, so a pipeline has one at a time.
            Request::Look(_) | Request::Purge(_) => true,
            Request::Scan { .. } | Request::CountKeys | Request::Watch(_) | Request::Snapshots(_) => true,
            _ => false,
        }
    }

    pub(crate) fn may_change_user(&self) -> bool {
        use LoginRequest::{Auth, Hello};
        matches!(self, Request::Reset | Request::Login(Auth(_) | Hello { credentials: Some(_), .. }))
    }

    fn without_snapshot(&self) -> &Request {
        if let Request::At(_, read) = self { read } else { self }
    }

    /// The memory that it holds beyond that of its arguments, or will as soon as it starts.
    pub(crate) fn extra_bytes(&self) -> usize {
        match self.without_snapshot() {
            Request::Constant(frame) | Request::Refused(frame) => frame.bytes(),
            Request::Info(_) => INFO_BYTES,
            Request::Scan { pattern: Some(pattern), .. } => pattern.bytes(),
            _ => 0,
        }
    }
}

impl<'a> Arguments<'a> {
    /// The command that the next word names.
    pub(crate) fn command(&self) -> Option<CommandId> {
        self.clone().next().and_then(CommandId::find)
    }

    fn word(&mut self) -> Parsed<&'a [u8]> {
        self.next().ok_or_else(Mistake::syntax)
    }

    fn bytes(&mut self) -> Parsed<Bytes> {
        self.word().map(Bytes::copy_from_slice)
    }

    fn integer(&mut self) -> Parsed<i64> {
        let not_integer = || Mistake::WhenRun("ERR value is not an integer or out of range".into());
        countersign_kv::parse_integer(self.word()?).ok_or_else(not_integer)
    }

    fn rest(self) -> Vec<Bytes> {
        self.map(Bytes::copy_from_slice).collect()
    }

    /// Takes the next word only if it is this one.
    fn take_keyword(&mut self, keyword: &[u8]) -> bool {
        self.clone().next().is_some_and(|word| word.eq_ignore_ascii_case(keyword)) && self.next().is_some()
    }

    /// The next word in lower case, for matching against names.
    fn keyword(&mut self) -> Option<SmallVec<[u8; 16]>> {
        self.next().map(|word| word.iter().take(MAX_QUOTED_BYTES).map(u8::to_ascii_lowercase).collect())
    }
}

fn quoted(word: &[u8]) -> String {
    format!("'{}'", String::from_utf8_lossy(&word[..word.len().min(MAX_QUOTED_BYTES)]))
}
