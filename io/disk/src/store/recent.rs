//! The rows that a reading thread has just found in the runs.
//!
//! A batch asks for each row once to start the disk, and a command may ask twice more. Each would unpack the block again.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};

use byteview::ByteView;
use countersign_types::Bytes;
use countersign_types::disk::Space;

use super::key::Key;
use super::layers::Layers;
use super::manifest::Version;

/// A few for each job of a batch.
const MOST_ROWS: usize = 64;
const MOST_VALUE_BYTES: usize = 2 << 10;

type Row = (u64, Space, Bytes, Option<ByteView>);

/// The runs of one version never change, so the rows hold for as long as jobs have that version.
#[derive(Default)]
pub struct Recent(RefCell<(Weak<Version>, VecDeque<Row>)>);

impl Recent {
    pub fn get(&self, layers: Layers<'_>, key: Key<'_>) -> io::Result<Option<ByteView>> {
        layers.get_over(key, |key| self.in_runs(layers, key))
    }

    fn in_runs(&self, layers: Layers<'_>, key: Key<'_>) -> io::Result<Option<ByteView>> {
        let (version, rows) = &mut *self.0.borrow_mut();
        if version.as_ptr() != Arc::as_ptr(&layers.view.version) {
            *version = Arc::downgrade(&layers.view.version);
            rows.clear();
        }
        let is_its =
            |(hash, space, bytes, _): &&Row| (*hash, *space, &bytes[..]) == (key.hash, key.space, key.bytes);
        if let Some((.., value)) = rows.iter().find(is_its) {
            return Ok(value.clone());
        }
        let value = layers.in_runs(key)?;
        if value.as_ref().is_none_or(|value| value.len() <= MOST_VALUE_BYTES) {
            rows.truncate(MOST_ROWS - 1);
            rows.push_front((key.hash, key.space, key.bytes.into(), value.as_deref().map(ByteView::new)));
        }
        Ok(value)
    }
}
