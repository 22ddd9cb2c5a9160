//! `countersign bench` with etcd's gRPC in place of RESP: the same flags, keys, checks and clock.

mod messages;

use std::collections::VecDeque;

use anyhow::Result;
use clap::Parser;
use countersign_bench::{Answer, Args, Kind, Op, Session, Workload};
use prost::Message;
use tokio::task::JoinSet;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::Channel;
use tonic_prost::ProstCodec;

use messages::{Compare, PUT, RANGE, Request, Response, Row, Step, TXN, Transaction, TransactionResponse};

/// The most that etcd allows by default.
const TRANSACTION_STEPS: usize = 128;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: Args,
}

fn main() -> Result<()> {
    let args = Command::parse().args;
    anyhow::ensure!(!args.address.is_empty(), "name etcd's members with --address");
    anyhow::ensure!(args.workload != Workload::Payments, "the payments workload is not compared with etcd");
    countersign_bench::run_with(&args, &args.pids, &|session| {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(drive(session))
    })
}

async fn drive(session: &mut Session<'_>) -> Result<()> {
    if session.only_connects() {
        return Ok(());
    }
    let args = session.args();
    let mut channels = Vec::new();
    for number in session.connections() {
        let url = format!("http://{}", args.address[number % args.address.len()]);
        channels.push(Channel::from_shared(url)?.tcp_nodelay(true).connect().await?);
    }
    if session.is_preloading() {
        return preload(session, &channels[0]).await;
    }
    // One entry for each request that may yet be put in flight.
    let mut room: VecDeque<_> = (0..args.pipeline).flat_map(|_| channels.iter().cloned()).collect();
    let mut calls = JoinSet::new();
    while !session.is_over() || !calls.is_empty() {
        session.tick()?;
        while let Some(channel) = room.pop_front_if(|_| session.has_due())
            && let Some(op) = session.start()
        {
            let call = Call::new(session, &op);
            calls.spawn(async move { (call.make(channel.clone()).await, op, channel) });
        }
        let sleep = session.sleep(!room.is_empty());
        match tokio::time::timeout(sleep, calls.join_next()).await {
            Err(_) => {}
            Ok(None) => tokio::time::sleep(sleep).await,
            Ok(Some(ended)) => {
                let (response, op, channel) = ended?;
                room.push_back(channel);
                session.tick()?;
                match response {
                    Err(error) => session.complete(op, Answer::Failed(&error.to_string())),
                    Ok(rows) => complete(session, op, rows),
                }
            }
        }
    }
    Ok(())
}

/// Loads in transactions, which is several times as fast as single puts.
async fn preload(session: &mut Session<'_>, channel: &Channel) -> Result<()> {
    while !session.is_over() {
        let ops: Vec<Op> = std::iter::from_fn(|| session.start()).take(TRANSACTION_STEPS).collect();
        let steps = ops.iter().map(|op| Step::put(put(session, op))).collect();
        let error = call::<()>(channel.clone(), TXN, Transaction { success: steps, ..Default::default() })
            .await
            .err()
            .map(|e| e.to_string());
        session.tick()?;
        for op in ops {
            session.complete(op, error.as_deref().map_or(Answer::Stored, Answer::Failed));
        }
    }
    Ok(())
}

enum Call {
    Single(&'static str, Request),
    Transaction(Transaction),
}

impl Call {
    fn new(session: &mut Session<'_>, op: &Op) -> Self {
        let key = session.key(op).to_vec();
        let swap = |request| Step::put(Request { previous: true, ..request });
        let (compare, success, failure) = match op.kind {
            Kind::Hold | Kind::List => unreachable!("only the payments workload has these"),
            Kind::Transfer | Kind::Audit => unreachable!("etcd is sent no transfers"),
            Kind::Get => return Self::Single(RANGE, Request::new(key, vec![])),
            Kind::Set => return Self::Single(PUT, put(session, op)),
            Kind::GetMany => (None, session.keys(op).map(|(key, _)| Step::get(key.to_vec())).collect(), None),
            Kind::SetIfEqual => {
                let mut expected = Vec::new();
                session.write_expected(op, &mut expected);
                (
                    Some(Compare::holds(key.clone(), expected)),
                    vec![swap(put(session, op))],
                    Some(Step::get(key)),
                )
            }
            Kind::Increment => (None, vec![swap(Request::new(key, vec![]))], None),
            Kind::Post => {
                let record = Request { key: session.new_record(op).1, ..put(session, op) };
                let is_new = Compare::absent(record.key.clone());
                (Some(is_new), vec![swap(Request::new(key, vec![])), Step::put(record)], None)
            }
        };
        Self::Transaction(Transaction { compare, success, failure })
    }

    /// The row that each step read or replaced.
    async fn make(self, channel: Channel) -> Result<Vec<Option<Row>>> {
        Ok(match self {
            Self::Single(method, request) => vec![call::<Response>(channel, method, request).await?.row],
            Self::Transaction(transaction) => {
                call::<TransactionResponse>(channel, TXN, transaction).await?.into_rows()
            }
        })
    }
}

/// etcd cannot add. A key's version counts its writes, so that stands in for the count, which spares etcd
/// the read and the retries that a real balance would need.
fn complete(session: &mut Session<'_>, op: Op, rows: Vec<Option<Row>>) {
    let version = rows.first().and_then(Option::as_ref).map_or(0, |row| row.version);
    let values: Vec<_> = (rows.into_iter().zip(session.keys(&op)))
        .map(|(row, (_, is_counter))| {
            row.map(|row| if is_counter { row.version.to_string().into_bytes() } else { row.value })
        })
        .collect();
    let answers: Vec<_> =
        values.iter().map(|value| value.as_deref().map_or(Answer::Missing, Answer::Value)).collect();
    let answer = match (op.kind, &answers[..]) {
        (Kind::Set, _) => Answer::Stored,
        (Kind::GetMany, _) => Answer::Many(&answers),
        (Kind::Get | Kind::SetIfEqual, &[answer]) => answer,
        (Kind::Increment | Kind::Post, [_]) => Answer::Number(version + 1),
        _ => Answer::Nonsense,
    };
    session.complete(op, answer);
}

fn put(session: &Session<'_>, op: &Op) -> Request {
    let mut request = Request::new(session.key(op).to_vec(), Vec::new());
    session.write_value(op, &mut request.value);
    request
}

async fn call<R>(channel: Channel, method: &'static str, request: impl Message + 'static) -> Result<R>
where
    R: Message + Default + 'static,
{
    let mut client = Grpc::new(channel);
    client.ready().await?;
    let response =
        client.unary(tonic::Request::new(request), PathAndQuery::from_static(method), ProstCodec::default());
    Ok(response.await?.into_inner())
}
