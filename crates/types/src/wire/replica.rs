//! Between the copies of a range.

use serde::{Deserialize, Serialize};

use super::Lane;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicaMessage {}

impl ReplicaMessage {
    pub fn lane(&self) -> Lane {
        Lane::Normal
    }
}
