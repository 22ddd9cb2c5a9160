//! The embeddable Countersign client.
