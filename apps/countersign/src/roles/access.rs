//! Writes the access log into the router's own log, under the target `access`.

use countersign_gateway::access::{Change, Event, Position, Record, Sink};

use super::log::{FLUSHED_LATER, Log};

impl Sink for Log {
    fn write(&self, Record { event, user, client, address, command, key, write, id }: Record) {
        let user = user.as_deref().map(String::from_utf8_lossy);
        let [key, id] = [key, id].map(|text| text.map(|text| text.escape_ascii().to_string()));
        let (user, address) = (user.as_deref(), address.map(tracing::field::display));
        let refuse = |reason: &str| tracing::warn!(target: "access", user, client, address, command, key, reason, "refused");
        let note =
            |what: &str| tracing::info!(target: "access", user, client, address, command, key, "{what}");
        let write_line = |what: &str, outcome: Option<&str>| tracing::info!(name: FLUSHED_LATER, target: "access", user, client, address, command, write, id, key, outcome, "{what}");
        let change = |what: &str| write_line(what, None);
        match event {
            Event::LoggedIn => note("logged in"),
            Event::LoggedOut => note("logged out"),
            Event::WrongPassword => refuse("wrong password or unknown user"),
            Event::NotLoggedIn => refuse("not logged in"),
            Event::Denied(reason) => refuse(reason),
            Event::Write(Change::Set) => change("sets"),
            Event::Write(Change::Adjust) => change("adjusts"),
            Event::Write(Change::Delete) => change("deletes"),
            Event::Outcome(outcome) => write_line("ends", Some(outcome)),
            Event::PurgeFrom => change("deletes from"),
            Event::PurgeUntil => change("deletes up to"),
        }
    }

    fn flush(&self) -> Result<Option<Position>, String> {
        Ok(self.try_flush()?.map(Position))
    }

    fn has_written(&self, Position(end): Position) -> bool {
        self.is_durable(end)
    }

    fn progress(&self) -> Position {
        Position(self.durable_end())
    }

    fn is_behind(&self) -> bool {
        self.has_backlog()
    }

    fn has_room(&self) -> bool {
        !self.is_crowded()
    }

    fn has_spare_room(&self) -> bool {
        !self.is_packed()
    }

    fn lost(&self) -> u64 {
        self.lost_ever()
    }

    fn failure(&self) -> Option<String> {
        self.known_failure()
    }
}
