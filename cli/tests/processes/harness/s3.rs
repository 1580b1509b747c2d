//! A real S3 server, SeaweedFS or MinIO, which `scripts/install.sh s3` installs. A proxy in front of it injects faults.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Result, Write, copy};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{sleep, spawn};
use std::time::Duration;

use super::{Process, TestEnv, eventually};

/// It takes eight ports from here on.
const PORT_OFFSET: u16 = 30;
const SECRET: &str = "test-secret";
/// An edit breaks a request's signature, so the proxy sends the requests that it has edited without one.
const USERS: &str = r#"{"identities": [
    {"name": "test", "credentials": [{"accessKey": "test", "secretKey": "test-secret"}], "actions": ["Admin"]},
    {"name": "anonymous", "actions": ["Admin"]}]}"#;

/// A running server with the bucket `backups`. It stops when it is dropped.
pub struct S3 {
    server: Child,
    port: u16,
    endpoint: String,
    pub faults: Arc<Faults>,
}

#[derive(Default)]
pub struct Faults {
    /// Some requests get an error, are slow, are cut off halfway, or take effect and lose their reply.
    pub is_flaky: AtomicBool,
    pub is_down: AtomicBool,
    /// The server is not shown `If-None-Match`.
    pub ignores_conditions: AtomicBool,
    /// Every listing comes in pages of three.
    has_short_pages: bool,
    requests: AtomicU64,
    pub further_pages: AtomicU64,
    pub cut_pieces: AtomicU64,
}

impl S3 {
    pub fn seaweed(env: &TestEnv) -> S3 {
        let (folder, first) = (env.path("seaweed"), env.port + PORT_OFFSET);
        fs::create_dir(&folder).unwrap();
        let names =
            ["s3", "master", "volume", "filer"].map(|it| [format!("{it}.port"), format!("{it}.port.grpc")]);
        let ports = names.iter().flatten().zip(first..).map(|(name, port)| format!("-{name}={port}"));
        let flags = "server -s3 -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -s3.port.iceberg=0 \
            -master.volumeSizeLimitMB=64 -volume.max=100 -volume.minFreeSpace=0 -master.raftHashicorp -master.electionTimeout=1s \
            -s3.config=users.json -filer.localSocket=filer.sock -s3.localSocket=s3.sock";
        fs::write(folder.join("users.json"), USERS).unwrap();
        let mut command = installed("seaweedfs", "weed");
        command.args(flags.split_whitespace()).args(ports);
        let s3 = S3::start(command, &folder, first, Faults { has_short_pages: true, ..Faults::default() });
        for (method, path) in [("PUT", "/backups"), ("PUT", "/backups/first"), ("DELETE", "/backups/first")] {
            let head = format!("{method} {path} HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-length: 0\r\n");
            eventually("SeaweedFS is ready", || {
                let mut reply = String::new();
                _ = forward(first, &head, b"").and_then(|mut server| server.read_to_string(&mut reply));
                reply.starts_with("HTTP/1.1 20") || reply.contains("BucketAlready")
            });
        }
        s3
    }

    /// Its bucket keeps every version, and locks each for a day.
    pub fn minio(env: &TestEnv) -> S3 {
        let (folder, port) = (env.path("minio"), env.port + PORT_OFFSET);
        fs::create_dir(&folder).unwrap();
        let mut command = installed("minio", "minio");
        command.args(["server", "data", "--certs-dir", "certs", "--address", &format!("127.0.0.1:{port}")]);
        command.envs([("MINIO_ROOT_USER", "test"), ("MINIO_ROOT_PASSWORD", SECRET)]);
        command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off"), ("MINIO_CI_CD", "on")]);
        let s3 = S3::start(command, &folder, port, Faults::default());
        let create = ["-X", "PUT", "-H", "x-amz-bucket-object-lock-enabled: true"];
        eventually("MinIO is ready", || s3.ask("", &create).is_some());
        let lock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>\
            <Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>";
        s3.ask("?object-lock=", &["-X", "PUT", "--data", lock]).unwrap();
        s3
    }

    fn start(mut command: Command, folder: &Path, port: u16, faults: Faults) -> S3 {
        let log = File::create(folder.join("log")).unwrap();
        let server = command.current_dir(folder).stdout(log.try_clone().unwrap()).stderr(log).spawn();
        let server = server.expect("the S3 server is missing; run scripts/install.sh s3");
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (endpoint, faults) = (format!("http://{}", listener.local_addr().unwrap()), Arc::new(faults));
        let s3 = S3 { server, port, endpoint, faults: faults.clone() };
        spawn(move || {
            for client in listener.incoming().flatten() {
                let faults = faults.clone();
                spawn(move || faults.serve(&client, port));
            }
        });
        s3
    }

