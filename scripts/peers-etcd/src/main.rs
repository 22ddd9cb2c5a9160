//! `countersign bench` with etcd's gRPC in place of RESP: the same flags, keys, checks and clock.

use std::collections::VecDeque;

use anyhow::Result;
use clap::Parser;
use countersign_bench::{Answer, Args, Op, Session};
use prost::Message;
use tokio::task::JoinSet;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::Channel;
use tonic_prost::ProstCodec;

const PUT: &str = "/etcdserverpb.KV/Put";
const RANGE: &str = "/etcdserverpb.KV/Range";
const TXN: &str = "/etcdserverpb.KV/Txn";

/// The fields of a `PutRequest` that are needed. A `RangeRequest` also has its key first, and is
/// linearizable unless it says otherwise.
#[derive(Message)]
struct Request {
    #[prost(bytes, tag = "1")]
    key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    value: Vec<u8>,
}

/// A `RangeResponse`, or a `PutResponse`, in which this field is absent.
#[derive(Message)]
struct Response {
    #[prost(message, repeated, tag = "2")]
    rows: Vec<Row>,
}

#[derive(Message)]
struct Row {
    #[prost(bytes, tag = "5")]
    value: Vec<u8>,
}

/// A `TxnRequest` with no conditions.
#[derive(Message)]
struct Transaction {
    #[prost(message, repeated, tag = "2")]
    steps: Vec<Step>,
}

#[derive(Message)]
struct Step {
    #[prost(message, required, tag = "2")]
    put: Request,
}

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
    countersign_bench::run_with(&args, &args.pids, &|session| {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(drive(session))
    })
}

async fn drive(session: &mut Session<'_>) -> Result<()> {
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
            let (method, request) = (if op.writes { PUT } else { RANGE }, request(session, &op));
            calls.spawn(
                async move { (call::<Response>(channel.clone(), method, request).await, op, channel) },
            );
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
                    Ok(_) if op.writes => session.complete(op, Answer::Stored),
                    Ok(Response { rows }) => {
                        session.complete(
                            op,
                            rows.first().map_or(Answer::Missing, |row| Answer::Value(&row.value)),
                        );
                    }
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
        let steps = ops.iter().map(|op| Step { put: request(session, op) }).collect();
        let error =
            call::<()>(channel.clone(), TXN, Transaction { steps }).await.err().map(|e| e.to_string());
        session.tick()?;
        for op in ops {
            session.complete(op, error.as_deref().map_or(Answer::Stored, Answer::Failed));
        }
    }
    Ok(())
}

fn request(session: &Session<'_>, op: &Op) -> Request {
    let mut request = Request { key: session.key(op).into(), value: Vec::new() };
    if op.writes {
        session.write_value(op, &mut request.value);
    }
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
