//! Replies, and their encoding in RESP2 and RESP3.

use std::fmt::Display;

use countersign_types::command::{Fault, Lack, Value};
use countersign_types::encoded::Buffer;
use countersign_types::snapshot::{Listed, Managed};
use countersign_types::{Bytes, Failure};

use crate::dependencies::Cause;

pub(crate) const CRLF: &[u8] = b"\r\n";
/// The first word of an error after which the same command may be sent again. It is not Redis's `TRYAGAIN`, on which
/// go-redis resends a whole pipeline, with the writes in it that succeeded.
pub(crate) const TRY_AGAIN: &str = "TRYAGAINLATER";
pub(crate) const OVERLOADED: &[u8] = b"-TRYAGAINLATER the cluster is overloaded; nothing was written\r\n";
pub(crate) const BRIEF: &[u8] = b"-TRYAGAINLATER\r\n";
const STOPPED: &[u8] =
    b"-TRYAGAINLATER it came behind a write of this connection that failed; nothing was written\r\n";
const BEHIND_FULL_TAG: &str = "TRYAGAINLATER it came behind a write of this connection that found no room in one of its \
                               tags; nothing was written";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Protocol {
    #[default]
    Resp2 = 2,
    Resp3 = 3,
}

/// One reply, or an item of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Frame {
    Status(&'static str),
    /// Begins with the word by which clients tell errors apart.
    Error(String),
    /// `TRYAGAINLATER` for overload.
    Overloaded,
    /// `TRYAGAINLATER` behind a [write that has failed](crate::dependencies).
    Stopped,
    Integer(i64),
    Bulk(Bytes),
    /// Text for people to read.
    Verbatim(String),
    Null,
    /// Differs from `Null` in RESP2 only.
    NullArray,
    Array(Vec<Frame>),
    /// An array of so many items, which have been written out.
    Written(usize, Buffer),
    Map(Vec<(&'static str, Frame)>),
    Prepared(&'static Prepared),
}

/// A long reply that never changes and is the same in both protocols. It is written out once, so that asking for it
/// costs next to nothing. It counts for as much as the frame did, which bounds how many a connection is owed.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Prepared {
    text: Vec<u8>,
    bytes: usize,
}

impl From<Frame> for Prepared {
    fn from(frame: Frame) -> Self {
        let mut text = Vec::new();
        frame.encode(Protocol::Resp2, &mut text);
        Self { text, bytes: frame.bytes() }
    }
}

impl Frame {
    pub(crate) const OK: Frame = Frame::Status("OK");

    pub(crate) fn error(kind: &str, message: impl Display) -> Frame {
        Frame::Error(format!("{kind} {message}"))
    }

    pub(crate) fn text(text: &str) -> Frame {
        Frame::Bulk(Bytes::copy_from_slice(text.as_bytes()))
    }

    /// `TRYAGAINLATER` is given only if nothing can have happened.
    pub(crate) fn failure(failure: &Failure, writes: bool) -> Frame {
        match failure {
            Failure::Unknown if writes => Frame::error("UNKNOWN", failure),
            Failure::Unknown => Frame::error(TRY_AGAIN, "the read got no answer in time"),
            Failure::Unavailable | Failure::Restoring | Failure::Unproved | Failure::Contended => {
                Frame::error(TRY_AGAIN, failure)
            }
            Failure::Overloaded => Frame::Overloaded,
            Failure::DiskFull => Frame::error("DISKFULL", failure),
            Failure::TagFull => Frame::error("TAGFULL", failure),
            Failure::Fenced => Frame::error("FENCED", failure),
            Failure::Disputed(_) => Frame::error("DISPUTED", failure),
            Failure::Invalid(_) => Frame::error("ERR", failure),
        }
    }

    /// The error of a command that got part of the way. It ends with the key to go on from, quoted as `redis-cli`
    /// reads it.
    pub(crate) fn unfinished(kind: &str, cause: impl Display, from: &[u8]) -> Frame {
        Frame::error(kind, format_args!("{cause}; go on from \"{}\"", from.escape_ascii()))
    }

    pub(crate) fn unlogged() -> Frame {
        Frame::error("NOLOG", "this router cannot write its access log; nothing was written")
    }

    pub(crate) fn revoked() -> Frame {
        Frame::error(TRY_AGAIN, "its user's rights or password changed while it waited; nothing was written")
    }

    /// The reply to a command behind a write that has failed.
    pub(crate) fn stopped(cause: Cause) -> Frame {
        let text = "it came behind a write of this connection that found no room; nothing was written";
        match cause {
            Cause::Other => Frame::Stopped,
            Cause::SomeTagFull => Frame::Error(BEHIND_FULL_TAG.into()),
            Cause::DiskFull => Frame::error("DISKFULL", text),
            Cause::TagFull => Frame::error("TAGFULL", text),
        }
    }

    /// Some if it tells the client to send the request again, or what is left of it.
    #[inline]
    pub(crate) fn cause(&self) -> Option<Cause> {
        let word = match self {
            Frame::Overloaded | Frame::Stopped => TRY_AGAIN,
            Frame::Error(text) if text == BEHIND_FULL_TAG => return Some(Cause::SomeTagFull),
            Frame::Error(text) => text.split(' ').next()?,
            // Such is the rest of a refused transaction, beside its repeats.
            Frame::Array(replies) => return replies.iter().find_map(Frame::cause),
            _ => return None,
        };
        match word {
            TRY_AGAIN | "UNKNOWN" | "PARTIAL" | "NOLOG" | "DISPUTED" | "FENCED" => Some(Cause::Other),
            "DISKFULL" => Some(Cause::DiskFull),
            "TAGFULL" => Some(Cause::TagFull),
            _ => None,
        }
    }

    /// The text of an error.
    pub(crate) fn error_text(&self) -> Option<&str> {
        let line = match self {
            Frame::Error(text) => return Some(text),
            Frame::Overloaded => OVERLOADED,
            Frame::Stopped => STOPPED,
            _ => return None,
        };
        str::from_utf8(line[1..].trim_ascii_end()).ok()
    }

    /// Roughly the memory that it holds.
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Frame>()
            + match self {
                Frame::Status(_)
                | Frame::Overloaded
                | Frame::Stopped
                | Frame::Integer(_)
                | Frame::Null
                | Frame::NullArray => 0,
                Frame::Error(text) | Frame::Verbatim(text) => text.len(),
                Frame::Bulk(bytes) => bytes.len(),
                Frame::Written(_, text) => text.len(),
                Frame::Prepared(prepared) => prepared.bytes,
                Frame::Array(items) => items.iter().map(Frame::bytes).sum(),
                Frame::Map(fields) => fields.iter().map(|(_, value)| value.bytes()).sum(),
            }
    }

    pub(crate) fn encode(&self, protocol: Protocol, out: &mut Vec<u8>) {
        let resp3 = protocol == Protocol::Resp3;
        match self {
            Frame::Status(text) => line(b'+', text.as_bytes(), out),
            // An error may quote the client, and a line break in it would pass for the next reply.
            Frame::Error(text) => line(b'-', text.replace(['\r', '\n'], " ").as_bytes(), out),
            Frame::Overloaded => out.extend_from_slice(OVERLOADED),
            Frame::Stopped => out.extend_from_slice(STOPPED),
            Frame::Integer(integer) => number(b':', *integer, out),
            Frame::Bulk(bytes) => blob(b'$', bytes, out),
            Frame::Verbatim(text) if resp3 => blob(b'=', format!("txt:{text}").as_bytes(), out),
            Frame::Verbatim(text) => blob(b'$', text.as_bytes(), out),
            Frame::Null | Frame::NullArray if resp3 => line(b'_', b"", out),
            Frame::Null => number(b'$', -1, out),
            Frame::NullArray => number(b'*', -1, out),
            Frame::Array(items) => {
                number(b'*', items.len(), out);
                items.iter().for_each(|item| item.encode(protocol, out));
            }
            Frame::Written(count, text) => {
                number(b'*', *count, out);
                out.extend_from_slice(text);
            }
            Frame::Prepared(prepared) => out.extend_from_slice(&prepared.text),
            Frame::Map(fields) => {
                let (marker, count) = if resp3 { (b'%', fields.len()) } else { (b'*', 2 * fields.len()) };
                number(marker, count, out);
                for (name, value) in fields {
                    blob(b'$', name.as_bytes(), out);
                    value.encode(protocol, out);
                }
            }
        }
    }
}

impl From<Option<Bytes>> for Frame {
    fn from(stored: Option<Bytes>) -> Self {
        stored.map_or(Frame::Null, Frame::Bulk)
    }
}

impl From<Fault> for Frame {
    fn from(fault: Fault) -> Self {
        Frame::error(error_kind(fault), fault)
    }
}

impl From<Value> for Frame {
    #[inline]
    fn from(value: Value) -> Self {
        match value {
            Value::Ok => Frame::OK,
            Value::Nil => Frame::Null,
            Value::Integer(integer) => Frame::Integer(integer),
            Value::Bytes(bytes) => Frame::Bulk(bytes),
            Value::List(items) => Frame::Array(items.into_iter().map(Frame::from).collect()),
            Value::Fault(fault) => fault.into(),
            Value::Type { is_string } => Frame::Status(if is_string { "string" } else { "none" }),
            Value::Balances(balances) => Frame::Array(balances.into_iter().map(Frame::Integer).collect()),
            Value::StepFailed(failed) => Frame::error(error_kind(failed.fault), failed),
        }
    }
}

impl From<Managed> for Frame {
    fn from(managed: Managed) -> Self {
        let seconds = |ms: u64| Frame::Integer((ms / 1_000) as i64);
        let describe = |Listed { id, age_ms, left_ms, is_whole }| {
            let extent = Frame::text(if is_whole { "whole" } else { "partial" });
            Frame::Array(vec![Frame::text(&id.to_string()), seconds(age_ms), seconds(left_ms), extent])
        };
        match managed {
            Managed::Created(id, _) => Frame::text(&id.to_string()),
            Managed::Listed(listed) => Frame::Array(listed.into_iter().map(describe).collect()),
            Managed::Dropped(true) => Frame::OK,
            Managed::Dropped(false) => Frame::error("NOSNAPSHOT", "no snapshot with this token is open"),
            Managed::Refused(refusal) => {
                Frame::error(if refusal.is_transient() { TRY_AGAIN } else { "ERR" }, refusal)
            }
        }
    }
}

fn error_kind(fault: Fault) -> &'static str {
    match fault {
        Fault::BelowFloor { .. } => "BELOWFLOOR",
        Fault::IdReused => "IDREUSED",
        Fault::LeftOut(Lack::Disk) => "DISKFULL",
        Fault::LeftOut(Lack::Tag) => "TAGFULL",
        Fault::LeftOut(Lack::Fence) => "FENCED",
        Fault::LeftOut(Lack::Size) | Fault::Malformed => "ERR",
        Fault::NoSnapshot => "NOSNAPSHOT",
        Fault::WriteOnce => "NOPERM",
        Fault::Present | Fault::Missing | Fault::Differs => "CONDITION",
        Fault::NotInteger | Fault::Overflow | Fault::ReplyTooLarge | Fault::ReadsTooMuch => "ERR",
    }
}

#[inline]
fn line(marker: u8, text: &[u8], out: &mut Vec<u8>) {
    out.push(marker);
    out.extend_from_slice(text);
    out.extend_from_slice(CRLF);
}

#[inline]
pub(crate) fn number(marker: u8, number: impl itoa::Integer, out: &mut Vec<u8>) {
    // A few digits are not worth a call to copy.
    out.push(marker);
    itoa::Buffer::new().format(number).bytes().for_each(|digit| out.push(digit));
    out.extend_from_slice(CRLF);
}

#[inline]
pub(crate) fn string(string: Option<&[u8]>, protocol: Protocol, out: &mut Vec<u8>) {
    match string {
        Some(string) => blob(b'$', string, out),
        None => Frame::Null.encode(protocol, out),
    }
}

#[inline]
pub(crate) fn blob(marker: u8, bytes: &[u8], out: &mut Vec<u8>) {
    out.reserve(bytes.len() + 16);
    number(marker, bytes.len(), out);
    out.extend_from_slice(bytes);
    out.extend_from_slice(CRLF);
}
