//! The flags that say how to reach a cluster as a client.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use liana_client::{Client, Config};
use liana_model::cluster::{ClusterSpec, is_loopback};
use liana_security::Credentials;
use redis::{Arg, ConnectionAddr, IntoConnectionInfo};

use crate::Nodes;

/// Long enough for several failovers, and well short of the minute after which a replica releases an unused read view.
const RETRY_FOR: Duration = Duration::from_secs(20);

/// The connection flags that `liana reconfigure` and the data commands share.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectArgs {
    /// Any follower, as HOST:PORT or `redis[s]://[USER:PASSWORD@]HOST:PORT`
    #[arg(
        long,
        global = true,
        value_name = "HOST:PORT",
        default_value = "127.0.0.1:7379",
        env = "LIANA_CONNECT",
        hide_env_values = true
    )]
    connect: String,
    /// The user to log in as. Put the password in LIANA_PASSWORD, so that it stays out of the process list
    #[arg(long, global = true, value_name = "NAME", env = "LIANA_USER")]
    user: Option<String>,
    /// Use TLS, and trust the certificate authority in this PEM file
    #[arg(long, global = true, value_name = "FILE", env = "LIANA_CA")]
    ca: Option<PathBuf>,
}

impl ConnectArgs {
    /// For a command that takes its credentials from the environment alone.
    pub(crate) fn from_environment(connect: &str) -> ConnectArgs {
        let ca = variable("LIANA_CA").map(PathBuf::from);
        ConnectArgs { connect: connect.into(), user: variable("LIANA_USER"), ca }
    }

    /// Connects, and runs `job` to its end. The job runs on the calling thread and the connections on other threads,
    /// so the job may block on files.
    pub fn run(&self, job: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        runtime()?.block_on(self.connect_and_run(job))
    }

    /// Like [`run`](Self::run), but fails early, with the reason, if any shard is lost.
    ///
    /// A lost shard answers `UNAVAILABLE`, just as a shard in a failover does, so the job by itself would retry for a
    /// long time and then fail without saying why. The cluster's status is therefore fetched while the job runs.
    pub fn run_on_every_shard(&self, job: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        runtime()?.block_on(async {
            let result = tokio::select! {
                result = self.connect_and_run(job) => result,
                Some(lost_shards) = self.describe_lost_shards() => return Err(anyhow!(lost_shards)),
            };
            let Err(error) = result else { return Ok(()) };
            match self.describe_lost_shards().await {
                Some(lost_shards) => Err(error.context(lost_shards)),
                None => Err(error),
            }
        })
    }

    async fn connect_and_run(&self, job: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        job(self.connect_from(0).await?).await
    }

    /// Connects through the first address that answers, counting round from the one with this number. A client stays
    /// with its region, so this is how a command moves to another.
    pub async fn connect_from(&self, first: usize) -> Result<Client> {
        let mut addresses: Vec<_> = self.connect.split(',').collect();
        let first = first % addresses.len();
        addresses.rotate_left(first);
        Ok(Client::connect(self.client_config(&addresses.join(","))?).await?)
    }

    /// Returns `None` if no shard is lost, or if the nodes' HTTP addresses cannot be reached.
    async fn describe_lost_shards(&self) -> Option<String> {
        let nodes = self.discover_nodes().await.ok()?;
        let losses = crate::status::settled(async || nodes.status().await).await.losses();
        if losses.is_empty() { None } else { Some(losses.join("; ")) }
    }

    /// The nodes that the follower knows of, to be reached over HTTP.
    pub async fn discover_nodes(&self) -> Result<Nodes> {
        let (address, credentials) = self.first_follower()?;
        Nodes::discover(&address, &credentials).await
    }

    /// The nodes that the config names, to be reached over HTTP.
    pub fn nodes_of(&self, cluster: &ClusterSpec) -> Result<Nodes> {
        let (follower, credentials) = self.first_follower()?;
        let mut cluster = cluster.clone();
        // A standalone server's config names loopback, even if the server listens on every interface.
        if let ([leader, partner], Some((host, _))) = (&cluster.nodes[..], follower.rsplit_once(':'))
            && leader.shares_process_with(partner)
            && !is_loopback(host)
        {
            cluster.nodes = vec![leader.seen_at(host), partner.seen_at(host)];
        }
        Nodes::of_cluster(&cluster, credentials)
    }

    /// The Rust client's settings, and the same TLS settings and password for connections of another kind.
    pub fn settings(&self) -> Result<(Config, Credentials)> {
        Ok((self.client_config(&self.connect)?, self.first_follower()?.1))
    }

    fn first_follower(&self) -> Result<(String, Credentials)> {
        let first = self.connect.split(',').next().unwrap_or_default();
        let url = if first.contains("://") { first.to_owned() } else { format!("redis://{first}") };
        let is_tls_url = |seed: &str| {
            seed.into_connection_info().is_ok_and(|it| matches!(it.addr(), ConnectionAddr::TcpTls { .. }))
        };
        let info = url.into_connection_info()?;
        let password = self.any_password();
        let credentials = if self.ca.is_none() && self.connect.split(',').any(is_tls_url) {
            Credentials::with_system_authorities(password)
        } else {
            Credentials::new(self.ca.as_deref(), password)
        };
        Ok((info.addr().to_string(), credentials?))
    }

    fn any_password(&self) -> Option<String> {
        let of_url = |seed: &str| Some(seed.into_connection_info().ok()?.redis_settings().password()?.into());
        password().or_else(|| {
            self.connect
                .split(',')
                .find_map(|seed| of_url(seed).or_else(|| of_url(&format!("redis://{seed}"))))
        })
    }

    fn client_config(&self, addresses: &str) -> Result<Config> {
        let mut config = Config::new(addresses).retry_for(RETRY_FOR);
        if let Some(user) = &self.user {
            config = config.user(user);
        }
        let credentials = Credentials::new(None, self.any_password())?;
        if let Some(key) = credentials.admin_key {
            config = config.password(key.command_password()).password_of_command(move |command| {
                let words = command.args_iter().filter_map(|word| match word {
                    Arg::Simple(word) => Some(word),
                    _ => None,
                });
                key.sign_command(&Vec::from_iter(words))
            });
        } else if let Some(password) = password() {
            config = config.password(password);
        }
        if let Some(path) = &self.ca {
            let read =
                |path: &Path| fs::read(path).with_context(|| format!("cannot read {}", path.display()));
            config = config.authority(read(path)?);
            let lists = path.with_extension("crl");
            if lists.exists() {
                config = config.revocations(read(&lists)?);
            }
        }
        Ok(config)
    }
}

fn password() -> Option<String> {
    variable("LIANA_PASSWORD")
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|text| !text.is_empty())
}

pub(crate) fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()
}
