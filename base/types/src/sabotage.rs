//! Planted bugs, which show that the tests and drills can fail.
//!
//! Without the `sabotage` feature [`planted`] is the constant `false`, and no trace of a bug is compiled.
//! With it, `COUNTERSIGN_SABOTAGE` lists the bugs to plant, separated by commas.

/// Whether the bug of this name is switched on.
#[cfg(feature = "sabotage")]
pub fn planted(bug: &str) -> bool {
    static BUGS: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("COUNTERSIGN_SABOTAGE").unwrap_or_default());
    BUGS.split(',').any(|name| name == bug)
}

/// Whether the bug of this name is switched on.
#[cfg(not(feature = "sabotage"))]
#[inline(always)]
pub const fn planted(_bug: &str) -> bool {
    false
}
