mod freshness;
mod hedges;
mod leader_health;
mod misses;
mod pages;
mod replies;
mod scans;

pub(crate) use freshness::FreshnessQueue;
pub(crate) use misses::Misses;
pub(crate) use scans::Scans;
