//! The users file: TOML, with one `[[user]]` table each. It holds salted hashes and no passwords.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::Path;

use countersign_resp::User;
use countersign_types::Hash;
use serde::{Deserialize, Serialize};

use crate::GatewayError;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct UsersFile {
    #[serde(default)]
    user: Vec<User>,
}

pub fn load(path: &Path) -> Result<Vec<User>, GatewayError> {
    let text = std::fs::read_to_string(path).map_err(|error| GatewayError::file(path, error))?;
    let UsersFile { user: users } = toml::from_str(&text).map_err(|error| {
        // The error's own display quotes the line, which may hold a hash or a password put there by mistake.
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        GatewayError::file(path, format!("line {}: {}", before.split('\n').count(), error.message()))
    })?;
    let mut names = BTreeSet::new();
    match users.iter().find(|user| !names.insert(&user.name)) {
        Some(user) => Err(GatewayError::file(path, format!("the user {:?} is defined twice", user.name))),
        None => Ok(users),
    }
}

/// Replaces the file atomically with one that only its owner can read.
pub fn save(path: &Path, users: &[User]) -> Result<(), GatewayError> {
    let write = || -> io::Result<()> {
        let text = toml::to_string(&UsersFile { user: users.to_vec() }).map_err(io::Error::other)?;
        let path = std::path::absolute(path)?;
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        Ok(())
    };
    write().map_err(|error| GatewayError::file(path, error))
}

/// A user who may read and write every key. `AUTH` without a name means the user `default`.
pub fn create(name: &str, password: &[u8]) -> User {
    User::new(name, password, random_hash())
}

/// 256 random bits in hexadecimal, which no one can find from their hash.
pub fn random_password() -> String {
    random_hash().to_string()
}

fn random_hash() -> Hash {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the operating system provides randomness");
    Hash(bytes)
}
