//! Asks a follower for the followers of its region, and for the slots that each owns.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::follower::{ConnectionKind, Follower};
use super::timeouts::ANSWER_WITHIN;
use crate::error::{Error, Result};
use crate::reply::parse;
use crate::routing::Routes;

/// A row of `TOPOLOGY`: name, role, region, client address and HTTP address.
type Node = (String, String, String, Option<String>, String);

/// What a follower has said of its region.
#[derive(Debug, PartialEq, Eq)]
pub struct Directory {
    /// The region's name.
    pub region: String,
    /// The cluster's number of data shards.
    pub shards: u16,
    /// Whether every follower knows the `LOAD` option.
    pub(super) knows_loads: bool,
    /// The region's followers, of which there is at least one.
    pub followers: Vec<Listed>,
    pub(super) slots: Vec<(String, RangeInclusive<u16>)>,
    pub(super) cells: Vec<Vec<String>>,
    pub(super) lenders: Vec<(String, u8)>,
}

/// One follower of a [`Directory`].
#[derive(Debug, PartialEq, Eq)]
pub struct Listed {
    /// The node's name.
    pub name: String,
    /// Where its clients connect.
    pub address: String,
}

impl Directory {
    /// A region whose followers have been given no slots.
    pub fn new(region: &str, shards: u16, followers: Vec<Listed>) -> Directory {
        let (slots, cells, lenders) = Default::default();
        Directory { region: region.into(), shards, knows_loads: true, followers, slots, cells, lenders }
    }

    /// Assigns the ids to the followers.
    pub fn routes(&self) -> Routes {
        let names: Vec<_> = self.followers.iter().map(|follower| follower.name.as_str()).collect();
        Routes::new(&names, &self.slots).in_cells(&self.cells).with_lent(&self.lenders)
    }
}

pub struct Region {
    pub directory: Arc<Directory>,
    /// The region's followers, of which there is at least one.
    pub followers: Vec<Arc<Follower>>,
    pub routes: Routes,
}

/// Fetches the region from `asked`. If one is already `known`, it must be that one, whose followers keep their connections.
pub async fn discover(asked: &Follower, known: Option<&Region>) -> Result<Arc<Region>> {
    let ask = async |name| asked.send(ConnectionKind::Reads, &redis::cmd(name), ANSWER_WITHIN).await;
    let info: String = parse(ask("INFO").await?)?;
    let (me, region) = (info_field(&info, "node")?, info_field(&info, "region")?);
    if let Some(known) = known {
        check_region(&info, &known.directory.region)?;
    }
    let dialer = asked.dialer.only_in(region);
    let mut followers = Vec::new();
    for node in parse::<Vec<redis::Value>>(ask("TOPOLOGY").await?)? {
        let (name, _, its_region, address, _): Node = parse(node)?;
        if its_region != region {
            continue;
        }
        let Some(address) = address else { continue };
        let old = known.iter().flat_map(|known| &known.followers).find(|old| old.name == name);
        // Keep an address that works. Behind a tunnel or a container's port mapping, the listed address does not.
        followers.push(match old.filter(|old| !old.is_suspect() || old.dialer.address() == address) {
            Some(old) => old.clone(),
            None if name == me => Arc::new(Follower::new(name, dialer.clone())),
            None => Arc::new(Follower::new(name, dialer.at(&address)?)),
        });
    }
    if followers.is_empty() {
        return Err(Error::Protocol(format!("TOPOLOGY lists no follower in {region}")));
    }
    let command = redis::cmd("CLUSTER").arg("SLOTS").arg(region).take();
    let slots = asked.send(ConnectionKind::Reads, &command, ANSWER_WITHIN).await?;
    let slots =
        parse::<Vec<redis::Value>>(slots)?.into_iter().map(owned_range).collect::<Result<Vec<_>>>()?;
    // Only a cluster that has cells is sure to know the command.
    let cells = if info_field(&info, "cells").is_ok() {
        let command = redis::cmd("CLUSTER").arg("CELLS").arg(region).take();
        parse(asked.send(ConnectionKind::Reads, &command, ANSWER_WITHIN).await?)?
    } else {
        Vec::new()
    };
    let listed = followers.iter().map(|it| Listed { name: it.name.clone(), address: it.dialer.address() });
    let shards =
        info_field(&info, "shards")?.parse().map_err(|_| Error::Protocol("INFO has bad shards".into()))?;
    let directory = Arc::new(Directory {
        region: region.into(),
        shards,
        knows_loads: info_field(&info, "bulk_load").is_ok(),
        followers: listed.collect(),
        slots,
        cells,
        lenders: info_field(&info, "lent_slots")
            .map_or(Vec::new(), |all| all.split(',').filter_map(lender).collect()),
    });
    Ok(Arc::new(Region { routes: directory.routes(), directory, followers }))
}

fn lender(pair: &str) -> Option<(String, u8)> {
    let (name, parts) = pair.split_once('=')?;
    Some((name.into(), parts.parse().ok()?))
}

fn owned_range(row: redis::Value) -> Result<(String, RangeInclusive<u16>)> {
    let (first, last, owner): (u16, u16, redis::Value) = parse(row)?;
    let (_host, _port, name): (String, u16, String) = parse(owner)?;
    Ok((name, first..=last))
}

/// A `ONCE` key is good in one region only, so a write that was sent again in another could take effect twice.
pub fn check_region(info: &str, wanted: &str) -> Result<()> {
    match info_field(info, "region")? {
        region if region == wanted => Ok(()),
        region => {
            Err(Error::Unavailable(format!("the follower is in the region '{region}', not '{wanted}'")))
        }
    }
}

/// Finds a field in the reply to `INFO`.
pub fn info_field<'i>(info: &'i str, name: &str) -> Result<&'i str> {
    let value = info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    value.ok_or_else(|| Error::Protocol(format!("INFO has no {name}")))
}
