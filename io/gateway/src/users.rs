//! The users file: TOML, with one `[[user]]` table each. It holds salted hashes and no passwords.
//!
//! A right that is left out would be granted, so a file must show that it is whole: each user states every right, and a
//! file that begins with [`HEADING`] must also hold [`ENDING`].

use std::collections::BTreeSet;
use std::path::Path;

use countersign_credentials::{FileError, parse_toml, random, read_text, write_private};
use countersign_resp::{ANY_TAG, DEFAULT_USER, User};
use countersign_router::records::{Account, Accounts};
use countersign_types::Hash;
use serde::{Deserialize, Serialize};

const HEADING: &str =
    "# Countersign's users. The file is refused without its last line, which shows that it is whole.";
const ENDING: &str = "# End of the users.";
/// Files of release 0.2 and earlier have none of these.
const LATER_RIGHTS: [&str; 3] = ["add_only", "write_once", "delete_spans"];

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct UsersFile<T = User> {
    /// Not optional, so that a file that was emptied by mistake does not lock everyone out.
    user: Vec<T>,
}

pub fn load(path: &Path) -> Result<Vec<User>, FileError> {
    let text = read_text(path)?;
    let UsersFile::<User> { user: users } = parse_toml(path, &text)?;
    let UsersFile { user: tables } = parse_toml(path, &text)?;
    check_whole(&text, &tables).map_err(|reason| FileError::new(path, reason))?;
    users.iter().try_for_each(check).map_err(|reason| FileError::new(path, reason))?;
    let mut names = BTreeSet::new();
    match users.iter().find(|user| !names.insert(&user.name)) {
        Some(user) => Err(FileError::new(path, format!("the user {:?} is defined twice", user.name))),
        None => Ok(users),
    }
}

fn check_whole(text: &str, users: &[toml::Table]) -> Result<(), String> {
    let has_line = |wanted| text.lines().any(|line| line.trim() == wanted);
    if has_line(HEADING) && !has_line(ENDING) {
        return Err(format!("it is cut short, since it lacks its last line, {ENDING:?}; copy it again"));
    }
    // Only the last user of a newer file can have lost them all, so one user alone proves nothing.
    let lacks_all = |user: &toml::Table| LATER_RIGHTS.iter().all(|right| !user.contains_key(*right));
    if !has_line(HEADING) && users.len() > 1 && users.iter().all(lacks_all) {
        return Ok(());
    }
    let lacking = |user: &toml::Table| LATER_RIGHTS.into_iter().find(|right| !user.contains_key(*right));
    match users.iter().find_map(|user| Some((user.get("name")?, lacking(user)?))) {
        Some((name, right)) => Err(format!(
            "the user {name} lacks {right}, so the file may be cut short; copy it again, or if it is whole, state \
             each of add_only = false, write_once = [] and delete_spans = false that is missing"
        )),
        None => Ok(()),
    }
}

/// Brings up to date a file that holds only the user that `dev` made with this password, and so is known to be whole.
pub fn renew_first(path: &Path, password: &str) -> Result<(), FileError> {
    let UsersFile::<User> { user: users } = parse_toml(path, &read_text(path)?)?;
    match &users[..] {
        [only] if load(path).is_err() && *only == User::new(DEFAULT_USER, password.as_bytes(), only.salt) => {
            save(path, &users)
        }
        _ => Ok(()),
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
    write_private(path, format!("{HEADING}\n\n{text}\n{ENDING}\n").as_bytes())
}

/// The same for two files that give the same users the same passwords' hashes and rights, in whatever order.
pub fn digest(users: &[User]) -> Hash {
    Hash::of("users", &users.iter().map(|user| Hash::of("user", user)).collect::<BTreeSet<_>>())
}

/// The users as the command log records them. Every field is taken apart by name, so that no new right goes unrecorded.
pub fn accounts(users: &[User]) -> Accounts {
    let account = |user: &User| {
        let User {
            name,
            salt,
            password_hash,
            read_only,
            prefixes,
            add_only,
            write_once,
            delete_spans,
            background,
            rate,
            spending: _,
        } = user;
        let verbs = match (read_only, add_only) {
            (true, _) => "read",
            (false, true) => "read and add",
            (false, false) => "read and write",
        };
        let keys =
            if prefixes.is_empty() { "every key".to_owned() } else { format!("the keys under {prefixes:?}") };
        let once =
            if write_once.is_empty() { String::new() } else { format!(", only add under {write_once:?}") };
        let rights =
            format!("may {verbs} {keys}{once}{}", if *delete_spans { ", and delete spans" } else { "" });
        let background = if *background { ", in the background" } else { "" };
        let rate = rate.map(|rate| format!(", at {rate} keys a second")).unwrap_or_default();
        let rights = format!("{rights}{background}{rate}");
        (name.clone(), Account { rights, password: Hash::of("recorded-password", &(salt, password_hash)) })
    };
    users.iter().map(account).collect()
}

/// A user who may read and write every key. `AUTH` without a name means the user `default`.
pub fn create(name: &str, password: &[u8]) -> User {
    User::new(name, password, Hash(random()))
}

/// 256 random bits in hexadecimal, which no one can find from their hash.
pub fn random_password() -> String {
    Hash(random()).to_string()
}
