//! Connects to S3, Google Cloud Storage or Azure, and says how long a request may take.

use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use anyhow::Result;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::azure::MicrosoftAzureBuilder;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientConfigKey, ClientOptions, ObjectStore, RetryConfig};
use url::Url;

/// A request that fails is repeated for this long.
pub const RETRY_FOR: Duration = Duration::from_secs(60);
const LONGEST_SILENCE: Duration = Duration::from_secs(30);
/// The library does not show an upload's progress. The kernel ends a connection whose peer stops taking bytes, so only a server
/// that takes them all and never answers needs another limit. That is the time which the upload would take at this rate,
/// which the uploads in flight share.
const SLOWEST_BYTES_PER_SECOND: u64 = 32 << 10;

/// Limits the silence of a request. The library would limit its length, which a slow link cannot keep to.
#[derive(Debug)]
struct SilenceLimit(Duration);

#[derive(Debug)]
struct Clients {
    /// Its limit starts again with every piece of the response, but not with those of the request.
    downloads: HttpClient,
    uploads: HttpClient,
    silence: Duration,
    /// Each upload in flight holds a clone.
    link: Arc<()>,
}

pub fn open(url: &Url) -> Result<Arc<dyn ObjectStore>> {
    let (bucket, limit) = (&url[..url::Position::BeforePath], SilenceLimit(LONGEST_SILENCE));
    let store: Box<dyn ObjectStore> = match url.scheme() {
        "gs" => {
            let builder = GoogleCloudStorageBuilder::from_env().with_url(bucket);
            Box::new(builder.with_retry(retries()).with_http_connector(limit).build()?)
        }
        "az" => {
            let builder = MicrosoftAzureBuilder::from_env().with_url(bucket);
            Box::new(builder.with_retry(retries()).with_http_connector(limit).build()?)
        }
        _ => Box::new(s3(env::vars_os().filter_map(as_text), limit).with_url(bucket).build()?),
    };
    Ok(Arc::new(PrefixStore::new(store, Path::from_url_path(url.path())?)))
}

fn as_text((name, value): (std::ffi::OsString, std::ffi::OsString)) -> Option<(String, String)> {
    name.into_string().ok().zip(value.into_string().ok())
}

/// The library's pauses hardly grow, so any count would run out within seconds. Its longest pause would still be waiting long
/// after an outage had ended.
fn retries() -> RetryConfig {
    let backoff =
        BackoffConfig { max_backoff: Duration::from_secs(2), base: 3.0, ..BackoffConfig::default() };
    RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: RETRY_FOR }
}

fn s3(variables: impl Iterator<Item = (String, String)>, limit: SilenceLimit) -> AmazonS3Builder {
    let mut builder = AmazonS3Builder::new().with_retry(retries()).with_http_connector(limit);
    let mut has_chosen_checksum = false;
    for (name, value) in variables.filter(|(name, _)| name.starts_with("AWS_")) {
        let Ok(key) = name.to_ascii_lowercase().parse() else { continue };
        has_chosen_checksum |= key == AmazonS3ConfigKey::Checksum;
        // Amazon's own tools need no further setting for such an endpoint.
        if name.starts_with("AWS_ENDPOINT_URL") && value.starts_with("http://") {
            builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp), "true");
        }
        if (key, &*value) != (AmazonS3ConfigKey::Checksum, "none") {
            builder = builder.with_config(key, value);
        }
    }
    // A bucket with Object Lock refuses an upload without one. The signature needs this hash anyway.
    if has_chosen_checksum { builder } else { builder.with_checksum_algorithm(Checksum::SHA256) }
}

impl HttpConnector for SilenceLimit {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (connector, options) = (ReqwestConnector::default(), options.clone().with_timeout_disabled());
        Ok(HttpClient::new(Clients {
            uploads: connector.connect(&options)?,
            downloads: connector.connect(&options.with_read_timeout(self.0))?,
            silence: self.0,
            link: Arc::default(),
        }))
    }
}

#[async_trait::async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let seconds = request.body().content_length() as u64 / SLOWEST_BYTES_PER_SECOND;
        if seconds == 0 {
            return self.downloads.execute(request).await;
        }
        let upload = async {
            let (head, body) = self.uploads.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        tokio::select! {
            answer = upload => answer,
            () = self.time_of_upload(seconds) => {
                Err(HttpError::new(HttpErrorKind::Timeout, io::Error::from(io::ErrorKind::TimedOut)))
            }
        }
    }
}

