//! Where the range decides. The leader's `driver` takes an order a step at a time. Each step needs the `consent`
//! of the voters, and each copy must `verify` it before appending it. A copy that has been removed has the range
//! confirm its `removal` before it goes. A repair that is `held` up is reported.

pub mod consent;
pub mod driver;
pub mod held;
pub mod lag;
pub mod removal;
mod resize;
pub mod verify;
