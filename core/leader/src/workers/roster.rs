//! Tells the followers of a leader's [cell](liana_model::cluster::cells) which of their region's followers are working.
//!
//! Followers have no connections to each other. So a leader lists those that attend it, and sends the list to them and to its
//! [counterparts](Topology::counterparts) in the other cells. It passes the counterparts' lists on to its own followers, and
//! withdraws one when the connection to its maker breaks.
//!
//! A leader sends its list at most once in a tick, however many followers come or go. No list is longer than a cell's.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::NodeId;
use liana_model::cluster::{Topology, Vitals};
use liana_model::owners::Attendees;
use liana_protocol::peer::{Connections, Message};

use crate::timeouts::{ROSTER_EXPIRY_TICKS, TICKS_PER_ROSTER};

pub struct Roster {
    me: NodeId,
    ticks: u64,
    /// The followers that attend this leader, each with the tick in which it last said so.
    members: BTreeMap<NodeId, u64>,
    /// Those of them that have last said that they can take no more slots.
    struggling: BTreeSet<NodeId>,
    /// What each has last said of its machine.
    vitals: BTreeMap<NodeId, Vitals>,
    /// Whether the list must be sent on the next tick.
    has_changed: bool,
    /// The lists of other cells' leaders, each with the tick in which it last came.
    lists: BTreeMap<NodeId, (u64, Vec<NodeId>)>,
    /// The counterparts, and the epoch of the config that names them.
    counterparts: Option<(u64, Vec<NodeId>)>,
}

impl Roster {
    pub fn new(me: NodeId) -> Roster {
        let (members, struggling, vitals, lists) = Default::default();
        Roster { me, ticks: 0, members, struggling, vitals, has_changed: false, lists, counterparts: None }
    }

    /// The follower must be of this leader's region.
    pub fn note_attendance(&mut self, follower: NodeId, keeps_up: bool, connections: &mut Connections) {
        _ = if keeps_up { self.struggling.remove(&follower) } else { self.struggling.insert(follower) };
        if self.members.insert(follower, self.ticks).is_none() {
            self.has_changed = true;
            for (&leader, (_, followers)) in &self.lists {
                connections
                    .send(follower, &Message::FollowersOf { leader, followers: Some(followers.clone()) });
            }
        }
    }

    pub fn note_vitals(&mut self, follower: NodeId, vitals: Vitals) {
        self.vitals.insert(follower, vitals);
    }

    /// The vitals of the followers that attend this leader.
    pub fn vitals(&self) -> impl Iterator<Item = (NodeId, Vitals)> {
        self.members().filter_map(|follower| Some((follower, *self.vitals.get(&follower)?)))
    }

    /// The followers that attend this leader.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.members.keys().copied()
    }

    /// What the controller is told.
    pub fn attendees(&self) -> Attendees {
        self.members.keys().map(|&follower| (follower, !self.struggling.contains(&follower))).collect()
    }

    /// Takes the list of another cell's leader.
    pub fn note_list(&mut self, leader: NodeId, followers: Vec<NodeId>, connections: &mut Connections) {
        let former = self.lists.insert(leader, (self.ticks, followers.clone()));
        if former.is_none_or(|(_, former)| former != followers) {
            self.pass_on(leader, Some(followers), connections);
        }
    }

    /// Must be called whenever a connection has come up or gone down.
    pub fn connection_changed(&mut self, peer: NodeId, connections: &mut Connections) {
        self.has_changed |= self.members.remove(&peer).is_some();
        self.withdraw(peer, connections);
    }

    pub fn tick(&mut self, topology: &Topology, connections: &mut Connections) {
        self.ticks += 1;
        self.expire(connections);
        let list = || Message::Followers(self.members.keys().copied().collect());
        let has_changed = std::mem::take(&mut self.has_changed);
        if has_changed {
            connections.broadcast(self.members.keys().copied(), &list());
        }
        self.counterparts.take_if(|(epoch, _)| *epoch != topology.epoch());
        let (_, counterparts) =
            self.counterparts.get_or_insert_with(|| (topology.epoch(), topology.counterparts(self.me)));
        // Sending also dials, so a counterpart that is down is dialled only once in each period.
        if has_changed || self.ticks % TICKS_PER_ROSTER == 1 {
            connections.broadcast(counterparts.iter().copied(), &list());
        }
    }

    /// A follower that has gone to another cell, or a leader that is no counterpart any more, may well stay connected.
    fn expire(&mut self, connections: &mut Connections) {
        let is_old = |heard_in: u64| self.ticks - heard_in > ROSTER_EXPIRY_TICKS;
        let old_lists =
            Vec::from_iter(self.lists.iter().filter(|(_, list)| is_old(list.0)).map(|(&it, _)| it));
        for follower in Vec::from_iter(self.members.iter().filter(|it| is_old(*it.1)).map(|it| *it.0)) {
            self.members.remove(&follower);
            self.has_changed = true;
            for &leader in self.lists.keys().chain([&self.me]) {
                connections.send(follower, &Message::FollowersOf { leader, followers: None });
            }
        }
        old_lists.into_iter().for_each(|leader| self.withdraw(leader, connections));
    }

    fn withdraw(&mut self, leader: NodeId, connections: &mut Connections) {
        if self.lists.remove(&leader).is_some() {
            self.pass_on(leader, None, connections);
        }
    }

    fn pass_on(&self, leader: NodeId, followers: Option<Vec<NodeId>>, connections: &mut Connections) {
        self.relay(&Message::FollowersOf { leader, followers }, connections);
    }

    /// Passes news of another leader on to the members.
    pub fn relay(&self, message: &Message, connections: &mut Connections) {
        connections.broadcast(self.members(), message);
    }
}
