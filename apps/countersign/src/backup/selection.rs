//! Which of a backup's keys are restored, and where to.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Result, anyhow, ensure};
use countersign_types::command::Item;
use countersign_types::{Bytes, Span};
use serde::Serialize;

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Part of a backup, into a cluster that may be in use")]
pub struct SelectionArgs {
    /// Only the keys that begin with this
    #[arg(long, value_name = "TEXT", conflicts_with_all = ["start", "end"])]
    prefix: Option<OsString>,
    /// Only the keys from this one on
    #[arg(long, value_name = "KEY")]
    start: Option<OsString>,
    /// Only the keys before this one
    #[arg(long, value_name = "KEY")]
    end: Option<OsString>,
    /// Put this in front of every key, and leave out ONCE ids
    #[arg(long, value_name = "TEXT")]
    under: Option<OsString>,
}

#[derive(PartialEq, Default, Serialize)]
pub struct Selection {
    /// In the backup.
    pub span: Span,
    under: Bytes,
}

impl SelectionArgs {
    pub fn parse(self) -> Result<Selection> {
        let bytes = |text: OsString| Bytes::copy_from_slice(text.as_bytes());
        let span = match self.prefix {
            Some(prefix) => Span::prefixed(prefix.as_bytes()),
            None => Span { start: self.start.map(bytes).unwrap_or_default(), end: self.end.map(bytes) },
        };
        ensure!(!span.is_empty(), "--end must come after --start");
        Ok(Selection { span, under: self.under.map(bytes).unwrap_or_default() })
    }
}

impl Selection {
    pub fn is_everything(&self) -> bool {
        *self == Self::default()
    }

    /// Where in the cluster the keys go.
    pub fn target(&self) -> Span {
        let end = self.span.end.as_ref().map(|end| self.moved(end)).or(Span::prefixed(&self.under).end);
        Span { start: self.moved(&self.span.start), end }
    }

    /// The item as it is restored, if it is.
    pub fn apply(&self, item: Item) -> Result<Option<Item>> {
        if !self.span.contains(&item.key) || (item.id.is_some() && !self.under.is_empty()) {
            return Ok(None);
        }
        if self.under.is_empty() {
            return Ok(Some(item));
        }
        let item = Item { key: self.moved(&item.key), ..item };
        countersign_kv::check_item(&item).map_err(|reason| anyhow!("with --under in front, a {reason}"))?;
        Ok(Some(item))
    }

    fn moved(&self, key: &[u8]) -> Bytes {
        [&self.under, key].concat().into()
    }
}
