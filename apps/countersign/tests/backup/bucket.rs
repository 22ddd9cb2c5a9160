//! A bucket in memory, served on loopback as S3 would serve it. Like some stores, it ignores conditions on writes.
//! Like a bucket with Object Lock, it takes no upload without a checksum.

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
    /// The first byte, if it asks only for the rest of an object.
    from: Option<usize>,
    has_checksum: bool,
}

pub struct Response {
    pub status: u16,
    pub body: Vec<u8>,
    /// The connection breaks after so many bytes of the whole response.
    pub breaks_after: usize,
}

impl Response {
    pub fn new(status: u16, body: impl Into<Vec<u8>>) -> Self {
        Self { status, body: body.into(), breaks_after: usize::MAX }
    }
}

impl Request {
    pub fn asks(&self, parameter: &str) -> bool {
        self.query.contains_key(parameter)
    }

    pub fn is(&self, method: &str, within_name: &str) -> bool {
        self.method == method && self.name.contains(within_name)
    }

    /// The same for requests that ask alike of one object, or of one folder's.
    pub fn kind(&self) -> String {
        let (folder, parameters) = (self.name.split('/').nth(1), self.query.keys().collect::<Vec<_>>());
        format!("{} {folder:?} {parameters:?} {:?}", self.method, self.query.get("prefix"))
    }

    fn read(stream: &TcpStream) -> io::Result<Self> {
        let mut stream = BufReader::new(stream);
        let lines = stream.by_ref().lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let words: Vec<_> = head.first().ok_or(io::ErrorKind::UnexpectedEof)?.split(' ').collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        stream.read_exact(&mut body)?;
        let from =
            head.iter().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-')?.0.parse().ok());
        let url = reqwest::Url::parse(&format!("http://store{}", words[1])).unwrap();
        let name = url.path().trim_start_matches("/bucket").trim_start_matches('/').to_owned();
        Ok(Self {
            method: words[0].to_owned(),
            name,
            query: url.query_pairs().into_owned().collect(),
            body,
            from,
            has_checksum: head.iter().any(|line| line.starts_with("x-amz-checksum-")),
        })
    }
}

impl Bucket {
    pub fn objects(&self) -> MutexGuard<'_, Objects> {
        self.0.lock().unwrap()
    }

    /// Lists only what `is_listed`.
    pub fn answer_listing(&self, request: &Request, is_listed: impl Fn(&str) -> bool) -> Response {
        let (Request { method, name, query, body, .. }, mut objects) = (request, self.objects());
        let found = |body: String| Response::new(200, body);
        match &method[..] {
            "GET" if request.asks("list-type") => {
                let prefix = query.get("prefix").cloned().unwrap_or_default();
                let rows = objects.iter().filter(|(name, _)| name.starts_with(&prefix) && is_listed(name));
                let row = |(name, object): (&String, &Vec<u8>)| {
                    if let Some((folder, _)) =
                        name[prefix.len()..].split_once('/').filter(|_| request.asks("delimiter"))
                    {
                        return format!(
                            "<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"
                        );
                    }
                    let (size, date) = (object.len(), "<LastModified>2027-01-04T00:00:00Z</LastModified>");
                    format!("<Contents><Key>{name}</Key><Size>{size}</Size>{date}</Contents>")
                };
                let mut rows: Vec<_> = rows.map(row).collect();
                rows.dedup();
                found(format!("<ListBucketResult>{}</ListBucketResult>", rows.concat()))
            }
            "GET" if let Some(object) = objects.get(name) => Response::new(200, object.clone()),
            // An upload's chunks are objects of their own, which it numbers from 1.
            "POST" if request.asks("uploads") => found(
                "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
                    .into(),
            ),
            "PUT" if !request.has_checksum => {
                Response::new(400, "<Error><Code>InvalidRequest</Code></Error>")
            }
            "PUT" if let Some(number) = query.get("partNumber") => {
                objects.insert(format!("chunks/{name}/{number}"), body.clone());
                found(String::new())
            }
            "POST" if request.asks("uploadId") && objects.contains_key(&format!("chunks/{name}/1")) => {
                let chunks = (1..).map_while(|number| objects.remove(&format!("chunks/{name}/{number}")));
                let whole = chunks.flatten().collect();
                objects.insert(name.clone(), whole);
                found("<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>".into())
            }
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
            _ => Response::new(404, ""),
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
            let request = Request::read(&stream)?;
            let Response { mut status, mut body, breaks_after } = answer(&bucket, &request);
            let mut head = String::new();
            if let Some(from) = request.from.filter(|_| status == 200) {
                head = format!("content-range: bytes {from}-{}/{}\r\n", body.len() - 1, body.len());
                (status, body) = (206, body.split_off(from));
            }
            head += &format!("content-length: {}\r\netag: \"1\"\r\nconnection: close", body.len());
            let whole = [format!("HTTP/1.1 {status} Status\r\n{head}\r\n\r\n").as_bytes(), &body].concat();
            stream.write_all(&whole[..breaks_after.min(whole.len())])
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
    pub endpoint: String,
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
