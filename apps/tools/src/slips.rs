//! A likely slip: what is allowed, but more often mistyped than meant. It stops a command until it is confirmed by name.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use serde::Serialize;

use crate::output::plain;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Slip {
    /// What `--allow` takes to confirm it.
    pub name: String,
    pub reason: String,
}

impl Slip {
    pub fn new(name: impl Into<String>, reason: impl Into<String>) -> Self {
        Self { name: name.into(), reason: reason.into() }
    }
}

#[derive(Debug, Default, clap::Args)]
pub struct Allowed {
    /// Go on despite the likely slip of this name. May be repeated
    #[arg(long = "allow", global = true, value_name = "NAME")]
    allowed: Vec<String>,
}

impl Allowed {
    pub fn has(&self, name: &str) -> bool {
        self.allowed.iter().any(|it| it == name)
    }

    pub fn check(&self, slips: &[Slip]) -> Result<()> {
        let open: Vec<_> = slips.iter().filter(|slip| !self.has(&slip.name)).collect();
        let Some(first) = open.first() else { return Ok(()) };
        let others = if open.len() > 1 { format!(", and {} more", open.len() - 1) } else { String::new() };
        let options: BTreeSet<_> = open.iter().map(|slip| format!("--allow {}", slip.name)).collect();
        let options = plain(&Vec::from_iter(options).join(" "));
        bail!("this looks like a slip: {}{others}. If it is meant, add {options}", plain(&first.reason))
    }
}
