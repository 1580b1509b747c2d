//! The flags that say how to reach a cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use liana_client::{Client, Config};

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
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        runtime.block_on(async { job(&Cluster::meet(Client::connect(self.config()?).await?).await?).await })
    }

    fn config(&self) -> Result<Config> {
        let mut config = Config::new(&self.connect).retry_for(RETRY_FOR);
        config = self.user.iter().fold(config, Config::user);
        config = std::env::var("LIANA_PASSWORD")
            .iter()
            .filter(|text| !text.is_empty())
            .fold(config, Config::password);
        let Some(path) = &self.ca else { return Ok(config) };
        Ok(config.authority(std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?))
    }
}
