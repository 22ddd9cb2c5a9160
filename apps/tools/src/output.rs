//! Printing for people and for scripts.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow};
use countersign_types::{Millis, Span};
use serde::Serialize;

/// The last second of the year 9999, beyond which RFC 3339 has no spelling.
const LAST_PRINTABLE_MS: Millis = 253_402_300_799_000;

/// Why a line of the result could not be written.
static LOST: OnceLock<io::Error> = OnceLock::new();

/// Prints a line. The work goes on to its end even if that fails, and then the command fails, unless the reader has
/// only stopped reading.
pub fn say(line: impl Display) {
    if let Err(error) = try_say(line)
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        _ = LOST.set(error);
    }
}

/// For a line without which the work must not go on.
pub fn try_say(line: impl Display) -> io::Result<()> {
    writeln!(io::stdout(), "{line}")
}

/// Fails if a part of the result could not be written.
pub fn check_written() -> Result<()> {
    LOST.get().map_or(Ok(()), |error| Err(anyhow!("the command ran, but cannot write its result: {error}")))
}

/// Prints progress or a warning, apart from the result.
pub fn note(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

pub fn say_json(value: &impl Serialize) {
    say(serde_json::to_string(value).expect("our output has only strings as keys"));
}

pub fn exit_status(outcome: Result<()>) -> ExitCode {
    let Err(error) = outcome.and_then(|()| check_written()) else { return ExitCode::SUCCESS };
    note(format_args!("error: {error:#}"));
    ExitCode::FAILURE
}

/// Another process's text, unable to move a terminal's cursor or to pass for a line of ours.
pub fn plain(text: &str) -> String {
    text.escape_debug().to_string().replace("\\\"", "\"").replace("\\'", "'")
}

/// Prints rows in columns, the first row being the heading. Cells may hold another process's text.
pub fn say_table<const N: usize>(heading: [&str; N], rows: impl IntoIterator<Item = [String; N]>) {
    let rows = rows.into_iter().map(|row| row.map(|cell| plain(&cell)));
    let rows: Vec<_> = std::iter::once(heading.map(str::to_owned)).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    for row in &rows {
        let padded = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell}{}", " ".repeat(width - cell.chars().count() + 2)));
        say(padded.collect::<String>().trim_end());
    }
}

/// A rack, after its site if it has one.
pub fn place(site: Option<&str>, rack: &str) -> String {
    site.map_or(rack.to_owned(), |site| format!("{site}/{rack}"))
}

/// The word that JSON uses for a variant without fields, such as a role or a kind of alert.
pub fn word(variant: &impl Serialize) -> String {
    serde_json::to_value(variant).ok().as_ref().and_then(|json| json.as_str()).unwrap_or_default().to_owned()
}

pub fn date(unix_ms: Millis) -> String {
    humantime::format_rfc3339_seconds(printable(unix_ms)).to_string()
}

pub fn exact_date(unix_ms: Millis) -> String {
    humantime::format_rfc3339_millis(printable(unix_ms)).to_string()
}

fn printable(unix_ms: Millis) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(LAST_PRINTABLE_MS))
}

/// A span of binary keys as text, with `\xNN` for bytes that are not printable ASCII.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SpanText {
    pub start: String,
    pub end: Option<String>,
}

impl From<&Span> for SpanText {
    fn from(span: &Span) -> Self {
        let text = |key: &[u8]| key.escape_ascii().to_string();
        Self { start: text(&span.start), end: span.end.as_deref().map(text) }
    }
}

impl Display for SpanText {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.end {
            Some(end) => write!(f, "from \"{}\" to \"{end}\"", self.start),
            None => write!(f, "from \"{}\" on", self.start),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hostile_text_and_times_print_harmlessly() {
        assert_eq!(plain("it's \"x\"\n\u{1b}[2J\u{202e}é"), r#"it's "x"\n\u{1b}[2J\u{202e}é"#);
        assert_eq!(date(u64::MAX), "9999-12-31T23:59:59Z");
    }
}
