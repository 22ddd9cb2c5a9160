//! Which of a backup's keys are restored, and where to.

use std::cell::LazyCell;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Result, anyhow, bail, ensure};
use countersign_gateway::ANY_TAG;
use countersign_tools::escapes::unescape;
use countersign_types::feed::Change;
use countersign_types::items::ItemView;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::restore::Restore;
use countersign_types::{Bytes, Span, keys};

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
    /// Read those as other commands print keys, with \xNN for any byte
    #[arg(long)]
    escaped: bool,
}

#[derive(Clone, PartialEq, Default)]
pub struct Selection {
    /// In the backup.
    pub span: Span,
    pub under: Bytes,
}

impl SelectionArgs {
    pub fn parse(self) -> Result<Selection> {
        let bytes = |text: OsString| match self.escaped {
            true => Bytes::from(unescape(text.as_bytes())),
            false => Bytes::copy_from_slice(text.as_bytes()),
        };
        let span = match self.prefix.map(bytes) {
            Some(prefix) if prefix.starts_with(ANY_TAG.as_bytes()) => {
                bail!("{ANY_TAG} stands for any tag, but a restore takes one span of keys; name the tag")
            }
            Some(prefix) => Span::prefixed(&prefix),
            None => Span { start: self.start.map(bytes).unwrap_or_default(), end: self.end.map(bytes) },
        };
        ensure!(!span.is_empty(), "--end must come after --start");
        Ok(Selection { span, under: self.under.map(bytes).unwrap_or_default() })
    }
}

/// The span, widened to take in the whole of any tag that it cuts.
pub fn whole_tags(span: &Span) -> Span {
    let end = span.end.as_ref().and_then(|end| match keys::group(end) {
        tag if tag.len() < end.len() => Span::prefixed(tag).end,
        _ => Some(end.clone()),
    });
    Span { start: keys::group(&span.start).into(), end }
}

impl Selection {
    pub fn of(restore: &Restore) -> Self {
        Self { span: restore.keys.clone(), under: restore.under.clone() }
    }

    pub fn is_everything(&self) -> bool {
        *self == Self::default()
    }

    /// Whether some keys go back to the backup's moment, while the others stay as they are.
    pub fn is_part_in_place(&self) -> bool {
        self.under.is_empty() && !self.is_everything()
    }

    /// Where in the cluster the keys go.
    pub fn target(&self) -> Span {
        let end = self.span.end.as_ref().map(|end| self.moved(end)).or(Span::prefixed(&self.under).end);
        Span { start: self.moved(&self.span.start), end }
    }

    /// The keys that clients are refused meanwhile. `ONCE` ids belong to whole tags.
    pub fn closed(&self) -> Span {
        whole_tags(&self.target())
    }

    /// The share of those that falls to one of the backup's parts.
    pub fn closed_for(&self, part: &Span) -> Span {
        let Span { start, end } = self.closed();
        let inner_end = part.end.as_ref().filter(|end| self.span.ends_after(end));
        Span {
            start: if part.start > self.span.start { self.moved(&part.start) } else { start },
            end: inner_end.map(|end| self.moved(end)).or(end),
        }
    }

    /// Lends `take` each item that is restored, as it is restored.
    pub fn pick<'a>(
        &self,
        items: impl Iterator<Item = ItemView<'a>>,
        mut take: impl FnMut(ItemView),
    ) -> Result<()> {
        let closed = LazyCell::new(|| self.closed());
        let is_picked = |item: &ItemView| match item.id {
            Some(_) => self.under.is_empty() && closed.contains(item.key),
            None => self.span.contains(item.key),
        };
        for item in items.filter(is_picked) {
            if self.under.is_empty() {
                take(item);
            } else {
                let item = ItemView { key: &self.moved(item.key), ..item };
                countersign_kv::check_view(item)
                    .map_err(|reason| anyhow!("with --under in front, a {reason}"))?;
                take(item);
            }
        }
        Ok(())
    }

    /// The same for one of the feed's changes.
    pub fn change(&self, change: &Change) -> Result<Option<Change>> {
        let moved = |key: &Bytes, id: Option<&Bytes>, value: Option<&Bytes>| {
            let (item, mut moved) =
                (ItemView { key, id: id.map(|it| &it[..]), value: value.map(|it| &it[..]) }, None);
            countersign_kv::check_view(item).map_err(|reason| anyhow!(reason))?;
            self.pick(std::iter::once(item), |item| moved = Some(Bytes::from(item.key))).map(|()| moved)
        };
        Ok(match change {
            Change::Set { key, value } => {
                moved(key, None, Some(value))?.map(|key| Change::Set { key, value: value.clone() })
            }
            Change::Delete { key } => moved(key, None, None)?.map(|key| Change::Delete { key }),
            &Change::Add { ref key, delta } => moved(key, None, None)?.map(|key| Change::Add { key, delta }),
            Change::Once { group, id, kept } => {
                moved(group, Some(id), kept.as_ref())?.map(|_| change.clone())
            }
            Change::Purge(span) if span.overlaps(&self.span) => self.target_of(span).map(Change::Purge),
            Change::Purge(_) | Change::Snapshot { .. } | Change::Restoring { .. } => None,
        })
    }

    /// Where the selected keys of `span` go, between bounds that are no longer than a key may be.
    fn target_of(&self, span: &Span) -> Option<Span> {
        let next_key = |bound: Bytes| match bound.len() > MAX_KEY_BYTES {
            true => Span::prefixed(&bound[..MAX_KEY_BYTES]).end,
            false => Some(bound),
        };
        let Span { start, end } = Self { span: span.intersection(&self.span), ..self.clone() }.target();
        Some(Span { start: next_key(start)?, end: end.and_then(next_key) })
    }

    fn moved(&self, key: &[u8]) -> Bytes {
        [&self.under, key].concat().into()
    }
}

#[test]
fn bounds_can_be_given_as_they_are_printed() {
    let start = |escaped| {
        let args =
            SelectionArgs { prefix: None, start: Some(r"id\x00".into()), end: None, under: None, escaped };
        args.parse().unwrap().span.start
    };
    assert_eq!([true, false].map(start), [&b"id\0"[..], br"id\x00"].map(Bytes::copy_from_slice));
}

#[test]
fn a_purge_keeps_its_keys_and_gets_legal_bounds_under_a_prefix() {
    let (selection, long) =
        (Selection { under: "old/".into(), ..Selection::default() }, |byte| vec![byte; MAX_KEY_BYTES]);
    let purge = Change::Purge(Span { start: long(b'a').into(), end: Some(long(b'c').into()) });
    let Some(Change::Purge(span)) = selection.change(&purge).unwrap() else { panic!() };
    assert!(span.end.iter().chain([&span.start]).all(|bound| bound.len() <= MAX_KEY_BYTES));
    let is_purged = |byte| span.contains(&selection.moved(&long(byte))[..MAX_KEY_BYTES]);
    assert_eq!(b"abcd".map(is_purged), [false, true, true, false]);
}