    /// Sends a signed request about the bucket. Returns the body, unless the request fails.
    fn ask(&self, query: &str, flags: &[&str]) -> Option<String> {
        let mut curl = Command::new("curl");
        curl.args([
            "-sf",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "-u",
            &format!("test:{SECRET}"),
        ]);
        curl.args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]).args(flags);
        let output = curl.arg(format!("http://127.0.0.1:{}/backups{query}", self.port)).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    /// The key of every version that the bucket has ever been given.
    pub fn versions(&self) -> Vec<String> {
        let listing = self.ask("?versions=", &[]).unwrap();
        assert!(listing.contains("<IsTruncated>false"));
        let key =
            |version: &str| version.split_once("<Key>").unwrap().1.split_once('<').unwrap().0.to_owned();
        listing.split("<Version>").skip(1).map(key).collect()
    }

    /// Starts `liana ARGUMENTS` with keys of its own, so that it looks for none elsewhere.
    pub fn spawn(&self, env: &TestEnv, arguments: &str) -> Process {
        let keys =
            [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", SECRET), ("AWS_REGION", "us-east-1")];
        let endpoints = ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"].map(|name| (name, &*self.endpoint));
        env.spawn_with(arguments, &[&keys[..], &endpoints, &[("NO_PROXY", "127.0.0.1")]].concat())
    }

    /// Returns whether the command has succeeded, and what it printed.
    pub fn run(&self, env: &TestEnv, arguments: &str) -> (bool, String) {
        let mut process = self.spawn(env, arguments);
        (process.wait().success(), process.output())
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        _ = self.server.kill();
        _ = self.server.wait();
    }
}

impl Faults {
    /// Passes on one request.
    fn serve(&self, mut client: &TcpStream, port: u16) -> Result<()> {
        let (mut input, mut head) = (BufReader::new(client), String::new());
        while input.read_line(&mut head)? > 2 {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        input.read_exact(&mut body)?;
        let is_edited =
            self.ignores_conditions.load(Relaxed) || (self.has_short_pages && head.contains("list-type=2"));
        let is_dropped =
            |line: &str| ["if-none-match", "authorization", "x-amz-"].iter().any(|it| line.starts_with(it));
        let is_kept = |line: &&str| !(line.is_empty() || is_edited && is_dropped(line));
        let head: String = head.lines().filter(is_kept).flat_map(|line| [line, "\r\n"]).collect();
        let head = if is_edited { head.replace("list-type=2", "list-type=2&max-keys=3") } else { head };
        self.further_pages.fetch_add(head.contains("continuation-token").into(), Relaxed);

        let mut fault =
            if self.is_flaky.load(Relaxed) { self.requests.fetch_add(1, Relaxed) % 29 } else { u64::MAX };
        if head.contains("partNumber=") && self.cut_pieces.compare_exchange(0, 1, Relaxed, Relaxed).is_ok() {
            fault = 17;
        }
        let mut refuse =
            |status| write!(client, "HTTP/1.1 {status}\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
        match fault {
            _ if self.is_down.load(Relaxed) => return refuse("503 Slow Down"),
            3 => return refuse("500 Internal Server Error"),
            7 => return refuse("503 Slow Down"),
            11 => sleep(Duration::from_millis(300)),
            17 => return forward(port, &head, &body[..body.len() / 2]).map(drop),
            23 => return copy(&mut forward(port, &head, &body)?, &mut std::io::sink()).map(drop),
            _ => {}
        }
        copy(&mut forward(port, &head, &body)?, &mut client).map(drop)
    }
}

fn installed(package: &str, program: &str) -> Command {
    let home = PathBuf::from(std::env::var_os("HOME").unwrap_or_default());
    let path = home.join(format!(".cache/liana/{package}/bin/{program}"));
    Command::new(if path.exists() { path } else { program.into() })
}

fn forward(port: u16, head: &str, body: &[u8]) -> Result<TcpStream> {
    let mut server = TcpStream::connect(("127.0.0.1", port))?;
    server.write_all(format!("{head}connection: close\r\n\r\n").as_bytes())?;
    server.write_all(body).map(|()| server)
}
