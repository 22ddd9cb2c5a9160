//! Explores all that a leader which lies can do to two sound followers and a router, within small bounds, and shows
//! that each guard against it is needed. The liar has no state: at any moment it may say whatever it is able to.

mod claims;
mod deposits;
mod forks;
mod image;
mod one_history;
mod writes;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Model, Property};

/// A protocol, less one guard at most.
trait Protocol: Send + Sync + 'static {
    type State: Clone + Debug + Default + Eq + Hash + Send + Sync;

    /// Every state that can follow, with the name of its step.
    fn steps(&self, state: &Self::State) -> Vec<(&'static str, Self::State)>;

    fn properties() -> Vec<Property<Explored<Self>>>
    where
        Self: Sized;
}

struct Explored<P>(P);

impl<P: Protocol> Model for Explored<P> {
    type State = P::State;
    type Action = (&'static str, P::State);

    fn init_states(&self) -> Vec<P::State> {
        vec![P::State::default()]
    }

    fn actions(&self, state: &P::State, actions: &mut Vec<Self::Action>) {
        actions.extend(self.0.steps(state));
    }

    fn next_state(&self, _: &P::State, (_, next): Self::Action) -> Option<P::State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        P::properties()
    }
}

/// The properties that fail: an `always` with a counterexample, or a `sometimes` with no example.
fn broken<P: Protocol + Debug>(protocol: P) -> Vec<&'static str> {
    let name = format!("{protocol:?}");
    let checker = Explored(protocol).checker().spawn_bfs().join();
    println!("{name}: {} states", checker.unique_state_count());
    let is_broken = |property: &Property<_>| {
        let path = checker.discovery(property.name);
        if property.expectation == stateright::Expectation::Sometimes {
            return path.is_none();
        }
        let steps = path.map(|path| Vec::from_iter(path.into_actions().into_iter().map(|(step, _)| step)));
        steps.inspect(|steps| println!("  not \"{}\": {}", property.name, steps.join("; "))).is_some()
    };
    P::properties().into_iter().filter(is_broken).map(|property| property.name).collect()
}

/// Collects a state's successors.
struct Steps<'a, S>(&'a S, Vec<(&'static str, S)>);

impl<S: Clone> Steps<'_, S> {
    fn add(&mut self, name: &'static str, change: impl FnOnce(&mut S)) {
        let mut next = self.0.clone();
        change(&mut next);
        self.1.push((name, next));
    }
}
