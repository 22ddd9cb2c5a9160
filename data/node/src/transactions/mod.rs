//! What a node does for transactions across tags, beyond running their steps as it runs any write.
//!
//! No answer rests on any of this but `reads`. Every copy checks locks as it works out an entry, so a leader that waits too little,
//! or gives false hints, can only cost time. These jobs go by keys and not by ranges, so elections, splits and merges
//! need not concern them.

pub mod drain;
pub mod reads;
pub mod reminders;
pub mod room;
pub mod waiting;
pub mod yielding;
