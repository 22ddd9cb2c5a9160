//! What a program can do, as it tells each peer when their link opens.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::charter::RulesVersion;

/// A process's own word. Every release must be able to read it, so its encoding never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    /// The newest rules that it knows. It comes first, so that the least of several builds knows the fewest.
    pub rules: RulesVersion,
    pub program: Release,
}

impl Build {
    pub const THIS: Self = Self {
        rules: RulesVersion::NEWEST,
        program: Release([
            number(env!("CARGO_PKG_VERSION_MAJOR")),
            number(env!("CARGO_PKG_VERSION_MINOR")),
            number(env!("CARGO_PKG_VERSION_PATCH")),
        ]),
    };
}

/// A version such as 0.3.0. It is numbers, so that a peer cannot put words of its own into `status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub [u16; 3]);

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
    }
}

const fn number(digits: &str) -> u16 {
    match u16::from_str_radix(digits, 10) {
        Ok(number) => number,
        Err(_) => panic!("each part of the package's version fits 16 bits"),
    }
}
