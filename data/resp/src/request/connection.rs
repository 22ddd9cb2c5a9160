//! The commands that clients send on connecting, none of which reaches a node.

use std::sync::LazyLock;

use countersign_types::Bytes;

use super::table::{COMMANDS, CommandId, Entry};
use super::{Credentials, LoginRequest, Mistake, Parsed, Request, data, insight, quoted};
use crate::frame::{Frame, Prepared, Protocol};
use crate::insight::Look;
use crate::limits::{MAX_CONFIG_PATTERNS, MAX_NAME_BYTES};
use crate::parser::Arguments;
use crate::user::DEFAULT_USER;

/// What benchmarks and graphical clients ask for. Every write is logged and synced.
const SETTINGS: [(&str, &str); 4] =
    [("appendfsync", "always"), ("appendonly", "yes"), ("databases", "1"), ("save", "")];

/// The reply to `COMMAND`, and each of its lines.
static DESCRIPTION: LazyLock<Prepared> =
    LazyLock::new(|| Frame::Array(COMMANDS.iter().map(Entry::describe).collect()).into());
static LINES: LazyLock<Vec<Prepared>> =
    LazyLock::new(|| COMMANDS.iter().map(|entry| entry.describe().into()).collect());

pub(super) fn ping(mut arguments: Arguments) -> Parsed {
    match arguments.len() {
        0 => constant(Frame::Status("PONG")),
        1 => constant(Frame::Bulk(arguments.bytes()?)),
        _ => Err(Mistake::arity("ping").when_run()),
    }
}

pub(super) fn auth(mut arguments: Arguments) -> Parsed {
    let user = match arguments.len() {
        1 => DEFAULT_USER.into(),
        2 => arguments.bytes()?,
        _ => return Err(Mistake::syntax()),
    };
    Ok(Request::Login(LoginRequest::Auth(Credentials { user, password: arguments.bytes()? })))
}

/// `HELLO [2|3 [AUTH user password] [SETNAME name]]`
pub(super) fn hello(mut arguments: Arguments) -> Parsed {
    let protocol = match arguments.next().map(countersign_kv::parse_integer) {
        None => None,
        Some(Some(2)) => Some(Protocol::Resp2),
        Some(Some(3)) => Some(Protocol::Resp3),
        Some(Some(_)) => return Err(Mistake::AtOnce("NOPROTO unsupported protocol version".into())),
        Some(None) => return Err(Mistake::refusal("Protocol version is not an integer or out of range")),
    };
    let (mut credentials, mut name) = (None, None);
    while let Some(option) = arguments.keyword() {
        match (&option[..], arguments.len()) {
            (b"auth", 2..) => {
                credentials = Some(Credentials { user: arguments.bytes()?, password: arguments.bytes()? });
            }
            (b"setname", 1..) => name = Some(client_name(arguments.word()?)?),
            _ => {
                return Err(Mistake::refusal(format_args!(
                    "Syntax error in HELLO option {}",
                    quoted(&option)
                )));
            }
        }
    }
    Ok(Request::Login(LoginRequest::Hello { protocol, credentials, name }))
}

pub(super) fn client(mut arguments: Arguments) -> Parsed {
    let subcommand = arguments.keyword().unwrap_or_default();
    match (&subcommand[..], arguments.len()) {
        (b"setname", 1) => Ok(Request::Login(LoginRequest::SetName(client_name(arguments.word()?)?))),
        (b"getname", 0) => Ok(Request::Login(LoginRequest::GetName)),
        (b"id", 0) => Ok(Request::Login(LoginRequest::Id)),
        (b"setinfo", 2) => match &arguments.keyword().unwrap_or_default()[..] {
            b"lib-name" => Ok(Request::Login(LoginRequest::Library(arguments.bytes()?))),
            b"lib-ver" => Ok(Request::Login(LoginRequest::Version(arguments.bytes()?))),
            other => Err(Mistake::refusal(format_args!("Unrecognized option {}", quoted(other)))),
        },
        (b"list", _) => insight::clients(arguments),
        (b"info", 0) => Ok(Request::Look(Look::OwnClient)),
        (b"tracking", 1..) => tracking(arguments),
        (b"caching", 1) => Ok(Request::Login(LoginRequest::Caching)),
        (b"setname" | b"getname" | b"id" | b"info" | b"setinfo" | b"tracking" | b"caching", _) => {
            Err(Mistake::arity(&format!("client|{}", subcommand.escape_ascii())))
        }
        _ => Err(unknown_subcommand(
            &subcommand,
            "CLIENT SETNAME, GETNAME, SETINFO, ID, INFO, LIST and TRACKING",
        )),
    }
}

