//! Copying a range's data from one copy to another.
//!
//! The `receiver` pulls one piece at a time, so it sets the pace and the `source` keeps next to no state. The
//! source goes on applying writes meanwhile, so the pieces are from different moments. The receiver then replays
//! the log from the first of those moments, which repeats some effects and supplies the rest.
//!
//! A copy that has only fallen behind tries to `catch_up` from the log first.

pub mod catch_up;
mod install;
pub mod intake;
pub mod receiver;
pub mod source;
