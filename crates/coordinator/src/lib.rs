//! The coordinator, which proposes deaths and moves.
