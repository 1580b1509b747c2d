//! The baseline that a team would build instead of Liana: Redis as a look-aside cache over PostgreSQL, on this
//! machine.

mod client;
mod round;
mod sql;

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

use super::{ProcessMetrics, Target, process_tree_usage};
use crate::graph::Payloads;
use crate::net::call;
use client::LookAsideClient;

const REGION: &str = "local";

pub struct LookAside {
    /// The Redis servers, over which keys are spread by hash.
    redis: Vec<SocketAddr>,
    database: SocketAddr,
    postmaster: u32,
}

impl LookAside {
    /// Finds PostgreSQL through its data folder. It must trust the user `postgres` on loopback.
    pub fn discover(redis: Vec<SocketAddr>, data: &Path) -> anyhow::Result<LookAside> {
        let file = fs::read_to_string(data.join("postmaster.pid")).unwrap_or_default();
        let found = || Some((file.lines().next()?.parse().ok()?, file.lines().nth(3)?.parse().ok()?));
        let (postmaster, port) =
            found().with_context(|| format!("no PostgreSQL runs in {}", data.display()))?;
        Ok(LookAside { redis, database: SocketAddr::from(([127, 0, 0, 1], port)), postmaster })
    }

    fn psql(&self, commands: &[&str]) -> anyhow::Result<()> {
        let mut psql = Command::new("psql");
        psql.args(["-qX", "-v", "ON_ERROR_STOP=1", &format!("postgres://postgres@{}", self.database)]);
        psql.args(commands.iter().flat_map(|command| ["-c", command]));
        ensure!(psql.status().context("cannot run psql")?.success(), "psql failed");
        Ok(())
    }
}

impl Target for LookAside {
    type Client<'a> = LookAsideClient<'a>;
    const CONSISTENT: bool = false;

    fn regions(&self) -> Vec<String> {
        vec![REGION.into()]
    }

    fn prepare(&self) -> anyhow::Result<()> {
        self.psql(&[include_str!("schema.sql")])
    }

    /// Stores each list's links contiguously, and finishes all background work before the measurement.
    fn settle(&self) -> anyhow::Result<()> {
        self.psql(&["CLUSTER links USING newest", "VACUUM FULL lists", "VACUUM FREEZE ANALYZE", "CHECKPOINT"])
    }

    fn connect<'a>(&self, _: &str, payloads: &'a Payloads) -> anyhow::Result<LookAsideClient<'a>> {
        LookAsideClient::connect(&self.redis, self.database, payloads)
    }

    fn sample(&self) -> BTreeMap<String, Option<ProcessMetrics>> {
        let caches =
            self.redis.iter().map(|&address| (format!("redis-{}", address.port()), sample_redis(address)));
        let all = caches.chain([("postgresql".into(), process_tree_usage(self.postmaster))]);
        all.map(|(name, process)| {
            (name, process.map(|process| ProcessMetrics { region: REGION.into(), ..process }))
        })
        .collect()
    }
}

fn sample_redis(address: SocketAddr) -> Option<ProcessMetrics> {
    let info = call(address, &["INFO"], |reply| reply.bulk().map(<[u8]>::to_vec)).ok()?;
    let info = String::from_utf8(info).ok()?;
    let field =
        |name| info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')?.parse::<f64>().ok());
    Some(ProcessMetrics {
        hits: field("keyspace_hits")?,
        misses: field("keyspace_misses")?,
        cache_bytes: field("used_memory")?,
        ..process_tree_usage(field("process_id")? as u32)?
    })
}
