//! Starting and stopping a client.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use countersign_chain::ownership;
use countersign_credentials::{Credentials, find_disk_keys};
use countersign_disk::{DataDir, DirFiles, Disk};
use countersign_dispatcher::Dispatcher;
use countersign_net::Network;
use countersign_router::Router;
use countersign_transactions::is_across;
use countersign_types::command::{Command, Reply};
use countersign_types::{Failure, Height, Millis, Role, Span};

use crate::call::Decode;
use crate::calls::Calls;
use crate::worker::{Mailbox, Worker, answer};
use crate::{Call, ConnectError};

#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster's charter file.
    pub charter: PathBuf,
    /// The key file of a member whose role is router, or reader if it only reads. Any number of clients may share one.
    pub key: PathBuf,
    /// A folder for this client alone, where it keeps the certified map and its reports between runs. The file
    /// `NAME.disk-key` beside the key encrypts it, if there is one.
    pub state: PathBuf,
    /// How long a command is retried before it fails.
    pub patience: Duration,
}

impl Options {
    pub fn new(charter: impl Into<PathBuf>, key: impl Into<PathBuf>, state: impl Into<PathBuf>) -> Self {
        Self {
            charter: charter.into(),
            key: key.into(),
            state: state.into(),
            patience: Duration::from_secs(10),
        }
    }
}

/// A handle to one router thread. Clones share it. Dropping the last waits for the calls in flight.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    mailbox: Arc<Mailbox>,
    thread: Option<JoinHandle<()>>,
}

impl Client {
    /// Returns without waiting for the cluster: connections are made as commands need them.
    pub fn connect(options: Options) -> Result<Self, ConnectError> {
        Self::connect_with(options, |_| ())
    }

    /// For an operator's tool that borrows a router's key. `health` does not take it for that router.
    #[doc(hidden)]
    pub fn connect_tool(options: Options) -> Result<Self, ConnectError> {
        Self::connect_with(options, Router::stand_aside)
    }

    fn connect_with(options: Options, prepare: fn(&mut Router)) -> Result<Self, ConnectError> {
        let start = Credentials::load(&options.key, &options.charter)?.start();
        if !matches!(start.charter.role(start.identity.id), Some(Role::Router | Role::Reader)) {
            return Err(ConnectError::NotRouter(start.charter.name(start.identity.id).to_owned()));
        }
        let keys = find_disk_keys(&options.key, start.charter.name(start.identity.id), None)?;
        let disk = Disk::from(&options.state).with_keys(keys);
        ownership::claim(&mut DataDir::lock(&disk)?, &start)?;
        let network = Network::new(start.identity.clone(), start.charter.clone(), None)?;
        let mut router = Router::open(start, Box::new(DirFiles::open(disk)?), countersign_net::now())?;
        prepare(&mut router);
        let calls = Calls::new(options.patience.as_millis().try_into().unwrap_or(Millis::MAX));
        let mailbox = Arc::new(Mailbox::new(network.waker()));
        let dispatcher = Dispatcher::new(router, u64::from_le_bytes(countersign_credentials::random()));
        let worker = Worker { network, dispatcher, calls, mailbox: mailbox.clone() };
        let thread = thread::Builder::new().name("countersign".into()).spawn(|| worker.run())?;
        Ok(Self(Arc::new(Shared { mailbox, thread: Some(thread) })))
    }

    /// How much of the command log its map holds. Commands are served rightly whatever this is.
    pub fn log_height(&self) -> Height {
        self.0.mailbox.log_height()
    }

    /// The bounds of the ranges in its map, in no order. They may be out of date, but they cover every key once.
    pub async fn ranges(&self) -> Vec<Span> {
        self.0.mailbox.ask_for_ranges().await.unwrap_or_else(|_| vec![Span::default()])
    }

    /// Sends any command. The other methods are typed forms of this one.
    pub fn execute(&self, command: Command) -> Call<Reply> {
        self.call(command, Ok)
    }

    pub(crate) fn call<T>(&self, command: Command, decode: Decode<T>) -> Call<T> {
        let (reply_to, receiver) = oneshot::channel();
        let checked = match command {
            Command::Snapshots(_) => Ok(()),
            Command::Across(_) => Err("only a router's own driver takes the steps of a transaction".into()),
            // The driver of transactions checks its other limits.
            _ if is_across(&command) => {
                command.ops().iter().try_for_each(|op| countersign_kv::check_op(op).map(drop))
            }
            _ => countersign_kv::check(&command),
        };
        match checked {
            Ok(()) => self.0.mailbox.post(command, reply_to),
            Err(reason) => answer(reply_to, Err(Failure::Invalid(reason))),
        }
        Call { receiver, rest: Vec::new(), decode }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.mailbox.close();
        // Waking a task may drop it, and its client with it, on the router's own thread.
        if let Some(thread) =
            self.thread.take().filter(|thread| thread.thread().id() != thread::current().id())
        {
            // A panic there has been printed, and its callers told.
            let _ = thread.join();
        }
    }
}
