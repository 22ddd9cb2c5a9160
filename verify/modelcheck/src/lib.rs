//! Models of the two places where a range's protocol departs most from textbook Raft, each checked in every
//! state that it can reach within small bounds.
//!
//! A model that passes might be too weak to fail, so each guard is also taken out in turn, and the checker
//! must then find the property that it protects broken.
#![cfg(test)]

mod moves;
mod recovery;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

type Term = u8;

/// A log's last term and its length. The greater is the better log.
type Position = (Term, usize);

/// Explores the model until it breaks one of `properties`, and returns whether it did.
fn breaks<M>(model: M, properties: &[&'static str]) -> bool
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Clone + Debug + PartialEq + Send + Sync + 'static,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let enough = HasDiscoveries::AnyOf(properties.iter().copied().collect());
    let checker = model.checker().finish_when(enough).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    let mut found = properties.iter().filter_map(|name| Some((name, checker.discovery(name)?)));
    found.next().map(|(name, path)| println!("broken: {name}\n{:?}", path.into_actions())).is_some()
}
