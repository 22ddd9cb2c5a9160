//! `countersign user`: edits the file of users who may log in to routers.

use std::fs::File;
use std::io::{self, BufRead, IsTerminal, Read};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use countersign_credentials::{decode_text, password_in};
use countersign_gateway::{User, users};
use serde_json::json;

use crate::limits::*;
use crate::output::{note, say_json, say_table, try_say};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The users file
    #[arg(long, value_name = "FILE")]
    users: PathBuf,
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Add a user, and print the password that was made for it
    Add {
        /// `AUTH` without a name means the user `default`
        name: String,
        #[command(flatten)]
        rights: Rights,
        #[command(flatten)]
        source: PasswordSource,
    },
    /// Give a user a new password, and keep its rights
    Password {
        name: String,
        #[command(flatten)]
        source: PasswordSource,
    },
    /// Remove a user
    Remove { name: String },
    /// Show the users and their rights
    List,
}

#[derive(Debug, clap::Args)]
struct Rights {
    /// Refuse its writes
    #[arg(long, conflicts_with_all = ["add_only", "write_once"])]
    read_only: bool,
    /// Allow only keys that begin with this. A leading {*} stands for any tag. May be repeated
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// Let it create keys, but never change or delete one
    #[arg(long, conflicts_with = "write_once")]
    add_only: bool,
    /// The same, but only for keys that begin with this. A leading {*} stands for any tag. May be repeated
    #[arg(long, value_name = "PREFIX")]
    write_once: Vec<String>,
    /// Let it delete whole spans of its keys with DELRANGE
    #[arg(long, conflicts_with_all = ["read_only", "add_only", "write_once"])]
    delete_spans: bool,
    /// Have its commands give way to all other users', as a batch job's should
    #[arg(long)]
    background: bool,
    /// Let its commands name at most this many keys a second, on each router
    #[arg(long, value_name = "KEYS")]
    rate: Option<NonZeroU32>,
}

impl Rights {
    /// A user with these, and no password yet.
    fn grant(self, name: &str) -> User {
        let Self { read_only, prefixes, add_only, write_once, delete_spans, background, rate } = self;
        let user = users::create(name, &[]);
        User { read_only, prefixes, add_only, write_once, delete_spans, background, rate, ..user }
    }
}

#[derive(Debug, clap::Args)]
struct PasswordSource {
    /// Read the password from standard input instead of making one
    #[arg(long)]
    password_stdin: bool,
}

impl PasswordSource {
    /// Gives `user` a new password, and returns it if the caller does not know it.
    fn assign(&self, user: &mut User) -> Result<Option<String>> {
        let password = if self.password_stdin { read_password()? } else { users::random_password() };
        User { salt: user.salt, password_hash: user.password_hash, .. } =
            users::create(&user.name, password.as_bytes());
        Ok(Some(password).filter(|_| !self.password_stdin))
    }
}

pub fn run(Args { users: path, json, action }: Args) -> Result<()> {
    let _turn =
        wait_for_turn(&path).with_context(|| format!("cannot use the folder of {}", path.display()))?;
    let is_new = matches!(action, Action::Add { .. }) && !path.exists();
    let mut all = if is_new { Vec::new() } else { users::load(&path)? };
    let (name, password) = match action {
        Action::List => {
            list(&all, json);
            return Ok(());
        }
        Action::Add { name, rights, source } => {
            ensure!(all.iter().all(|user| user.name != name), "the user {name:?} exists; remove it first");
            let mut user = rights.grant(&name);
            users::check(&user).map_err(anyhow::Error::msg)?;
            let password = source.assign(&mut user)?;
            all.push(user);
            (name, password)
        }
        Action::Password { name, source } => {
            let index = find(&all, &name, &path)?;
            (name, source.assign(&mut all[index])?)
        }
        Action::Remove { name } => {
            all.remove(find(&all, &name, &path)?);
            (name, None)
        }
    };
    let result = json!({ "name": name, "password": password });
    // A new password is shown only this once, so it takes effect only after that.
    if let Some(password) = &password {
        if json { try_say(&result) } else { try_say(password) }
            .context("cannot print the new password, so nothing was changed")?;
    }
    users::save(&path, &all).context("the change is not in force")?;
    note(format_args!("wrote {}; routers read it again on SIGHUP", path.display()));
    if json && password.is_none() {
        say_json(&result);
    }
    Ok(())
}

/// Of two edits at once, the later would undo the earlier. The file is replaced, so its folder takes the lock.
fn wait_for_turn(path: &Path) -> io::Result<File> {
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let folder = File::open(path.parent().unwrap_or(&path))?;
    folder.lock().map(|()| folder)
}

fn find(all: &[User], name: &str, path: &Path) -> Result<usize> {
    let index = all.iter().position(|user| user.name == name);
    index.with_context(|| format!("{} has no user {name:?}; `list` shows who it has", path.display()))
}

fn list(all: &[User], json: bool) {
    if json {
        let entry = |user: &User| {
            json!({
                "name": user.name, "read_only": user.read_only, "prefixes": user.prefixes, "add_only": user.add_only,
                "write_once": user.write_once, "delete_spans": user.delete_spans, "background": user.background,
                "rate": user.rate
            })
        };
        return say_json(&all.iter().map(entry).collect::<Vec<_>>());
    }
    let keys = |prefixes: &[String]| {
        prefixes.iter().map(|prefix| format!("{prefix}*")).collect::<Vec<_>>().join(" ")
    };
    let row = |user: &User| {
        let may = match user {
            User { read_only: true, .. } => "read",
            User { add_only: true, .. } => "read, add",
            User { delete_spans: true, write_once, .. } if write_once.is_empty() => {
                "read, write, delete spans"
            }
            _ => "read, write",
        };
        let allowed = if user.prefixes.is_empty() { "*".into() } else { keys(&user.prefixes) };
        let background = if user.background { ", in the background" } else { "" };
        let rate = user.rate.map(|rate| format!(", {rate} keys a second")).unwrap_or_default();
        [user.name.clone(), format!("{may}{background}{rate}"), allowed, keys(&user.write_once)]
    };
    say_table(["USER", "MAY", "KEYS", "WRITE-ONCE"], all.iter().map(row));
}

fn read_password() -> Result<String> {
    let (mut input, mut bytes) = (io::stdin().lock().take(4 * MAX_PASSWORD_BYTES as u64), Vec::new());
    let is_typed = io::stdin().is_terminal();
    let read = if is_typed { input.read_until(b'\n', &mut bytes) } else { input.read_to_end(&mut bytes) };
    read.context("cannot read a password from standard input")?;
    let text = decode_text(&bytes).context("the password is not UTF-8 text; save it as that")?;
    let password = password_in(&text).map_err(anyhow::Error::msg).context("cannot use standard input")?;
    ensure!(
        (MIN_PASSWORD_BYTES..=MAX_PASSWORD_BYTES).contains(&password.len()),
        "the password must be {MIN_PASSWORD_BYTES} to {MAX_PASSWORD_BYTES} bytes long; \
         leave out --password-stdin to have one made"
    );
    Ok(password)
}
