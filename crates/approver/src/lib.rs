//! The approver: evidence, ordering and service of the command log.
