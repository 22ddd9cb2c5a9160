//! The console's password and certificate, which are read at the start and again on SIGHUP.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use countersign_credentials::{read_password, write_private};
use countersign_gateway::{Tls, TlsFiles, users};
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;
use tokio::sync::watch;

use super::limits::MIN_PASSWORD_BYTES;
use super::meanings::CONSOLE_RELOAD_FAILED;
use super::watch::SelfReport;
use crate::output::note;

pub const USER: &str = "console";

#[derive(Clone)]
pub struct Secrets {
    /// The hash of `user:password`. Hashes are compared in constant time.
    pub login: blake3::Hash,
    pub tls: Option<Tls>,
}

/// The usual file is made if it is missing. One that is named must exist, since the name may be the password itself.
pub fn password_file(named: Option<PathBuf>, usual: PathBuf) -> Result<PathBuf> {
    if let Some(named) = named {
        ensure!(
            named.exists(),
            "the --password-file does not exist; give the name of a file that holds the password"
        );
        return Ok(named);
    }
    if !usual.exists() {
        write_private(&usual, users::random_password().as_bytes())?;
    }
    Ok(usual)
}

pub fn load(
    password_file: PathBuf,
    tls_files: Option<TlsFiles>,
    own: Arc<SelfReport>,
) -> Result<watch::Receiver<Secrets>> {
    let tls =
        move |old: Option<Tls>| anyhow::Ok(tls_files.as_ref().map(|it| it.renew(old.as_ref())).transpose()?);
    let (sender, receiver) = watch::channel(Secrets { login: login(&password_file)?, tls: tls(None)? });
    own.set_certificate_end(sender.borrow().tls.as_ref());
    let mut hangups = Signals::new([SIGHUP])?;
    std::thread::spawn(move || {
        for _ in hangups.forever() {
            // Each reloads on its own, so that a faulty certificate cannot keep an old password alive.
            let in_force = sender.borrow().tls.clone();
            let outcomes = [
                login(&password_file).map(|login| sender.send_modify(|secrets| secrets.login = login)),
                tls(in_force).map(|tls| sender.send_modify(|secrets| secrets.tls = tls)),
            ];
            own.set_certificate_end(sender.borrow().tls.as_ref());
            let faults: Vec<_> =
                outcomes.iter().filter_map(|it| Some(format!("{:#}", it.as_ref().err()?))).collect();
            faults.iter().for_each(|fault| note(format_args!("cannot reload: {fault}")));
            let problem = CONSOLE_RELOAD_FAILED.found("The console could not reload a file.");
            own.set(
                CONSOLE_RELOAD_FAILED.code,
                (!faults.is_empty()).then(|| problem.with_detail(faults.join("\n"))),
            );
        }
    });
    Ok(receiver)
}

fn login(path: &Path) -> Result<blake3::Hash> {
    let password = read_password(path)?;
    ensure!(
        password.len() >= MIN_PASSWORD_BYTES,
        "the password in {} has fewer than {MIN_PASSWORD_BYTES} characters",
        path.display()
    );
    Ok(blake3::hash(format!("{USER}:{password}").as_bytes()))
}
