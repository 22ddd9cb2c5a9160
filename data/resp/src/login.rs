//! What a connection knows of its client: the user, the protocol and a name.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use countersign_types::{Bytes, Millis};

use crate::access::{Event, Record};
use crate::frame::{Frame, Protocol};
use crate::info::COMPATIBLE_VERSION;
use crate::library::Library;
use crate::request::{Credentials, LoginRequest};
use crate::service::Service;
use crate::user::User;

#[derive(Debug, Default)]
pub(crate) struct Login {
    pub(crate) id: i64,
    pub(crate) address: Option<SocketAddr>,
    pub(crate) user: Option<Arc<User>>,
    /// A user who is added again gets a new salt, so only the password itself shows that it is still the same.
    password: Password,
    pub(crate) protocol: Protocol,
    pub(crate) name: Option<Bytes>,
    pub(crate) library: Library,
    /// Whether the client has named its library, or has logged in as go-redis 9 does. One that says `auth` may be ioredis 5.
    pub(crate) is_known: bool,
    /// The edition of the service's users against which `user` was last checked.
    users_edition: u64,
    pub(crate) lapse: Lapse,
    /// When it last had a user, unless its client has paused since without one.
    pub(crate) trusted_ms: Option<Millis>,
    /// Whether the last request was `CLIENT CACHING`. valkey-go ignores its error, and would cache the next reply.
    pub(crate) would_cache: bool,
}

#[derive(Default)]
struct Password(Vec<u8>);

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("hidden")
    }
}

/// Whether the connection has had a user who was then removed, or got a new password.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Lapse {
    #[default]
    Never,
    /// Perhaps in the middle of a pipeline, whose first writes have succeeded.
    Recent,
    /// The client has paused since.
    Past,
}

impl Login {
    pub(crate) fn new(id: i64) -> Self {
        Self { id, ..Self::default() }
    }

    pub(crate) fn reset(&mut self) {
        let Self { address, library, is_known, lapse, trusted_ms, .. } = *self;
        *self = Self { address, library, is_known, lapse, trusted_ms, ..Self::new(self.id) };
    }

    /// Takes on the user's new rights, or logs them out if their password no longer holds. If the users have changed under
    /// this login, it returns the one that it had.
    pub(crate) fn follow_users(&mut self, service: &mut Service) -> Option<Arc<User>> {
        let edition = std::mem::replace(&mut self.users_edition, service.users_edition);
        let old = self.user.as_ref().filter(|_| edition != service.users_edition)?;
        let new = service.authenticate(old.name.as_bytes(), &self.password.0);
        if new.is_none() {
            service.log(self.record(Event::LoggedOut));
            (self.password, self.lapse) = (Password::default(), Lapse::Recent);
        }
        std::mem::replace(&mut self.user, new)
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

    pub(crate) fn tick(&mut self, now_ms: Millis, has_paused: bool) {
        if has_paused {
            self.trusted_ms = None;
            self.end_recent_lapse();
        }
        if self.user.is_some() {
            self.trusted_ms = Some(now_ms);
        }
    }

    /// Takes a request that comes without a login. ioredis 6 has `hello` in small letters too, but `AUTH` in capitals.
    pub(crate) fn guess_library<'a>(&mut self, mut words: impl Iterator<Item = &'a [u8]>) {
        let word = words.next();
        self.library = self.library.logging_in_with(word);
        self.is_known |= word == Some(b"hello") && words.nth(1) == Some(b"auth");
    }

    pub(crate) fn end_recent_lapse(&mut self) {
        if self.lapse == Lapse::Recent {
            self.lapse = Lapse::Past;
        }
    }

    /// A record for the access log that names this client.
    pub(crate) fn record(&self, event: Event) -> Record {
        let user = self.user.as_ref().map(|user| user.name.clone().into());
        Record {
            event,
            user,
            client: self.id,
            address: self.address,
            command: None,
            key: None,
            write: None,
            id: None,
        }
    }

    /// redis-py takes `NOAUTH` for a broken connection. It logs in again, which another router may still allow, and
    /// resends its whole pipeline. That is welcome only if none of the pipeline has run.
    pub(crate) fn user(&self) -> Result<&User, Frame> {
        self.user.as_deref().ok_or_else(|| match self.lapse {
            Lapse::Recent => {
                Frame::error("NOAUTHANYMORE", "this user was removed or has a new password; log in again")
            }
            Lapse::Never | Lapse::Past => Frame::error("NOAUTH", "Authentication required."),
        })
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
            LoginRequest::Library(name) => {
                self.user()?;
                (self.library, self.is_known) = (Library::named(&name), true);
                Ok(Frame::OK)
            }
            LoginRequest::Version(version) => {
                self.user()?;
                self.library = self.library.of_version(&version);
                Ok(Frame::OK)
            }
            LoginRequest::Caching => {
                self.user()?;
                self.would_cache = true;
                Err(no_caching())
            }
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
        (self.user, self.password) = (Some(user), Password(password.to_vec()));
        self.trusted_ms = Some(service.now_ms);
        self.end_recent_lapse();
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

pub(crate) fn no_caching() -> Frame {
    Frame::error(
        "ERR",
        "client-side caching is not supported, since no invalidations are sent; read without it",
    )
}
