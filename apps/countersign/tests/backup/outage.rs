//! An S3 store that fails for a minute, or once.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::bucket::{Bucket, Response};
use crate::feed::noise;
use crate::{FILLER_BYTES, assert_done, assert_refused, cluster, fill, still_keys, verify};

const OUTAGE: Duration = Duration::from_secs(60);
/// It begins in the middle of an upload.
const BYTES_BEFORE_OUTAGE: usize = 12 << 20;
const UNAVAILABLE: &[u8] = b"HTTP/1.1 503 Slow Down\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";

#[derive(Default)]
struct Outage {
    bytes: AtomicUsize,
    began: OnceLock<Instant>,
}

impl Outage {
    /// Passes one connection on to the store, except during the outage.
    fn relay(&self, mut client: TcpStream, store: &str) -> io::Result<()> {
        let mut store = TcpStream::connect(store)?;
        let (mut from, mut to) = (store.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        let mut buffer = [0; 1 << 16];
        while let count @ 1.. = client.read(&mut buffer)? {
            let has_begun = self.bytes.fetch_add(count, Ordering::SeqCst) > BYTES_BEFORE_OUTAGE;
            if has_begun && self.began.get_or_init(Instant::now).elapsed() < OUTAGE {
                client.write_all(UNAVAILABLE)?;
                break;
            }
            store.write_all(&buffer[..count])?;
        }
        store.shutdown(Shutdown::Both).and(client.shutdown(Shutdown::Both))
    }
}

#[test]
#[ignore = "needs an S3 server on loopback, which .ci/s3 starts"]
fn a_backup_outlasts_a_minute_of_errors_from_s3() {
    let endpoint = std::env::var("AWS_ENDPOINT_URL").unwrap();
    let port = endpoint.strip_prefix("http://127.0.0.1:").expect("this test writes only to a local server");
    let (store, listener) = (format!("127.0.0.1:{port}"), TcpListener::bind("127.0.0.1:0").unwrap());
    let (failing, outage) =
        (format!("http://{}", listener.local_addr().unwrap()), Arc::new(Outage::default()));
    let shared = outage.clone();
    thread::spawn(move || {
        for client in listener.incoming().map_while(Result::ok) {
            let (outage, store) = (shared.clone(), store.clone());
            thread::spawn(move || outage.relay(client, &store));
        }
    });

    let (place, source) = ("s3://backups/week/stormy", cluster(8, &[]));
    fill(&source);
    // Values that compress would end the upload before the outage begins.
    let (mut client, filler) =
        (source.client(), still_keys().into_iter().filter(|it| it.1.len() == FILLER_BYTES));
    for (seed, (key, _)) in (0..).zip(filler) {
        client.insist(&[b"SET", &key[..], &noise(seed, FILLER_BYTES)]);
    }
    source.ask::<Value>(&["backup", "create", "--to", place, "--endpoint", &failing]).unwrap();
    assert!(outage.began.get().expect("the backup ended before the outage began").elapsed() >= OUTAGE);
    source.ask::<Value>(&["backup", "create", "--to", "s3://backups/week/calm/", "--base", place]).unwrap();
    assert_done(verify(&["s3://backups/week/calm"]));
}

#[test]
fn no_reply_that_is_lost_or_breaks_off_stops_a_backup() {
    /// Past a response's head, and short of the end of any that has a body.
    const IN_THE_BODY: usize = 80;
    let source = cluster(1, &[]);
    for number in 0..10 {
        source.client().insist(&[&b"SET"[..], &[number], &[number; 1 << 20]]);
    }
    for breaks_after in [0, IN_THE_BODY] {
        // The first request of each kind to each folder is carried out, and its reply spoiled.
        let (bucket, seen) = (Bucket::default(), Mutex::new(BTreeSet::new()));
        let link = bucket.link(move |bucket, request| {
            let mut response = bucket.answer(request);
            if seen.lock().unwrap().insert(request.kind()) {
                response.breaks_after = breaks_after;
            }
            response
        });
        let made = link.ask(&source, "backup create --to s3://bucket/a");
        assert_eq!(bucket.sound_link().ask(&source, "backup verify s3://bucket/a"), made);
    }
}

/// Amazon's answer to an upload that has stalled. Other answers with that status are final.
#[test]
fn a_request_that_the_store_has_timed_out_is_repeated() {
    let source = cluster(1, &[]);
    let back_up = |code: &'static str| {
        let seen = Mutex::new(BTreeSet::new());
        let link = Bucket::default().link(move |bucket, request| {
            if request.method == "PUT" && seen.lock().unwrap().insert(request.kind()) {
                return Response::new(400, format!("<Error><Code>{code}</Code></Error>"));
            }
            bucket.answer(request)
        });
        link.run(&source, "backup create --to s3://bucket/a")
    };
    assert_done(back_up("RequestTimeout"));
    assert_refused(back_up("InvalidArgument"), "InvalidArgument");
}
