//! A command in flight, and the reading of its reply.

use std::future::IntoFuture;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use countersign_types::command::{Reply, Value};
use countersign_types::{Bytes, Failure};

use crate::Error;

pub(crate) type Outcome = Result<Reply, Failure>;
type Received = Result<Outcome, oneshot::RecvError>;
pub(crate) type Decode<T> = fn(Reply) -> Result<T, Error>;

/// A command that is already on its way. Dropping it does not cancel the command.
#[must_use = "only the result says whether the command took effect"]
pub struct Call<T> {
    pub(crate) receiver: oneshot::Receiver<Outcome>,
    /// For a read in several parts: the later ones, whose lists of values go on the end of the first's.
    pub(crate) rest: Vec<oneshot::Receiver<Outcome>>,
    pub(crate) decode: Decode<T>,
}

impl<T> Call<T> {
    /// Blocks this thread until the result is known.
    pub fn wait(self) -> Result<T, Error> {
        conclude(self.receiver.recv(), self.rest.into_iter().map(oneshot::Receiver::recv), self.decode)
    }
}

impl<T> IntoFuture for Call<T> {
    type Output = Result<T, Error>;
    type IntoFuture = CallFuture<T>;

    fn into_future(self) -> CallFuture<T> {
        let rest = self.rest.into_iter().map(IntoFuture::into_future).collect();
        CallFuture { receiver: self.receiver.into_future(), rest, received: Vec::new(), decode: self.decode }
    }
}

/// What a [`Call`] becomes when it is awaited.
pub struct CallFuture<T> {
    receiver: oneshot::AsyncReceiver<Outcome>,
    /// They move from one to the other, the last first.
    rest: Vec<oneshot::AsyncReceiver<Outcome>>,
    received: Vec<Received>,
    decode: Decode<T>,
}

impl<T> Future for CallFuture<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        while let Some(last) = self.rest.last_mut() {
            let received = ready!(Pin::new(last).poll(context));
            self.rest.pop();
            self.received.push(received);
        }
        let (first, decode) = (ready!(Pin::new(&mut self.receiver).poll(context)), self.decode);
        Poll::Ready(conclude(first, self.received.drain(..).rev(), decode))
    }
}

/// The sender goes away only if the client's thread has died, perhaps after sending the command.
fn conclude<T>(first: Received, rest: impl Iterator<Item = Received>, decode: Decode<T>) -> Result<T, Error> {
    let outcome = |received: Received| received.unwrap_or(Err(Failure::Unknown));
    let mut reply = outcome(first)?;
    for part in rest {
        match (&mut reply, outcome(part)?) {
            (Reply::One(Value::List(values)), Reply::One(Value::List(more))) => values.extend(more),
            (Reply::One(Value::List(_)), fault) => reply = fault,
            _ => break,
        }
    }
    decode(reply)
}

pub(crate) fn value(reply: Reply) -> Result<Value, Error> {
    match reply {
        Reply::One(Value::Fault(fault)) => Err(fault.into()),
        Reply::One(Value::StepFailed(failed)) => Err(Error::Step(*failed)),
        Reply::One(value) => Ok(value),
        _ => Err(Error::Unintelligible),
    }
}

pub(crate) fn done(reply: Reply) -> Result<(), Error> {
    flag(reply)?.then_some(()).ok_or(Error::Unintelligible)
}

pub(crate) fn flag(reply: Reply) -> Result<bool, Error> {
    match value(reply)? {
        Value::Ok | Value::Integer(1) => Ok(true),
        Value::Nil | Value::Integer(0) => Ok(false),
        _ => Err(Error::Unintelligible),
    }
}

pub(crate) fn integer(reply: Reply) -> Result<i64, Error> {
    match value(reply)? {
        Value::Integer(number) => Ok(number),
        _ => Err(Error::Unintelligible),
    }
}

pub(crate) fn balances(reply: Reply) -> Result<Vec<i64>, Error> {
    match value(reply)? {
        Value::Balances(balances) => Ok(balances),
        _ => Err(Error::Unintelligible),
    }
}

pub(crate) fn bytes(reply: Reply) -> Result<Option<Bytes>, Error> {
    match value(reply)? {
        Value::Bytes(bytes) => Ok(Some(bytes)),
        Value::Nil => Ok(None),
        _ => Err(Error::Unintelligible),
    }
}
