//! The users file: TOML, with one `[[user]]` table each. It holds salted hashes and no passwords.

use std::collections::BTreeSet;
use std::path::Path;

use countersign_credentials::{FileError, random, read_toml, write_private};
use countersign_resp::User;
use countersign_types::Hash;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct UsersFile {
    /// Not optional, so that a file that was emptied by mistake does not lock everyone out.
    user: Vec<User>,
}

pub fn load(path: &Path) -> Result<Vec<User>, FileError> {
    let UsersFile { user: users } = read_toml(path)?;
    if users.iter().any(|user| user.name.is_empty()) {
        return Err(FileError::new(path, "a user has an empty name"));
    }
    let mut names = BTreeSet::new();
    match users.iter().find(|user| !names.insert(&user.name)) {
        Some(user) => Err(FileError::new(path, format!("the user {:?} is defined twice", user.name))),
        None => Ok(users),
    }
}

/// Replaces the file atomically. A new one is for its owner only.
pub fn save(path: &Path, users: &[User]) -> Result<(), FileError> {
    let text = toml::to_string(&UsersFile { user: users.to_vec() }).expect("TOML can hold every user");
    write_private(path, text.as_bytes())
}

/// The same for two files that give the same users the same passwords' hashes and rights, in whatever order.
pub(crate) fn digest(users: &[User]) -> Hash {
    Hash::of("users", &users.iter().map(|user| Hash::of("user", user)).collect::<BTreeSet<_>>())
}

/// A user who may read and write every key. `AUTH` without a name means the user `default`.
pub fn create(name: &str, password: &[u8]) -> User {
    User::new(name, password, Hash(random()))
}

/// 256 random bits in hexadecimal, which no one can find from their hash.
pub fn random_password() -> String {
    Hash(random()).to_string()
}
