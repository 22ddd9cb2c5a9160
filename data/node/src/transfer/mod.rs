//! Copying a range's data.
//!
//! A copy's data comes only from its own evaluation of entries, or from an *image* that two other voters produced
//! identically at one committed index. So no fault is ever copied, and a new copy is a full witness at once. Only
//! operators can make an exception, for a `single_source` or a rebuilt range's `first_copy`.
//!
//! A copy that has fallen behind first tries to `catch_up` from the log. Otherwise it begins a `round`, in which each
//! voter's `source` freezes and hashes an image. One may `stream` it meanwhile, which counts only if it proves to be the image.
//! Once there is `agreement`, the `receiver` pulls what is missing, a piece or two at a time,
//! so it sets the rate, and its `sink` writes them. Then the copy replays the log from the image's index, while its leader keeps writers to a
//! `pace`. The node's `intake` lets a few copies do this at a time.

pub mod agreement;
pub mod catch_up;
pub mod first_copy;
mod head;
mod install;
pub mod intake;
pub mod laps;
pub mod pace;
mod preview;
pub mod receiver;
pub mod replay;
pub mod round;
pub mod sidelined;
pub mod single_source;
pub mod sink;
pub mod source;
mod stager;
pub mod stream;
