//! A bucket in memory, served on loopback as S3 would serve it. Like some stores, it ignores conditions on writes.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Output};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

use countersign_testkit::{Cluster, program};

use crate::text;

pub type Objects = BTreeMap<String, Vec<u8>>;

#[derive(Clone, Default)]
pub struct Bucket(Arc<Mutex<Objects>>);

pub struct Request {
    pub method: String,
    /// The object's, or empty for the bucket.
    pub name: String,
    query: BTreeMap<String, String>,
    body: Vec<u8>,
}

pub struct Response {
    pub status: u16,
    pub body: Vec<u8>,
}

impl Request {
    pub fn asks(&self, parameter: &str) -> bool {
        self.query.contains_key(parameter)
    }

    pub fn is(&self, method: &str, within_name: &str) -> bool {
        self.method == method && self.name.contains(within_name)
    }

    fn read(stream: &TcpStream) -> io::Result<Self> {
        let mut stream = BufReader::new(stream);
        let lines = stream.by_ref().lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let words: Vec<_> = head.first().ok_or(io::ErrorKind::UnexpectedEof)?.split(' ').collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        stream.read_exact(&mut body)?;
        let url = reqwest::Url::parse(&format!("http://store{}", words[1])).unwrap();
        let name = url.path().trim_start_matches("/bucket").trim_start_matches('/').to_owned();
        Ok(Self { method: words[0].to_owned(), name, query: url.query_pairs().into_owned().collect(), body })
    }
}

impl Bucket {
    pub fn objects(&self) -> MutexGuard<'_, Objects> {
        self.0.lock().unwrap()
    }

    /// Lists only what `is_listed`.
    pub fn answer_listing(&self, request: &Request, is_listed: impl Fn(&str) -> bool) -> Response {
        let (Request { method, name, query, body }, mut objects) = (request, self.objects());
        let found = |body: String| Response { status: 200, body: body.into() };
        match &method[..] {
            "GET" if request.asks("list-type") => {
                let prefix = query.get("prefix").cloned().unwrap_or_default();
                let rows = objects.iter().filter(|(name, _)| name.starts_with(&prefix) && is_listed(name));
                let row = |(name, object): (&String, &Vec<u8>)| {
                    let (size, date) = (object.len(), "<LastModified>2027-01-04T00:00:00Z</LastModified>");
                    format!("<Contents><Key>{name}</Key><Size>{size}</Size>{date}</Contents>")
                };
                found(format!("<ListBucketResult>{}</ListBucketResult>", rows.map(row).collect::<String>()))
            }
            "GET" if let Some(object) = objects.get(name) => Response { status: 200, body: object.clone() },
            "PUT" => {
                objects.insert(name.clone(), body.clone());
                found(String::new())
            }
            "POST" if request.asks("delete") => {
                let names =
                    str::from_utf8(body).unwrap().split("<Key>").filter_map(|it| it.split_once("</Key>"));
                let delete = |(name, _)| {
                    objects.remove(name);
                    format!("<Deleted><Key>{name}</Key></Deleted>")
                };
                found(format!("<DeleteResult>{}</DeleteResult>", names.map(delete).collect::<String>()))
            }
            _ => Response { status: 404, body: Vec::new() },
        }
    }

    pub fn answer(&self, request: &Request) -> Response {
        self.answer_listing(request, |_| true)
    }

    pub fn sound_link(&self) -> Link {
        self.link(Self::answer)
    }

    /// A way to the bucket on which `answer` deals with each request. It may wait, or spoil the response.
    pub fn link(&self, answer: impl Fn(&Self, &Request) -> Response + Send + Sync + 'static) -> Link {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (endpoint, bucket) = (format!("http://{}", listener.local_addr().unwrap()), self.clone());
        let serve = Arc::new(move |mut stream: TcpStream| {
            let Response { status, body } = answer(&bucket, &Request::read(&stream)?);
            let head = format!("content-length: {}\r\netag: \"1\"\r\nconnection: close", body.len());
            stream.write_all(
                &[format!("HTTP/1.1 {status} Status\r\n{head}\r\n\r\n").as_bytes(), &body].concat(),
            )
        });
        thread::spawn(move || {
            for (stream, serve) in listener.incoming().map_while(Result::ok).map(|it| (it, serve.clone())) {
                thread::spawn(move || serve(stream));
            }
        });
        Link { endpoint }
    }
}

pub struct Link {
    endpoint: String,
}

impl Link {
    /// Runs `countersign` with these words, and gives it the cluster unless it only verifies.
    pub fn run(&self, cluster: &Cluster, words: &str) -> Output {
        let mut command = Command::new(program("countersign"));
        command.envs([("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key")]);
        command.args(words.split_whitespace()).args(["--json", "--endpoint", &self.endpoint]);
        if !words.starts_with("backup verify") {
            command.args(["--dir", text(cluster.dir())]);
        }
        command.output().unwrap()
    }

    #[track_caller]
    pub fn ask(&self, cluster: &Cluster, words: &str) -> serde_json::Value {
        let output = self.run(cluster, words);
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }
}
