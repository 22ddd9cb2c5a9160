//! Reads the feed as a client would, and keeps what it adds up to.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{SystemTime, UNIX_EPOCH};

use countersign_credentials::Manifest;
use countersign_testkit::{Client, Cluster, Reply, eventually};

pub type Data = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub id: String,
    fields: BTreeMap<String, Vec<u8>>,
}

pub struct Consumer {
    pub address: SocketAddr,
    password: String,
    client: Option<Client>,
    pub entries: Vec<Entry>,
}

pub fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

fn items(reply: &Reply) -> &[Reply] {
    if let Reply::Array(items) = reply { items } else { panic!("{reply:?} is no list") }
}

fn pairs(reply: &Reply) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    items(reply).chunks(2).map(|pair| match pair {
        [Reply::Bulk(name), Reply::Bulk(value)] => (name.clone(), value.clone()),
        _ => panic!("{pair:?} are no strings"),
    })
}

/// Every key of the cluster.
pub fn listing(cluster: &Cluster) -> Data {
    let (mut data, mut client) = (Data::new(), cluster.client());
    loop {
        let start = data.last_key_value().map_or(Vec::new(), |(key, _)| [key, &[0][..]].concat());
        let page = client.insist(&[b"RANGE", &start[..], b"", b"LIMIT", b"5000"]);
        if items(&page).is_empty() {
            return data;
        }
        data.extend(pairs(&page));
    }
}

/// What the entries leave in a cluster that was empty.
pub fn replay<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Data {
    let mut data = Data::new();
    entries.into_iter().for_each(|entry| entry.apply(&mut data));
    data
}

pub fn number(text: &[u8]) -> i64 {
    str::from_utf8(text).unwrap().parse().unwrap()
}

impl Entry {
    pub fn text(&self, field: &str) -> Option<&str> {
        self.fields.get(field).map(|value| str::from_utf8(value).unwrap())
    }

    pub fn beat(&self) -> u64 {
        self.id.split_once('-').unwrap().0.parse().unwrap()
    }

    /// If it is a mark.
    pub fn time(&self) -> Option<SystemTime> {
        self.text("time").map(|text| humantime::parse_rfc3339(text).unwrap())
    }

    pub fn apply(&self, data: &mut Data) {
        for (place, op) in (1..).map_while(|place| Some((place, self.text(&format!("op{place}"))?))) {
            let [key, value] =
                ["key", "value"].map(|name| self.fields.get(&format!("{name}{place}")).cloned());
            match (op, key.unwrap(), value) {
                ("set", key, Some(value)) => _ = data.insert(key, value),
                ("del", key, None) => _ = data.remove(&key),
                ("add", key, Some(delta)) => {
                    let sum = data.get(&key).map_or(0, |held| number(held)) + number(&delta);
                    data.insert(key, sum.to_string().into());
                }
                ("delrange", start, end) => {
                    data.retain(|key, _| *key < start || end.as_ref().is_some_and(|end| key >= end))
                }
                other => panic!("{other:?} is no change"),
            }
        }
    }
}

impl Consumer {
    pub fn new(cluster: &Cluster) -> Self {
        let Manifest { feed, password, .. } = Manifest::load(cluster.dir()).unwrap();
        Self { address: feed.unwrap(), password: password.unwrap(), client: None, entries: Vec::new() }
    }

    pub fn connect(&self) -> Client {
        eventually("the feed is served", || {
            Client::connect(self.address, &self.password).map_err(|it| it.to_string())
        })
    }

    /// Reads until it has every write that has been acknowledged by now, whatever becomes of its connection.
    pub fn catch_up(&mut self) {
        let now = SystemTime::now();
        eventually("the feed catches up", || {
            loop {
                let mut client = self.client.take().unwrap_or_else(|| self.connect());
                let last = self.entries.last().map_or("0", |entry| &entry.id);
                let reply = client.call(&["XREAD", "COUNT", "333", "BLOCK", "500", "STREAMS", "feed:", last]);
                let reply = reply.map_err(|error| error.to_string())?;
                self.client = Some(client);
                if reply == Reply::Nil {
                    return Err(format!("it ends at {last}"));
                }
                let known = self.entries.len();
                self.entries.extend(items(&items(&items(&reply)[0])[1]).iter().map(|entry| {
                    let [Reply::Bulk(id), fields] = items(entry) else { panic!("{entry:?} is no entry") };
                    let fields = pairs(fields)
                        .map(|(name, value)| (String::from_utf8(name).unwrap(), value))
                        .collect();
                    Entry { id: String::from_utf8(id.clone()).unwrap(), fields }
                }));
                if self.entries[known..].iter().any(|entry| entry.time() > Some(now)) {
                    return Ok(());
                }
            }
        })
    }

    /// A time that the archive covers, after every write so far and before any other.
    pub fn quiet_moment(&mut self) -> SystemTime {
        self.catch_up();
        let moment = SystemTime::now();
        self.catch_up();
        moment
    }
}
