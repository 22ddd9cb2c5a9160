//! The fields of etcd's `rpc.proto` that the load needs.

use prost::Message;

pub const PUT: &str = "/etcdserverpb.KV/Put";
pub const RANGE: &str = "/etcdserverpb.KV/Range";
pub const TXN: &str = "/etcdserverpb.KV/Txn";

/// A `PutRequest`. A `RangeRequest` also has its key first, and is linearizable unless it says otherwise.
#[derive(Message)]
pub struct Request {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    pub value: Vec<u8>,
    /// Asks for the row that the put replaces.
    #[prost(bool, tag = "4")]
    pub previous: bool,
}

impl Request {
    pub fn new(key: Vec<u8>, value: Vec<u8>) -> Self {
        Self { key, value, previous: false }
    }
}

/// A `RangeResponse` with the row that was read, or a `PutResponse` with the one that was replaced.
#[derive(Message)]
pub struct Response {
    #[prost(message, optional, tag = "2")]
    pub row: Option<Row>,
}

#[derive(Message)]
pub struct Row {
    #[prost(int64, tag = "4")]
    pub version: i64,
    #[prost(bytes, tag = "5")]
    pub value: Vec<u8>,
}

/// A `TxnRequest`.
#[derive(Message)]
pub struct Transaction {
    #[prost(message, optional, tag = "1")]
    pub compare: Option<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub success: Vec<Step>,
    #[prost(message, optional, tag = "3")]
    pub failure: Option<Step>,
}

/// A test for equality.
#[derive(Message)]
pub struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes, tag = "3")]
    key: Vec<u8>,
    #[prost(int64, optional, tag = "4")]
    version: Option<i64>,
    #[prost(bytes, optional, tag = "7")]
    value: Option<Vec<u8>>,
}

impl Compare {
    const VERSION: i32 = 0;
    const VALUE: i32 = 3;

    pub fn absent(key: Vec<u8>) -> Self {
        Self { target: Self::VERSION, key, version: Some(0), value: None }
    }

    pub fn holds(key: Vec<u8>, value: Vec<u8>) -> Self {
        Self { target: Self::VALUE, key, version: None, value: Some(value) }
    }
}

/// A `RequestOp`.
#[derive(Message)]
pub struct Step {
    #[prost(message, optional, tag = "1")]
    range: Option<Request>,
    #[prost(message, optional, tag = "2")]
    put: Option<Request>,
}

impl Step {
    pub fn get(key: Vec<u8>) -> Self {
        Self { range: Some(Request::new(key, Vec::new())), put: None }
    }

    pub fn put(request: Request) -> Self {
        Self { range: None, put: Some(request) }
    }
}

#[derive(Message)]
pub struct TransactionResponse {
    #[prost(message, repeated, tag = "3")]
    steps: Vec<StepResponse>,
}

impl TransactionResponse {
    pub fn into_rows(self) -> Vec<Option<Row>> {
        self.steps.into_iter().map(|step| step.range.or(step.put)?.row).collect()
    }
}

#[derive(Message)]
struct StepResponse {
    #[prost(message, optional, tag = "1")]
    range: Option<Response>,
    #[prost(message, optional, tag = "2")]
    put: Option<Response>,
}
