//! The charter's limits as operators write them, in an inventory or on a command line.

use std::str::FromStr;
use std::time::Duration;

use countersign_credentials::units::{parse_size, parse_time};
use countersign_types::{Limits, Millis};
use serde::Deserialize;

/// A duration such as `90s`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Time(pub Millis);

/// A size such as `256MiB`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Size(u64);

impl FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Ok(Self(parse_time(text)?.as_millis().try_into().unwrap_or(Millis::MAX)))
    }
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_size(text).map(Self)
    }
}

impl TryFrom<String> for Time {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl TryFrom<String> for Size {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// Whatever is left out keeps its value.
#[derive(Clone, Debug, Default, clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LimitChanges {
    /// Voting copies of each range: 3 or 5
    #[arg(long)]
    copies: Option<u8>,
    /// How long a node must be silent before it is declared dead
    #[arg(long, value_name = "TIME")]
    dead_after: Option<Time>,
    /// How long a removed copy's data is kept
    #[arg(long, value_name = "TIME")]
    delete_after: Option<Time>,
    /// A range splits above this size
    #[arg(long, value_name = "SIZE")]
    range_bytes: Option<Size>,
    /// A range splits when it is busier than this
    #[arg(long, value_name = "RATE")]
    range_ops_per_s: Option<u64>,
    /// The rate at which one node takes in copies
    #[arg(long, value_name = "SIZE")]
    repair_bytes_per_s: Option<Size>,
    /// The budget of balance moves; 0 pauses balancing
    #[arg(long, value_name = "RATE")]
    balance_moves_per_minute: Option<u32>,
    /// How long ONCE ids are kept
    #[arg(long, value_name = "TIME")]
    keep_once: Option<Time>,
}

impl LimitChanges {
    pub fn applied_to(&self, was: &Limits) -> Limits {
        Limits {
            copies: self.copies.unwrap_or(was.copies),
            dead_after_ms: self.dead_after.map_or(was.dead_after_ms, |time| time.0),
            delete_after_ms: self.delete_after.map_or(was.delete_after_ms, |time| time.0),
            range_bytes: self.range_bytes.map_or(was.range_bytes, |size| size.0),
            range_ops_per_s: self.range_ops_per_s.unwrap_or(was.range_ops_per_s),
            repair_bytes_per_s: self.repair_bytes_per_s.map_or(was.repair_bytes_per_s, |size| size.0),
            balance_moves_per_minute: self.balance_moves_per_minute.unwrap_or(was.balance_moves_per_minute),
            once_ms: self.keep_once.map_or(was.once_ms, |time| time.0),
        }
    }
}

/// Each limit's name and exact value, so that no change is lost to rounding.
pub fn spell(limits: &Limits) -> [(&'static str, String); 8] {
    let time = |ms| humantime::format_duration(Duration::from_millis(ms)).to_string();
    let size = |bytes: u64| match bytes.is_multiple_of(bytesize::MIB) {
        true => format!("{}MiB", bytes / bytesize::MIB),
        false => format!("{bytes}B"),
    };
    let Limits {
        copies,
        dead_after_ms,
        delete_after_ms,
        range_bytes,
        range_ops_per_s,
        repair_bytes_per_s,
        balance_moves_per_minute,
        once_ms,
    } = *limits;
    [
        ("copies", copies.to_string()),
        ("dead_after", time(dead_after_ms)),
        ("delete_after", time(delete_after_ms)),
        ("range_bytes", size(range_bytes)),
        ("range_ops_per_s", range_ops_per_s.to_string()),
        ("repair_bytes_per_s", size(repair_bytes_per_s)),
        ("balance_moves_per_minute", balance_moves_per_minute.to_string()),
        ("keep_once", time(once_ms)),
    ]
}
