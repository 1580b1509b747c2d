//! Records what operators have changed since a recovery of the catalog, so that a lost config cannot undo it.
//!
//! A leader that the recovery has overlooked [carries its config over](super::lineage). Where that config differs from the recovered
//! one, either may have the later value, since no config records their common ancestor. So a recovered catalog's configs name each
//! setting that has been changed, with the version that changed it, and the later change of a setting wins.

use serde::{Deserialize, Serialize};

use super::edit::{Draft, Edit};
use super::{ConfigVersion, Topology};
use crate::format::Format;
use crate::{NodeId, RegionId, ShardId};

/// A part of the config that only an operator changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Setting {
    Survive,
    Copies,
    Controller,
    Hold,
    RegionCopies(RegionId),
    Drain(RegionId),
    /// Whether the region is retired, and its round trips.
    Region(RegionId),
    /// The node's addresses, zone, host and weight.
    Node(NodeId),
    Removal(NodeId),
    Home(ShardId),
    Pins(ShardId),
    /// The record of the last repair of links.
    Repair,
}

/// The last change of one setting.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    setting: Setting,
    made_in: ConfigVersion,
}

impl Setting {
    fn all_of(config: &Topology) -> impl Iterator<Item = Setting> {
        let regions = (0..config.regions().len() as RegionId)
            .flat_map(|it| [Setting::RegionCopies(it), Setting::Drain(it), Setting::Region(it)]);
        let nodes =
            (0..config.nodes().len() as NodeId).flat_map(|it| [Setting::Node(it), Setting::Removal(it)]);
        let shards = config.shards().flat_map(|it| [Setting::Home(it), Setting::Pins(it)]);
        let general =
            [Setting::Survive, Setting::Copies, Setting::Controller, Setting::Hold, Setting::Repair];
        general.into_iter().chain(regions).chain(nodes).chain(shards)
    }
}

impl Topology {
    fn amended_in(&self, setting: Setting) -> Option<ConfigVersion> {
        let all = &self.changes().amendments;
        all.binary_search_by_key(&setting, |it| it.setting).ok().map(|place| all[place].made_in)
    }

    /// The same config, with the settings and recoveries that `other` has had later. Returns `None` if there are none, or if they do not fit.
    pub fn with_amendments_of(&self, other: &Topology) -> Option<Topology> {
        let mut draft = Draft::of(self);
        draft.take_recovered_shards(other);
        draft.take_amendments(self, other)?;
        draft.differs_from(self).then(|| draft.into_config().ok())?
    }
}

impl Draft {
    /// Records the settings in which the draft differs from `before`, if a recovery has begun that config's history.
    pub(super) fn record_amendments(&mut self, before: &Topology) {
        let ConfigVersion { history, epoch } = before.version();
        if history.is_marked() && before.format() >= Format::BOUNDED {
            let made_in = ConfigVersion { history, epoch: epoch + 1 };
            for setting in Setting::all_of(before) {
                if self.differs_in(setting, before) {
                    self.record(Amendment { setting, made_in });
                }
            }
        }
    }

    /// Gives a draft of `own` each setting that `other` has changed later. Returns `None` if it cannot have one.
    pub(super) fn take_amendments(&mut self, own: &Topology, other: &Topology) -> Option<()> {
        other.check_successor(own).ok()?;
        for setting in Setting::all_of(other) {
            if let Some(made_in) = other.amended_in(setting)
                && own.amended_in(setting).is_none_or(|earlier| made_in.follows(earlier))
            {
                self.take(setting, own, other)?;
                self.record(Amendment { setting, made_in });
            }
        }
        Some(())
    }

    fn record(&mut self, amendment: Amendment) {
        let all = &mut self.changes.amendments;
        match all.binary_search_by_key(&amendment.setting, |it| it.setting) {
            Ok(place) => all[place] = amendment,
            Err(place) => all.insert(place, amendment),
        }
    }

