//! The flags that say how to reach a cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use liana_admin::Nodes;
use liana_client::{Client, Config};
use liana_security::Pass;
use redis::IntoConnectionInfo;

use super::shards::Cluster;

/// Several failovers' worth, and well short of the minute after which an unused pin lapses.
const RETRY_FOR: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connect {
    /// Any follower, as HOST:PORT or redis[s]://[USER:PASSWORD@]HOST:PORT
    #[arg(long, global = true, value_name = "HOST:PORT", default_value = "127.0.0.1:7379")]
    connect: String,
    /// Who to sign in as. The password is taken from LIANA_PASSWORD, where others cannot see it
    #[arg(long, global = true, value_name = "NAME", env = "LIANA_USER")]
    user: Option<String>,
    /// Use TLS, and trust the certificate authority in this PEM file
    #[arg(long, global = true, value_name = "FILE", env = "LIANA_CA")]
    ca: Option<PathBuf>,
}

impl Connect {
    /// The job has the calling thread to itself, so it may wait for files. The connections have others.
    pub fn run(&self, job: impl AsyncFnOnce(&Cluster) -> Result<()>) -> Result<()> {
        runtime()?.block_on(self.meet_and(job))
    }

    /// For a job that needs every shard. A lost shard refuses just as one in a failover does, so the job alone
    /// would retry for long and then fail without the reason. The nodes' status is therefore asked beside it.
    pub fn run_on_every_shard(&self, job: impl AsyncFnOnce(&Cluster) -> Result<()>) -> Result<()> {
        runtime()?.block_on(async {
            let result = tokio::select! {
                result = self.meet_and(job) => result,
                Some(losses) = self.losses() => return Err(anyhow!(losses)),
            };
            let Err(error) = result else { return Ok(()) };
            Err(match self.losses().await {
                Some(losses) => error.context(losses),
                None => error,
            })
        })
    }

    async fn meet_and(&self, job: impl AsyncFnOnce(&Cluster) -> Result<()>) -> Result<()> {
        job(&Cluster::meet(Client::connect(self.config()?).await?).await?).await
    }

    /// Names the lost shards. It gives `None` if there are none, or if the nodes' HTTP addresses cannot be reached.
    async fn losses(&self) -> Option<String> {
        let seed = self.connect.split(',').next()?;
        let url = if seed.contains("://") { seed.to_owned() } else { format!("redis://{seed}") };
        let info = url.into_connection_info().ok()?;
        let password = password().or_else(|| info.redis_settings().password().map(str::to_owned));
        let pass = Pass::new(self.ca.as_deref(), password).ok()?;
        let losses = Nodes::discover(&info.addr().to_string(), &pass).await.ok()?.status().await.losses();
        (!losses.is_empty()).then(|| losses.join("; "))
    }

    fn config(&self) -> Result<Config> {
        let mut config = Config::new(&self.connect).retry_for(RETRY_FOR);
        config = self.user.iter().fold(config, Config::user);
        config = password().into_iter().fold(config, Config::password);
        let Some(path) = &self.ca else { return Ok(config) };
        Ok(config.authority(std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?))
    }
}

fn password() -> Option<String> {
    std::env::var("LIANA_PASSWORD").ok().filter(|text| !text.is_empty())
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()
}
