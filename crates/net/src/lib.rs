//! The event loop and mutually authenticated links.
