//! What a connection knows of its client: the user, the protocol and a name.

use std::net::SocketAddr;
use std::sync::Arc;

use countersign_types::Bytes;

use crate::access::{Event, Record};
use crate::frame::{Frame, Protocol};
use crate::info::COMPATIBLE_VERSION;
use crate::request::{Credentials, LoginRequest};
use crate::service::Service;
use crate::user::User;

#[derive(Debug)]
pub(crate) struct Login {
    id: i64,
    pub(crate) address: Option<SocketAddr>,
    pub(crate) user: Option<Arc<User>>,
    pub(crate) protocol: Protocol,
    name: Option<Bytes>,
    /// The edition of the service's users against which `user` was last checked.
    users_edition: u64,
    /// Whether it has had a user who was then changed or removed.
    pub(crate) has_lapsed: bool,
}

impl Login {
    pub(crate) fn new(id: i64) -> Self {
        Self {
            id,
            address: None,
            user: None,
            protocol: Protocol::default(),
            name: None,
            users_edition: 0,
            has_lapsed: false,
        }
    }

    pub(crate) fn reset(&mut self) {
        *self = Self { address: self.address, has_lapsed: self.has_lapsed, ..Self::new(self.id) };
    }

    /// Logs the user out if they have been changed or removed, and returns whether it did.
    pub(crate) fn lapses(&mut self, service: &mut Service) -> bool {
        let edition = std::mem::replace(&mut self.users_edition, service.users_edition);
        let lapses = edition != service.users_edition
            && self.user.as_ref().is_some_and(|user| !service.has_user(user));
        if lapses {
            service.log(self.record(Event::LoggedOut));
            (self.user, self.has_lapsed) = (None, true);
        }
        lapses
    }

    /// Whether a `GET` or a `SET` of this key needs no further check, and no line in the access log.
    #[inline]
    pub(crate) fn allows_as_it_is(&self, service: &Service, key: &[u8], writes: bool) -> bool {
        let user = self.user.as_ref().filter(|_| self.users_edition == service.users_edition);
        user.is_some_and(|user| {
            user.check_key(key).is_ok()
                && !(writes && (user.read_only || user.is_write_once(key) || service.access.with_writes))
        })
    }

    /// A record for the access log that names this client.
    pub(crate) fn record(&self, event: Event) -> Record {
        let user = self.user.as_ref().map(|user| user.name.clone().into());
        Record { event, user, client: self.id, address: self.address, command: None, key: None }
    }

    pub(crate) fn user(&self) -> Result<&User, Frame> {
        self.user.as_deref().ok_or_else(|| Frame::error("NOAUTH", "Authentication required."))
    }

    pub(crate) fn handle(&mut self, service: &mut Service, request: LoginRequest) -> Result<Frame, Frame> {
        match request {
            LoginRequest::Auth(credentials) => self.authenticate(service, &credentials).map(|()| Frame::OK),
            LoginRequest::Hello { protocol, credentials, name } => {
                credentials.map_or(Ok(()), |credentials| self.authenticate(service, &credentials))?;
                self.user()?;
                self.protocol = protocol.unwrap_or(self.protocol);
                self.name = name.or(self.name.take());
                Ok(self.greeting())
            }
            LoginRequest::SetName(name) => {
                self.user()?;
                self.name = Some(name);
                Ok(Frame::OK)
            }
            LoginRequest::GetName => self.user().map(|_| self.name.clone().filter(|n| !n.is_empty()).into()),
            LoginRequest::Id => self.user().map(|_| Frame::Integer(self.id)),
        }
    }

    /// As in Valkey, a failed attempt leaves the connection with the user that it had.
    fn authenticate(&mut self, service: &mut Service, credentials: &Credentials) -> Result<(), Frame> {
        let Credentials { user: name, password } = credentials;
        let Some(user) = service.authenticate(name, password) else {
            // A name that no user has is often a password in the wrong place.
            let user = service.has_name(name).then(|| name.clone());
            service.log(Record { user, ..self.record(Event::WrongPassword) });
            return Err(Frame::error("WRONGPASS", "invalid username-password pair or user is disabled."));
        };
        self.user = Some(user);
        service.log(self.record(Event::LoggedIn));
        Ok(())
    }

    /// Clients read these fields by name, and some fail if one is missing.
    fn greeting(&self) -> Frame {
        Frame::Map(vec![
            ("server", Frame::text("countersign")),
            ("version", Frame::text(COMPATIBLE_VERSION)),
            ("proto", Frame::Integer(self.protocol as i64)),
            ("id", Frame::Integer(self.id)),
            ("mode", Frame::text("standalone")),
            ("role", Frame::text("master")),
            ("modules", Frame::Array(Vec::new())),
        ])
    }
}
