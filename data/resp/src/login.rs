//! What a connection knows of its client: the user, the protocol and a name.

use std::sync::Arc;

use countersign_types::Bytes;

use crate::frame::{Frame, Protocol};
use crate::request::{Credentials, LoginRequest};
use crate::service::{COMPATIBLE_VERSION, Service};
use crate::user::User;

#[derive(Debug)]
pub(crate) struct Login {
    id: i64,
    pub(crate) user: Option<Arc<User>>,
    pub(crate) protocol: Protocol,
    name: Option<Bytes>,
    /// The edition of the service's users against which `user` was last checked.
    users_edition: u64,
}

impl Login {
    pub(crate) fn new(id: i64) -> Self {
        Self { id, user: None, protocol: Protocol::default(), name: None, users_edition: 0 }
    }

    pub(crate) fn reset(&mut self) {
        *self = Self::new(self.id);
    }

    /// Logs the user out if they have been changed or removed, and returns whether it did.
    pub(crate) fn lapses(&mut self, service: &Service) -> bool {
        let edition = std::mem::replace(&mut self.users_edition, service.users_edition);
        edition != service.users_edition && self.user.take_if(|user| !service.has_user(user)).is_some()
    }

    pub(crate) fn user(&self) -> Result<&User, Frame> {
        self.user.as_deref().ok_or_else(|| Frame::error("NOAUTH", "Authentication required."))
    }

    pub(crate) fn handle(&mut self, service: &Service, request: LoginRequest) -> Result<Frame, Frame> {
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
    fn authenticate(&mut self, service: &Service, credentials: &Credentials) -> Result<(), Frame> {
        let user = service.authenticate(&credentials.user, &credentials.password);
        let wrong = || Frame::error("WRONGPASS", "invalid username-password pair or user is disabled.");
        self.user = Some(user.ok_or_else(wrong)?);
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
