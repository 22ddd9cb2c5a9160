//! Every command that routers know.

use super::{Mistake, Parsed, Request, connection, data, insight, quoted, snapshot};
use crate::frame::Frame;
use crate::parser::Arguments;

/// Which arguments are keys.
#[derive(Clone, Copy)]
enum Keys {
    None,
    First,
    All,
    EveryOther,
}

pub(super) struct Entry {
    name: &'static str,
    /// The number of words, the name included. A negative number is a minimum.
    arity: i64,
    flag: &'static str,
    keys: Keys,
    parse: fn(Arguments) -> Parsed,
}

const fn entry(
    name: &'static str,
    arity: i64,
    flag: &'static str,
    keys: Keys,
    parse: fn(Arguments) -> Parsed,
) -> Entry {
    Entry { name, arity, flag, keys, parse }
}

/// Searched in order, so the commonest come first. [`CommandId`] knows the places of the first three.
pub(super) static COMMANDS: &[Entry] = &[
    entry("get", 2, "readonly", Keys::First, data::get),
    entry("set", -3, "write", Keys::First, data::set),
    entry("mget", -2, "readonly", Keys::All, data::mget),
    entry("once", -4, "write", Keys::None, data::once),
    entry("adjust", -3, "write", Keys::First, data::adjust),
    entry("atomic", -3, "write", Keys::None, data::atomic),
    entry("incr", 2, "write", Keys::First, data::incr),
    entry("incrby", 3, "write", Keys::First, data::incrby),
    entry("decr", 2, "write", Keys::First, data::decr),
    entry("decrby", 3, "write", Keys::First, data::decrby),
    entry("del", -2, "write", Keys::All, data::del),
    entry("delifeq", 3, "write", Keys::First, data::delifeq),
    entry("exists", -2, "readonly", Keys::All, data::exists),
    entry("mset", -3, "write", Keys::EveryOther, data::mset),
    entry("msetnx", -3, "write", Keys::EveryOther, data::msetnx),
    entry("setnx", 3, "write", Keys::First, data::msetnx),
    entry("getset", 3, "write", Keys::First, data::getset),
    entry("getdel", 2, "write", Keys::First, data::getdel),
    entry("unlink", -2, "write", Keys::All, data::del),
    entry("strlen", 2, "readonly", Keys::First, data::strlen),
    entry("type", 2, "readonly", Keys::First, data::type_of),
    entry("range", -3, "readonly", Keys::None, data::range),
    entry("delrange", 3, "write", Keys::None, data::delrange),
    entry("scan", -2, "readonly", Keys::None, data::scan),
    entry("at", -3, "readonly", Keys::None, snapshot::at),
    entry("snapshot", -2, "admin", Keys::None, snapshot::snapshot),
    entry("dbsize", 1, "readonly", Keys::None, |_| Ok(Request::CountKeys)),
    entry("watch", -2, "fast", Keys::All, |arguments| Ok(Request::Watch(arguments.rest()))),
    entry("unwatch", 1, "fast", Keys::None, |_| Ok(Request::Unwatch)),
    entry("multi", 1, "fast", Keys::None, |_| Ok(Request::Multi)),
    entry("exec", 1, "fast", Keys::None, |_| Ok(Request::Exec)),
    entry("discard", 1, "fast", Keys::None, |_| Ok(Request::Discard)),
    entry("ping", -1, "fast", Keys::None, connection::ping),
    entry("echo", 2, "fast", Keys::None, connection::ping),
    entry("auth", -2, "no_auth", Keys::None, connection::auth),
    entry("hello", -1, "no_auth", Keys::None, connection::hello),
    entry("reset", 1, "no_auth", Keys::None, |_| Ok(Request::Reset)),
    entry("quit", -1, "no_auth", Keys::None, |_| Ok(Request::Quit)),
    entry("client", -2, "fast", Keys::None, connection::client),
    entry("select", 2, "fast", Keys::None, connection::select),
    entry("readonly", 1, "fast", Keys::None, connection::no_effect),
    entry("readwrite", 1, "fast", Keys::None, connection::no_effect),
    entry("info", -1, "fast", Keys::None, |arguments| Ok(Request::Info(arguments.rest()))),
    entry("slowlog", -2, "admin", Keys::None, insight::slowlog),
    entry("busiest", -2, "admin", Keys::None, insight::busiest),
    entry("config", -2, "fast", Keys::None, connection::config),
    entry("command", -1, "fast", Keys::None, connection::command),
];

/// A known command: its place in the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CommandId(u8);

impl CommandId {
    pub(crate) const GET: Self = Self(0);
    pub(crate) const SET: Self = Self(1);
    pub(crate) const MGET: Self = Self(2);

    #[inline]
    pub(crate) fn find(name: &[u8]) -> Option<Self> {
        let position = COMMANDS.iter().position(|entry| entry.name.as_bytes().eq_ignore_ascii_case(name));
        position.map(|position| Self(position as u8))
    }

    pub(crate) fn all() -> impl Iterator<Item = Self> {
        (0..COMMANDS.len() as u8).map(Self)
    }

    pub(crate) fn index(self) -> usize {
        self.0.into()
    }

    /// In lower case.
    pub(crate) fn name(self) -> &'static str {
        self.entry().name
    }

    pub(crate) fn needs_login(self) -> bool {
        self.entry().flag != "no_auth"
    }

    /// Whether it reads or writes keys, and leaves nothing behind on its connection unless a transaction is open.
    pub(crate) fn is_data(self) -> bool {
        matches!(self, Self::GET | Self::SET | Self::MGET)
            || matches!(self.entry().flag, "readonly" | "write")
    }

    pub(crate) fn writes(self) -> bool {
        self.entry().flag == "write"
    }

    pub(super) fn entry(self) -> &'static Entry {
        &COMMANDS[self.index()]
    }
}

/// `command` is what the first of the arguments names.
pub(super) fn parse(command: Option<CommandId>, mut arguments: Arguments) -> Parsed {
    let words = arguments.len() as i64;
    let name = arguments.word()?;
    let unknown = || {
        let hint = if name.eq_ignore_ascii_case(b"add") { "; ADD is a step of ATOMIC" } else { "" };
        Mistake::refusal(format_args!("unknown command {}{hint}", quoted(name)))
    };
    let entry = command.ok_or_else(unknown)?.entry();
    if words != entry.arity && (entry.arity > 0 || words < -entry.arity) {
        return Err(Mistake::arity(entry.name));
    }
    (entry.parse)(arguments)
}

impl Entry {
    /// The command's line in the reply to `COMMAND`.
    pub(super) fn describe(&self) -> Frame {
        let first_last_and_step = match self.keys {
            Keys::None => [0, 0, 0],
            Keys::First => [1, 1, 1],
            Keys::All => [1, -1, 1],
            Keys::EveryOther => [1, -1, 2],
        };
        let flags = Frame::Array(vec![Frame::Status(self.flag)]);
        let mut fields = vec![Frame::text(self.name), Frame::Integer(self.arity), flags];
        fields.extend(first_last_and_step.map(Frame::Integer));
        // Access categories, tips, key specifications and subcommands, which clients expect to be present.
        fields.extend(std::iter::repeat_n(Frame::Array(Vec::new()), 4));
        Frame::Array(fields)
    }
}
