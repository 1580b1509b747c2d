//! How to reach a cluster.

use std::time::Duration;

/// It has no `Debug`, since it may hold a password.
#[derive(Clone)]
pub struct Config {
    pub(crate) seeds: Vec<String>,
    pub(crate) user: Option<String>,
    pub(crate) password: Option<String>,
    pub(crate) authority: Option<Vec<u8>>,
    pub(crate) retry_for: Duration,
    pub(crate) gather_reads: bool,
    pub(crate) spread_hot_ids: bool,
}

impl Config {
    /// `seed` is any follower of the region, as `HOST:PORT` or `redis://[USER:PASSWORD@]HOST:PORT`, or
    /// `rediss://...` for TLS. Give several, with commas between, in case one is down at the start.
    pub fn new(seed: &str) -> Config {
        let seeds = seed.split(',').map(str::to_owned).collect();
        Config {
            seeds,
            user: None,
            password: None,
            authority: None,
            retry_for: Duration::from_secs(10),
            gather_reads: true,
            spread_hot_ids: true,
        }
    }

    pub fn user(self, user: impl Into<String>) -> Config {
        Config { user: Some(user.into()), ..self }
    }

    pub fn password(self, password: impl Into<String>) -> Config {
        Config { password: Some(password.into()), ..self }
    }

    /// Uses TLS, and trusts this certificate authority (in PEM) in place of the system's.
    pub fn authority(self, pem: impl Into<Vec<u8>>) -> Config {
        Config { authority: Some(pem.into()), ..self }
    }

    /// Sends each read at once. By default, while 64 batches or more are in flight, reads wait a moment so that those of
    /// many users share a packet: up to 0.1 ms for each follower of the region, but from 1 ms to
    /// 8 ms. That saves much of the followers' CPU, but slows a bulk job that keeps only that many in flight.
    pub fn without_gathering(self) -> Config {
        Config { gather_reads: false, ..self }
    }

    /// Asks each id of its owner, however often it is read. By default an id that is a large share of the client's reads is
    /// spread over several followers, and its answers may then go back by a moment.
    pub fn without_spreading(self) -> Config {
        Config { spread_hot_ids: false, ..self }
    }

    /// No new attempt at a command begins after this long. The default, ten seconds, outlasts a failover.
    /// The most is four minutes, since a `ONCE` key is remembered for five.
    pub fn retry_for(self, time: Duration) -> Config {
        Config { retry_for: time.min(Duration::from_secs(240)), ..self }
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