    fn differs_in(&self, setting: Setting, other: &Topology) -> bool {
        let (spec, changes) = (other.spec(), other.changes());
        match setting {
            Setting::Survive => self.spec.survive != spec.survive,
            Setting::Copies => self.spec.copies != spec.copies,
            Setting::Controller => self.spec.controller != spec.controller,
            Setting::Repair => self.changes.repair != changes.repair,
            Setting::Hold => self.changes.upkeep.is_held != changes.upkeep.is_held,
            Setting::RegionCopies(region) => {
                let name = &spec.regions[usize::from(region)];
                self.spec.copies_in(name) != spec.copies_in(name)
            }
            Setting::Drain(region) => {
                self.changes.drained.contains(&region) != changes.drained.contains(&region)
            }
            Setting::Region(region) => {
                self.changes.retired.contains(&region) != changes.retired.contains(&region)
                    || !self.spec.rtt_ms[usize::from(region)].starts_with(&spec.rtt_ms[usize::from(region)])
            }
            Setting::Node(node) => self.spec.nodes[usize::from(node)] != *other.node(node),
            Setting::Removal(node) => self.changes.is_staying(node) != changes.is_staying(node),
            Setting::Home(shard) => {
                self.changes.shards[usize::from(shard)].home != other.placement(shard).home
            }
            Setting::Pins(shard) => !self.changes.upkeep.pins_of(shard).eq(changes.upkeep.pins_of(shard)),
        }
    }

