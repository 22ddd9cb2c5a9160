//! A copy's part in merging two ranges that the log has brought to the same nodes.
//!
//! Each voter finds for itself that its range is a `candidate`. The upper range then *freezes*: it commits a step after
//! which it answers nothing. Once its own copy of that is frozen, each voter of the lower range consents to `absorb`
//! it, and with every consent the lower range commits the step that widens it. The rows are in the store already.
//!
//! The lower range's log alone decides. It holds either that step or an abandonment, and only after the second does
//! the upper range thaw. `steps` has what each copy must see.
//!
//! Nothing rests on the frozen copy still being there. A copy that comes to the step without it, as from an old
//! disk, gives up its data and takes an image.

pub mod absorb;
pub mod candidate;
pub mod steps;
