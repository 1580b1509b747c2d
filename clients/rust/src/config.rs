//! How to reach a cluster.

use std::sync::Arc;
use std::time::Duration;

use redis::Cmd;

pub(crate) type PasswordOfCommand = Arc<dyn Fn(&Cmd) -> Option<String> + Send + Sync>;

const DEFAULT_RETRY_TIME: Duration = Duration::from_secs(10);
const MAX_RETRY_TIME: Duration = Duration::from_secs(240);

/// The addresses, credentials and options of a [`Client`](crate::Client). It does not implement `Debug`, because it
/// may hold a password.
#[derive(Clone)]
pub struct Config {
    pub(crate) seeds: Vec<String>,
    pub(crate) user: Option<String>,
    pub(crate) password: Option<String>,
    pub(crate) password_of_command: PasswordOfCommand,
    pub(crate) authority: Option<Vec<u8>>,
    pub(crate) revocations: Option<Vec<u8>>,
    pub(crate) name: Option<String>,
    pub(crate) retry_for: Duration,
    pub(crate) gather_reads: bool,
    pub(crate) spread_hot_ids: bool,
}

impl Config {
    /// `seed` is any follower of the region, as `HOST:PORT` or `redis://[USER:PASSWORD@]HOST:PORT`, or `rediss://...`
    /// for TLS. Give several, separated by commas, in case one is down when the client starts. The client stays with
    /// the region of the first that answers.
    pub fn new(seed: &str) -> Config {
        let seeds = seed.split(',').map(str::to_owned).collect();
        Config {
            seeds,
            user: None,
            password: None,
            password_of_command: Arc::new(|_| None),
            authority: None,
            revocations: None,
            name: None,
            retry_for: DEFAULT_RETRY_TIME,
            gather_reads: true,
            spread_hot_ids: true,
        }
    }

    /// Logs in as this user, overriding any user in the address.
    pub fn user(self, user: impl Into<String>) -> Config {
        Config { user: Some(user.into()), ..self }
    }

    /// Logs in with this password, overriding any password in the address.
    pub fn password(self, password: impl Into<String>) -> Config {
        Config { password: Some(password.into()), ..self }
    }

    /// Lets Liana's own commands sign: [`Client::call`](crate::Client::call) first logs in with any password that this gives.
    #[doc(hidden)]
    pub fn password_of_command(self, of: impl Fn(&Cmd) -> Option<String> + Send + Sync + 'static) -> Config {
        Config { password_of_command: Arc::new(of), ..self }
    }

    /// Uses TLS, and trusts this certificate authority (in PEM) in place of the system's. A cluster's `ca.pem` also lists
    /// the certificates that had been revoked when it was written, and those are refused.
    pub fn authority(self, pem: impl Into<Vec<u8>>) -> Config {
        Config { authority: Some(pem.into()), ..self }
    }

    /// Also refuses the followers whose certificates are in these revocation lists (in PEM), as in a cluster's `ca.crl`. It
    /// needs an [`authority`](Self::authority).
    pub fn revocations(self, pem: impl Into<Vec<u8>>) -> Config {
        Config { revocations: Some(pem.into()), ..self }
    }

    /// Names the client's connections in `SLOWLOG` and `CLIENT LIST`.
    pub fn name(self, name: impl Into<String>) -> Config {
        Config { name: Some(name.into()), ..self }
    }

    /// Sends each read at once. By default, while 64 or more batches are in flight, reads are delayed so that many
    /// users' reads share a packet. The delay is up to 0.1 ms for each follower of the region, within bounds of 1 ms
    /// and 8 ms. It saves much of the followers' CPU, but slows a bulk job that keeps only that many batches in
    /// flight.
    pub fn without_gathering(self) -> Config {
        Config { gather_reads: false, ..self }
    }

    /// Always sends an id's reads to the follower that owns it. By default, an id that makes up a large share of the
    /// client's reads may go to another follower, so that many clients spread it over several.
    pub fn without_spreading(self) -> Config {
        Config { spread_hot_ids: false, ..self }
    }

    /// Starts no new attempt at a command after this long. The default, ten seconds, outlasts a failover. The maximum
    /// is four minutes, because a `ONCE` key is remembered for five.
    pub fn retry_for(self, time: Duration) -> Config {
        Config { retry_for: time.min(MAX_RETRY_TIME), ..self }
    }
}

impl From<&str> for Config {
    fn from(seed: &str) -> Config {
        Config::new(seed)
    }
}

impl From<&String> for Config {
    fn from(seed: &String) -> Config {
        Config::new(seed)
    }
}
