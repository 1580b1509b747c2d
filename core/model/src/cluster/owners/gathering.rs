//! Brings a follower's slots back onto a few leaders, after balancing has moved the first copies of their shards.
//!
//! Followers of one cell exchange equal numbers of slots, so their shares stay as fair as they were.

use std::collections::BTreeMap;

use super::assignment::Shares;
use super::pools::Holders;
use crate::NodeId;
use crate::slot::Slot;

/// A follower's misses share packets only if they go to one leader. But every slot that moves goes cold, so this many will do.
const MAX_LEADERS: usize = 4;

/// One follower's slots, by the leader that serves their misses.
type Groups = BTreeMap<Option<NodeId>, Vec<Slot>>;

/// Whether some follower has slots on too many leaders.
pub fn is_scattered(shares: &Shares, holders: &Holders) -> bool {
    shares.values().any(|slots| groups_of(slots, holders).len() > MAX_LEADERS)
}

/// Makes exchanges for as long as one rids such a follower of a leader. None gives another follower too many, so this ends.
pub fn gather(shares: Shares, holders: &Holders) -> Shares {
    let mut cells = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (follower, slots) in shares {
        cells.entry(holders.main_cell(&slots)).or_default().insert(follower, groups_of(&slots, holders));
    }
    for cell in cells.values_mut() {
        while let Some((follower, leader, partner)) = find_exchange(cell) {
            let mut own = cell.remove(&follower).expect("it is in the cell");
            exchange(&mut own, leader, cell.get_mut(&partner).expect("it is in the cell"));
            cell.insert(follower, own);
        }
    }
    let share = |(follower, groups): (_, Groups)| (follower, groups.into_values().flatten().collect());
    cells.into_values().flatten().map(share).collect()
}

fn groups_of(slots: &[Slot], holders: &Holders) -> Groups {
    let mut groups = Groups::new();
    slots
        .iter()
        .for_each(|&slot| groups.entry(holders.leader_of_slot[usize::from(slot)]).or_default().push(slot));
    groups
}

/// Returns a follower with too many leaders, the leader that it should give up, and a partner that can pay for those slots
/// with slots on the follower's other leaders. The smallest group goes first, and to a partner that has its leader already.
fn find_exchange(cell: &BTreeMap<NodeId, Groups>) -> Option<(NodeId, Option<NodeId>, NodeId)> {
    cell.iter().filter(|(_, own)| own.len() > MAX_LEADERS).find_map(|(&follower, own)| {
        let offers = own.iter().flat_map(|(&leader, slots)| {
            cell.iter().filter_map(move |(&partner, theirs)| {
                let is_new = !theirs.contains_key(&leader);
                let shared = theirs.iter().filter(|(other, _)| **other != leader && own.contains_key(other));
                let can_pay = shared.map(|(_, slots)| slots.len()).sum::<usize>() >= slots.len();
                (partner != follower && can_pay && (!is_new || theirs.len() < MAX_LEADERS)).then_some((
                    slots.len(),
                    is_new,
                    leader,
                    partner,
                ))
            })
        });
        offers.min().map(|(_, _, leader, partner)| (follower, leader, partner))
    })
}

/// The partner pays from its smallest groups first, which may rid it of a leader too.
fn exchange(own: &mut Groups, leader: Option<NodeId>, theirs: &mut Groups) {
    let given = own.remove(&leader).unwrap_or_default();
    let mut owed = given.len();
    let mut groups = Vec::from_iter(theirs.iter_mut());
    groups.sort_by_key(|(_, slots)| slots.len());
    for (other, slots) in groups {
        if let Some(kept) = own.get_mut(other) {
            let count = owed.min(slots.len());
            kept.extend(slots.drain(slots.len() - count..));
            owed -= count;
        }
    }
    theirs.retain(|_, slots| !slots.is_empty());
    theirs.entry(leader).or_default().extend(given);
}
