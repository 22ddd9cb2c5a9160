//! A snapshot hands on whatever is wrong with its source, so the two copies are *kin* until they have been compared
//! with the others. The owner says which *ancestors* a copy has.
//!
//! Kin commit nothing by themselves while another voter may still answer. Otherwise that voter could fall behind the
//! log and need a snapshot too, and one copy's fault would be all that is left.

use countersign_types::CopyId;

/// A copy, and those whose faults its data may share.
pub type Lineage<'a> = (CopyId, &'a [CopyId]);

pub fn are_independent(one: Lineage<'_>, other: Lineage<'_>) -> bool {
    one.1.iter().chain([&one.0]).all(|copy| *copy != other.0 && !other.1.contains(copy))
}

/// Whether any two of them are, so that one copy's fault cannot be in them all.
pub fn has_independent<'a>(copies: impl Iterator<Item = Lineage<'a>> + Clone) -> bool {
    copies.clone().any(|one| copies.clone().any(|other| are_independent(one, other)))
}
