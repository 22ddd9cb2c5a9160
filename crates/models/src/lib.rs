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

/// Explores the model, and returns the property that it breaks, if any.
fn broken<M>(model: M) -> Option<&'static str>
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Clone + Debug + PartialEq + Send + Sync + 'static,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let checker = model.checker().finish_when(HasDiscoveries::Any).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    let (name, path) = checker.discoveries().into_iter().next()?;
    println!("broken: {name}\n{:?}", path.into_actions());
    Some(name)
}
