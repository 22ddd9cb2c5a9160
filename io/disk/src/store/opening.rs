//! Opens a store's tables side by side. A full node has ten thousand, and each takes a few reads of a cold disk.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::{io, iter, mem};

use super::table::{Facts, Table, Tables};
use crate::limits::*;
use crate::threads::{self, lock};

/// Returns the tables by their ids, or the error of the first that has one. A table may be listed more than once.
pub fn open_all<'a>(
    tables: &Tables,
    listed: impl Iterator<Item = &'a Facts>,
) -> io::Result<BTreeMap<u64, Arc<Table>>> {
    let wanted = BTreeMap::from_iter(listed.map(|facts| (facts.id, facts.clone())));
    let openers = (wanted.len() / TABLES_PER_OPENER).min(MOST_OPENERS);
    let (wanted, opened) = (Arc::new(Mutex::new(wanted)), Arc::new(Mutex::new(BTreeMap::new())));
    let open = {
        let (tables, opened) = (tables.clone(), opened.clone());
        move || {
            for (id, facts) in iter::from_fn(|| lock(&wanted).pop_first()) {
                let table = tables.open(&facts);
                lock(&opened).insert(id, table);
            }
        }
    };
    // This thread does the work of any that cannot be started.
    let helpers = Vec::from_iter((1..openers).filter_map(|_| threads::spawn("open", open.clone()).ok()));
    open();
    drop(helpers);
    mem::take(&mut *lock(&opened)).into_iter().map(|(id, table)| Ok((id, Arc::new(table?)))).collect()
}