/// valkey-go does not connect without `ON OPTIN`. That promises invalidations only for reads that follow a
/// `CLIENT CACHING YES`, and those are refused.
fn tracking(arguments: Arguments) -> Parsed {
    let is = |words: &[&str]| {
        arguments.len() == words.len()
            && arguments.clone().zip(words).all(|(own, word)| own.eq_ignore_ascii_case(word.as_bytes()))
    };
    if is(&["on", "optin"]) || is(&["off"]) {
        return constant(Frame::OK);
    }
    Err(Mistake::refusal("no invalidations are sent, so CLIENT TRACKING takes only OFF or ON OPTIN"))
}

pub(super) fn select(mut arguments: Arguments) -> Parsed {
    match arguments.integer()? {
        0 => constant(Frame::OK),
        _ => Err(Mistake::refusal("DB index is out of range")),
    }
}

/// `READONLY` lets a replica answer, and `valkey-cli --bigkeys` insists on sending it. Leaders answer all the same.
pub(super) fn no_effect(_: Arguments) -> Parsed {
    constant(Frame::OK)
}

pub(super) fn config(mut arguments: Arguments) -> Parsed {
    match (&arguments.keyword().unwrap_or_default()[..], arguments.len()) {
        (b"get", 0) => Err(Mistake::arity("config|get")),
        (b"get", patterns) if patterns > MAX_CONFIG_PATTERNS => {
            Err(Mistake::refusal(format_args!("CONFIG GET takes at most {MAX_CONFIG_PATTERNS} patterns")))
        }
        (b"get", _) => {
            let mut asked = [false; SETTINGS.len()];
            while let Some(pattern) = arguments.keyword() {
                let pattern = data::glob(&pattern)?;
                for (asked, (name, _)) in asked.iter_mut().zip(SETTINGS) {
                    *asked |= pattern.matches(name.as_bytes());
                }
            }
            let chosen = SETTINGS.into_iter().zip(asked).filter(|(_, asked)| *asked);
            constant(Frame::Map(chosen.map(|((name, value), _)| (name, Frame::text(value))).collect()))
        }
        (other, _) => Err(unknown_subcommand(other, "CONFIG GET")),
    }
}

/// `COMMAND DOCS` is refused, whereupon `valkey-cli` falls back to `COMMAND` and its own help texts.
pub(super) fn command(mut arguments: Arguments) -> Parsed {
    match (arguments.keyword().as_deref(), arguments.len()) {
        (None | Some(b"info"), 0) => constant(Frame::Prepared(&DESCRIPTION)),
        (Some(b"info"), names) if names <= COMMANDS.len() => {
            let line = |id: CommandId| Frame::Prepared(&LINES[id.index()]);
            let described = arguments.map(|name| CommandId::find(name).map_or(Frame::Null, line));
            constant(Frame::Array(described.collect()))
        }
        (Some(b"count"), 0) => constant(Frame::Integer(COMMANDS.len() as i64)),
        (Some(b"info" | b"count"), _) => Err(Mistake::arity("command")),
        (other, _) => Err(unknown_subcommand(other.unwrap_or_default(), "COMMAND, COMMAND INFO and COUNT")),
    }
}

fn client_name(name: &[u8]) -> Parsed<Bytes> {
    if !name.iter().all(u8::is_ascii_graphic) {
        return Err(Mistake::refusal("Client names cannot contain spaces, newlines or special characters."));
    }
    if name.len() > MAX_NAME_BYTES {
        return Err(Mistake::refusal(format_args!(
            "client name is too large: the limit is {MAX_NAME_BYTES} bytes"
        )));
    }
    Ok(Bytes::copy_from_slice(name))
}

pub(super) fn unknown_subcommand(subcommand: &[u8], supported: &str) -> Mistake {
    Mistake::refusal(format_args!("unknown subcommand {}. Supported: {supported}.", quoted(subcommand)))
}

fn constant(frame: Frame) -> Parsed {
    Ok(Request::Constant(frame))
}