impl Clients {
    /// Takes as long as an upload may that needs so many seconds on a link of its own.
    async fn time_of_upload(&self, seconds: u64) {
        let (link, mut left) = (self.link.clone(), seconds as f64);
        while left > 0.0 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            left -= 1.0 / (Arc::strong_count(&link) - 1) as f64;
        }
        tokio::time::sleep(self.silence).await;
    }
}

#[cfg(test)]
pub mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::sync::mpsc;

    use object_store::ObjectStoreExt;

    use super::*;

    const SILENCE: Duration = Duration::from_secs(2);
    const DONE: &str = "HTTP/1.1 200 OK\r\nConnection: close\r\nETag: 1\r\nContent-Length: 0\r\n\r\n";

    /// A bucket whose server gives each request's number and head to `answer`, which gets the body's reader too.
    pub fn mock_bucket(
        variables: &[(&str, &str)],
        mut answer: impl FnMut(usize, String, &mut dyn Read, &TcpStream) + Send + 'static,
    ) -> Arc<dyn ObjectStore> {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("http://{}", server.local_addr().unwrap());
        std::thread::spawn(move || {
            for (number, socket) in server.incoming().flatten().enumerate() {
                let (mut input, mut head) = (BufReader::new(&socket), String::new());
                while input.read_line(&mut head).is_ok_and(|bytes| bytes > 2) {}
                let length =
                    head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
                answer(number, head, &mut input.take(length.unwrap_or(0)), &socket);
            }
        });
        // As its own proxy, it overrides any in the environment.
        let own = [
            ("AWS_ENDPOINT_URL", &*address),
            ("AWS_PROXY_URL", &address),
            ("AWS_ACCESS_KEY_ID", "test"),
            ("AWS_SECRET_ACCESS_KEY", "test"),
        ];
        let variables = own.iter().chain(variables).map(|&(name, value)| (name.into(), value.into()));
        Arc::new(s3(variables, SilenceLimit(SILENCE)).with_bucket_name("backups").build().unwrap())
    }

    fn put(bucket: &dyn ObjectStore, bytes: usize) {
        let runtime = super::super::runtime().unwrap();
        runtime.block_on(bucket.put(&"file".into(), vec![0; bytes].into())).unwrap();
    }

    #[test]
    fn an_upload_has_a_checksum_unless_it_is_switched_off() {
        for (variables, has_checksum) in [(&[][..], true), (&[("AWS_CHECKSUM_ALGORITHM", "none")], false)] {
            let (sender, heads) = mpsc::channel();
            let bucket = mock_bucket(variables, move |_, head, _, mut socket| {
                sender.send(head).unwrap();
                socket.write_all(DONE.as_bytes()).unwrap();
            });
            put(&*bucket, 0);
            assert_eq!(heads.recv().unwrap().contains("x-amz-checksum-sha256: "), has_checksum);
        }
    }

    #[test]
    fn a_request_is_repeated_for_a_time_and_not_a_number_of_times() {
        let bucket = mock_bucket(&[], |number, _, _, mut socket| {
            let reply = if number < 17 { &DONE.replace("200 OK", "503 Slow Down") } else { DONE };
            socket.write_all(reply.as_bytes()).unwrap();
        });
        put(&*bucket, 0);
    }

    #[test]
    fn uploads_that_share_a_slow_link_are_not_repeated() {
        const UPLOADS: usize = 10;
        let (sender, numbers) = mpsc::channel();
        let bucket = mock_bucket(&[], move |number, _, body, mut socket| {
            sender.send(number).unwrap();
            _ = io::copy(body, &mut io::sink());
            std::thread::sleep(if number < UPLOADS { SILENCE / 4 } else { Duration::ZERO });
            _ = socket.write_all(DONE.as_bytes());
        });
        let put =
            async |_| bucket.put(&"file".into(), vec![0; SLOWEST_BYTES_PER_SECOND as usize].into()).await;
        let uploads = futures_util::future::try_join_all((0..UPLOADS).map(put));
        super::super::runtime().unwrap().block_on(uploads).unwrap();
        assert_eq!(numbers.try_iter().count(), UPLOADS);
    }

    #[test]
    fn a_silent_request_is_repeated_and_a_slow_one_is_not() {
        let (sender, numbers) = mpsc::channel();
        let bucket = mock_bucket(&[], move |number, _, body, mut socket| {
            sender.send(number).unwrap();
            if number == 0 {
                return drop(socket.read(&mut [0]));
            }
            while body.read_exact(&mut [0; 64 << 10]).is_ok() {
                std::thread::sleep(SILENCE / 12);
            }
            socket.write_all(DONE.as_bytes()).unwrap();
        });
        put(&*bucket, 0);
        put(&*bucket, 1 << 20);
        assert_eq!(Vec::from_iter(numbers.try_iter()), [0, 1, 2]);
    }
}
