//! How far a rolling upgrade has come, and whether it may be finalised.

use std::collections::BTreeMap;

use liana_model::format::{Format, Formats};
use serde::Serialize;

use crate::problems;
use crate::report::{Member, Report};

/// The releases that a cluster's nodes run, and the [format](liana_model::format) that they use.
#[derive(Debug, Default, Serialize)]
pub struct UpgradeStatus {
    /// The newest format in any node's cluster config, or `None` if no node answered.
    pub format: Option<Format>,
    /// Each release that some node runs, with the one that knows the oldest formats first.
    pub releases: Vec<Release>,
    /// The nodes that did not answer, so that nobody can tell what they run.
    pub unreachable: Vec<String>,
    /// The nodes that answered, and whose config or replicas have yet to reach `format`.
    pub behind: Vec<String>,
}

/// The nodes that run one release.
#[derive(Debug, Serialize)]
pub struct Release {
    /// The release's version.
    pub version: String,
    /// The formats that the release knows.
    pub known_formats: Formats,
    /// The nodes' names.
    pub nodes: Vec<String>,
}

impl UpgradeStatus {
    pub(crate) fn new(answers: &[(Member, Result<Report, String>)]) -> UpgradeStatus {
        let format = answers.iter().filter_map(|(_, answer)| Some(answer.as_ref().ok()?.format)).max();
        let mut status = UpgradeStatus { format, ..UpgradeStatus::default() };
        let mut releases = BTreeMap::<_, Vec<String>>::new();
        for (Member { name, .. }, answer) in answers {
            let Ok(report) = answer else {
                status.unreachable.push(name.clone());
                continue;
            };
            releases.entry((report.known_formats, report.version.clone())).or_default().push(name.clone());
            let oldest =
                report.replicas_in_use().map(|replica| replica.format).fold(report.format, Format::min);
            if Some(oldest) < format {
                status.behind.push(name.clone());
            }
        }
        let release = |((known_formats, version), nodes)| Release { version, known_formats, nodes };
        UpgradeStatus { releases: releases.into_iter().map(release).collect(), ..status }
    }

    /// The reasons why an upgrade to the format may not be finalised now. Every node must say that it knows the format.
    pub fn obstacles(&self, format: Format) -> Vec<String> {
        let too_old =
            problems::line(&format!("cannot use format {format}"), "node", &self.nodes_without(format));
        too_old.into_iter().chain(problems::line("no answer", "node", &self.unreachable)).collect()
    }

    /// The reasons why a finalisation of the format is not yet known to have reached every node and replica.
    pub fn unfinished(&self, format: Format) -> Vec<String> {
        let mut behind = self.behind.clone();
        if self.format < Some(format) {
            behind = self.releases.iter().flat_map(|release| release.nodes.iter().cloned()).collect();
        }
        let behind = problems::line(&format!("not yet at format {format}"), "node", &behind);
        behind.into_iter().chain(self.obstacles(format)).collect()
    }

    /// The newest format that every node which answered knows, if the cluster does not use it yet.
    pub fn available(&self) -> Option<Format> {
        let common = self.releases.iter().map(|release| release.known_formats.newest).min();
        if common > self.format { common } else { None }
    }

    /// One or two sentences for `liana status`, unless no node answered.
    pub fn summary(&self) -> Option<String> {
        let describe = |Release { version, known_formats, nodes }: &Release| {
            let noun = if nodes.len() == 1 { "node" } else { "nodes" };
            format!("{} {noun} on Liana {version} ({})", nodes.len(), known_formats.in_words())
        };
        let releases: Vec<_> = self.releases.iter().map(describe).collect();
        let mut text = format!("Format {} is in use, with {}.", self.format?, releases.join(", and "));
        if let Some(format) = self.available().filter(|_| self.unreachable.is_empty()) {
            text += &format!(" The upgrade to format {format} awaits `liana upgrade finalize`.");
        }
        Some(text)
    }

    /// Names the nodes whose release is too old for the cluster. The other nodes refuse to connect to them.
    pub(crate) fn problem(&self) -> Option<String> {
        let format = self.format?;
        let problem = format!("cannot use the cluster's format, {format}; run a newer release");
        problems::line(&problem, "node", &self.nodes_without(format))
    }

    /// The nodes whose release does not know the format.
    pub fn nodes_without(&self, format: Format) -> Vec<String> {
        let releases = self.releases.iter().filter(|release| !release.known_formats.contains(format));
        releases.flat_map(|release| release.nodes.iter().cloned()).collect()
    }
}
