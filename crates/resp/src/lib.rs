//! The RESP protocol and its commands.
