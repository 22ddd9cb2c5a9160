//! To, from and among approvers.

use serde::{Deserialize, Serialize};

use crate::Signed;
use crate::order::Statements;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// From a node to every approver.
    Statements(Signed<Statements>),
}
