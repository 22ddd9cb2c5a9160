//! The charter's limits as operators write them, in an inventory or on a command line.

use std::fmt::{self, Display};
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;

use bytesize::{GIB, KIB, MIB};
use countersign_credentials::units::{parse_size, parse_time};
use countersign_types::{Limits, Millis};
use serde::Deserialize;

use super::slips::Slip;

const SECOND_MS: Millis = 1_000;
const MINUTE_MS: Millis = 60 * SECOND_MS;
const HOUR_MS: Millis = 60 * MINUTE_MS;
const DAY_MS: Millis = 24 * HOUR_MS;

/// A duration such as `90s`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Time(pub Millis);

/// A size such as `256MiB`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Size(u64);

impl Time {
    /// To the nearest second, or minute if it is hours long.
    pub fn rounded(ms: Millis) -> Self {
        let unit_ms = match ms {
            ..SECOND_MS => 1,
            SECOND_MS..HOUR_MS => SECOND_MS,
            HOUR_MS.. => MINUTE_MS,
        };
        Self(ms.saturating_add(unit_ms / 2) / unit_ms * unit_ms)
    }
}

impl Display for Time {
    /// Exact, and in days at most, since months differ in length.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (days, rest) =
            (self.0 / DAY_MS, humantime::format_duration(Duration::from_millis(self.0 % DAY_MS)));
        match (days, self.0 % DAY_MS) {
            (0, _) => rest.fmt(f),
            (_, 0) => write!(f, "{days}d"),
            _ => write!(f, "{days}d {rest}"),
        }
    }
}

impl Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let whole = [(GIB, "GiB"), (MIB, "MiB"), (KIB, "KiB")]
            .into_iter()
            .find(|(unit, _)| self.0.is_multiple_of(*unit));
        let (unit, name) = whole.unwrap_or((1, "B"));
        write!(f, "{}{name}", self.0 / unit)
    }
}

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

/// One limit, as operators see it.
struct Setting {
    name: &'static str,
    value: u64,
    spell: fn(u64) -> String,
    /// Wide enough for any real cluster, and too narrow for the default with a wrong unit.
    usual: RangeInclusive<u64>,
    meaning: String,
}

/// Every field is taken apart by name, so that a new limit cannot go unshown or unchecked.
fn settings(limits: &Limits) -> [Setting; 8] {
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
    let [time, size, count]: [fn(u64) -> String; 3] =
        [|ms| Time(ms).to_string(), |bytes| Size(bytes).to_string(), |count| count.to_string()];
    let copy_time = Time::rounded(range_bytes.saturating_mul(SECOND_MS) / repair_bytes_per_s.max(1));
    [
        Setting {
            name: "copies",
            value: copies.into(),
            spell: count,
            usual: 3..=5,
            meaning: format!(
                "the disks hold {copies} times the data, and a range serves with {} of its copies down",
                copies / 2
            ),
        },
        Setting {
            name: "dead_after",
            value: dead_after_ms,
            spell: time,
            usual: SECOND_MS..=30 * MINUTE_MS,
            meaning: format!(
                "a lost node's ranges go {} without a spare copy before repair begins",
                time(dead_after_ms)
            ),
        },
        Setting {
            name: "delete_after",
            value: delete_after_ms,
            spell: time,
            usual: MINUTE_MS..=7 * DAY_MS,
            meaning: format!("a removed copy stays on its disk for {}", time(delete_after_ms)),
        },
        Setting {
            name: "range_bytes",
            value: range_bytes,
            spell: size,
            usual: 16 * MIB..=4 * GIB,
            meaning: format!(
                "a range splits above {}, and a tag of that size raises an alert",
                size(range_bytes)
            ),
        },
        Setting {
            name: "range_ops_per_s",
            value: range_ops_per_s,
            spell: count,
            usual: 1_000..=1_000_000,
            meaning: format!("a range splits when it serves more than {range_ops_per_s} commands a second"),
        },
        Setting {
            name: "repair_bytes_per_s",
            value: repair_bytes_per_s,
            spell: size,
            usual: 5 * MIB..=10 * GIB,
            meaning: format!("a node takes at least {copy_time} to copy one full range, in a repair too"),
        },
        Setting {
            name: "balance_moves_per_minute",
            value: balance_moves_per_minute.into(),
            spell: count,
            usual: 0..=6_000,
            meaning: format!(
                "a coordinator may make {balance_moves_per_minute} moves a minute that no repair or drain needs"
            ),
        },
        Setting {
            name: "keep_once",
            value: once_ms,
            spell: time,
            usual: 2 * HOUR_MS..=60 * DAY_MS,
            meaning: format!("a write under ONCE applies again if it is resent after {}", time(once_ms)),
        },
    ]
}

pub fn parse_cell_size(text: &str) -> anyhow::Result<u16> {
    let size = text.parse()?;
    countersign_rules::check_cell_size(size)?;
    Ok(size)
}

/// Each limit's name and exact value, so that no change is lost to rounding.
pub fn spell(limits: &Limits) -> [(&'static str, String); 8] {
    settings(limits).map(|Setting { name, value, spell, .. }| (name, spell(value)))
}

pub fn meanings(limits: &Limits) -> [String; 8] {
    settings(limits).map(|setting| setting.meaning)
}

/// The limits that `next` sets far from the usual.
pub fn unusual(was: Option<&Limits>, next: &Limits) -> Vec<Slip> {
    let before = settings(was.unwrap_or(&Limits::default()));
    let slip = |(before, Setting { name, value, spell, usual, .. }): (Setting, Setting)| {
        let (given, least, most) = (spell(value), spell(*usual.start()), spell(*usual.end()));
        let reason = format!("{name} is {given}, where {least} to {most} is usual");
        (value != before.value && !usual.contains(&value)).then(|| Slip::new(name, reason))
    };
    before.into_iter().zip(settings(next)).filter_map(slip).collect()
}