    fn take(&mut self, setting: Setting, own: &Topology, other: &Topology) -> Option<()> {
        if !self.differs_in(setting, other) {
            return Some(());
        }
        let (spec, changes) = (other.spec(), other.changes());
        let edit = match setting {
            Setting::Survive => Edit::Survive(spec.survive),
            Setting::Copies => {
                self.spec.copies = spec.copies;
                return Some(());
            }
            Setting::Repair => {
                self.changes.repair = changes.repair.clone();
                return Some(());
            }
            Setting::Controller => Edit::Policy(spec.controller),
            Setting::Hold if changes.upkeep.is_held => Edit::Hold,
            Setting::Hold => Edit::Resume(0),
            Setting::RegionCopies(region) => {
                Edit::RegionCopies(region, spec.copies_in(&spec.regions[usize::from(region)]))
            }
            Setting::Drain(region) if changes.drained.contains(&region) => Edit::Drain(region),
            Setting::Drain(region) => Edit::Undrain(region),
            Setting::Region(region) if changes.retired.contains(&region) => Edit::RetireRegion(region),
            Setting::Region(region) => {
                let theirs = &spec.rtt_ms[usize::from(region)];
                let later_regions = &own.spec().rtt_ms[usize::from(region)][theirs.len()..];
                let round_trips = (0..).zip(theirs.iter().chain(later_regions).copied()).collect();
                Edit::AddRegion(spec.regions[usize::from(region)].clone(), round_trips)
            }
            Setting::Node(node) if !self.changes.is_staying(node) => return Some(()),
            Setting::Node(node) => Edit::Add(other.node(node).clone()),
            Setting::Removal(node) => Edit::Remove(node),
            Setting::Home(shard) => Edit::Home(shard, other.placement(shard).home),
            Setting::Pins(shard) => {
                self.apply(&Edit::Unpin(shard), own).ok()?;
                for pin in changes.upkeep.pins_of(shard) {
                    // A pin holds a rank too, so it means something only in the same group.
                    (*other.group(shard) == self.changes.shards[usize::from(shard)].target).then_some(())?;
                    self.changes.upkeep.pinned.insert(pin);
                }
                return Some(());
            }
        };
        self.apply(&edit, own).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{ClusterSpec, NodeSpec, Policy, Succession, Survive};
    use crate::history::{HistoryId, ShardPosition};

    const FIRST: HistoryId = HistoryId(5);

    fn at(history: HistoryId) -> ShardPosition {
        ShardPosition { history, version: 1, ..ShardPosition::default() }
    }

    fn edited(config: &Topology, edits: &[Edit]) -> Topology {
        config.edited(edits).unwrap().expect("the edits change something")
    }

    /// A config that has these edits and a high epoch, and the first config of a recovery that has lost it.
    fn lost_and_recovered(format: Format, edits: &[Edit]) -> (Topology, Topology) {
        let spec = ClusterSpec { format, shards: 8, ..ClusterSpec::uniform(4, 4, 1, Survive::Region) };
        let base =
            edited(&Topology::new(spec).unwrap(), &[Edit::Home(7, 0)]).committed_at(at(FIRST)).unwrap();
        let lost = base.edited(edits).unwrap().unwrap_or_else(|| base.committed_at(at(FIRST)).unwrap());
        let lost = (0..9).fold(lost, |config, _| config.finalized(format).unwrap());
        (lost, base.begin_history(at(FIRST.recovered(9))).unwrap())
    }

    fn carried_over(lost: &Topology, recovered: &Topology) -> Topology {
        match lost.succession(recovered, 0) {
            Succession::CarryOver(carried) => *carried,
            other => panic!("{other:?}"),
        }
    }

    fn edits_of_every_kind(config: &Topology) -> Vec<Edit> {
        let moved = NodeSpec { peer: Some("elsewhere:1".into()), weight: Some(7), ..config.node(1).clone() };
        vec![
            Edit::Add(moved),
            Edit::Remove(2),
            Edit::Home(0, 2),
            Edit::Drain(1),
            Edit::AddRegion("r1".into(), vec![(0, 1.0), (2, 2.0), (3, 3.0)]),
            Edit::Survive(Survive::Node),
            Edit::Copies(2),
            Edit::RegionCopies(2, 3),
            Edit::Policy(Policy { balancing_paused: true, ..Policy::default() }),
            Edit::Hold,
        ]
    }

    #[test]
    fn a_config_that_is_carried_over_keeps_the_changes_of_both_sides() {
        let (lost, recovered) = lost_and_recovered(Format::BOUNDED, &[Edit::Home(1, 3), Edit::Home(0, 3)]);
        for edit in edits_of_every_kind(&recovered) {
            let edits = [edit];
            let carried = carried_over(&lost, &edited(&recovered, &edits));
            assert!(carried.edited(&edits).unwrap().is_none(), "{edits:?} is undone");
            assert_eq!(carried.placement(1).home, 3);
        }
    }

    #[test]
    fn it_keeps_the_record_of_a_repair_too() {
        let (lost, recovered) = lost_and_recovered(Format::BOUNDED, &[]);
        let repair =
            super::super::Repair { histories: [(1, FIRST.recovered(9))].into(), ..Default::default() };
        let repaired = recovered.after_repair(&recovered, &repair).unwrap();
        assert_eq!(carried_over(&lost, &repaired).last_repair(), &repair);
        assert_eq!(
            carried_over(&lost, &recovered).with_amendments_of(&repaired).unwrap().last_repair(),
            &repair
        );
    }

    #[test]
    fn a_config_that_was_carried_over_too_early_takes_the_later_changes() {
        let (lost, recovered) = lost_and_recovered(Format::BOUNDED, &[]);
        let first = edited(&recovered, &[Edit::Home(0, 1)]);
        let carried = carried_over(&lost, &first);
        assert!(
            carried.with_amendments_of(&recovered).is_none() && carried.with_amendments_of(&first).is_none()
        );
        for edit in edits_of_every_kind(&recovered) {
            let edits = [edit];
            let amended = carried.with_amendments_of(&edited(&first, &edits)).unwrap();
            assert!(amended.edited(&edits).unwrap().is_none(), "{edits:?} is undone");
        }
    }

    #[test]
    fn a_leader_stops_if_its_config_cannot_have_a_change() {
        let (lost, recovered) = lost_and_recovered(Format::BOUNDED, &[Edit::Remove(1), Edit::Remove(2)]);
        let from = recovered.group(0).voters[0];
        for edit in [Edit::Copies(3), Edit::Move { shard: 0, from, to: 3 }] {
            assert!(matches!(lost.succession(&edited(&recovered, &[edit]), 0), Succession::Stranded));
        }
    }

    #[test]
    fn only_a_recovered_catalog_of_format_14_records_changes() {
        let (_, in_format_13) = lost_and_recovered(Format::EXACT, &[]);
        let (never_recovered, recovered) = lost_and_recovered(Format::BOUNDED, &[]);
        let recorded = |config| edited(config, &[Edit::Home(0, 2)]).changes().amendments.len();
        assert_eq!([&in_format_13, &never_recovered, &recovered].map(recorded), [0, 0, 1]);
    }
}
