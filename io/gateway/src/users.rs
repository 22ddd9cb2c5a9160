//! The users file: TOML, with one `[[user]]` table each. It holds salted hashes and no passwords.

use std::collections::BTreeSet;
use std::path::Path;

use countersign_credentials::{FileError, random, read_toml, write_private};
use countersign_resp::{ANY_TAG, User};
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
    users.iter().try_for_each(check).map_err(|reason| FileError::new(path, reason))?;
    let mut names = BTreeSet::new();
    match users.iter().find(|user| !names.insert(&user.name)) {
        Some(user) => Err(FileError::new(path, format!("the user {:?} is defined twice", user.name))),
        None => Ok(users),
    }
}

/// Refuses what would not mean what it seems to, whether a command or an editor wrote it.
pub fn check(User { name, prefixes, write_once, .. }: &User) -> Result<(), String> {
    let is_pattern = |prefix: &String| prefix.strip_prefix(ANY_TAG).unwrap_or(prefix).contains('*');
    if name.trim().is_empty() {
        Err("a user has an empty name".into())
    } else if name != name.trim() || name.contains(char::is_control) {
        Err(format!(
            "the name {name:?} has a space at one end or a control character, which no one would see"
        ))
    } else if prefixes.iter().chain(write_once).any(String::is_empty) {
        Err(format!("{name} has an empty prefix, which would stand for every key"))
    } else if prefixes.iter().chain(write_once).any(is_pattern) {
        Err(format!("{name}: a prefix is no pattern: only a leading {ANY_TAG} may hold a *"))
    } else {
        Ok(())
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
