//! Serves connections in turns, by bytes, so that only a greedy connection waits behind its own commands.
//!
//! This is start-time fair queueing. Each connection has a line of its own, and a *turn*, which grows by the size of each
//! command that it has been served. The lowest turn goes first. A connection that had nothing waiting starts at the present turn.

use std::collections::{BTreeMap, VecDeque};

use liana_model::Map;

use crate::job::ClientId;

/// A small write may pass this many connections whose writes are too large for the moment.
const LINES_TRIED: usize = 16;

pub struct FairQueue<T> {
    /// No line is empty.
    lines: Map<ClientId, VecDeque<T>>,
    /// The owner of each line, by its turn and then by a serial number.
    turns: BTreeMap<(u64, u64), ClientId>,
    present_turn: u64,
    serial: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> FairQueue<T> {
        FairQueue { lines: Map::default(), turns: BTreeMap::new(), present_turn: 0, serial: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.turns.values().flat_map(|client| &self.lines[client])
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn front_of(&self, client: ClientId) -> Option<&T> {
        self.lines.get(&client)?.front()
    }

    pub fn push_back(&mut self, client: ClientId, item: T) {
        self.line_of(client).push_back(item);
    }

    /// Puts the items before their connections' others. Both they and the lines that they open keep this order.
    pub fn push_front(&mut self, items: Vec<(ClientId, T)>) {
        items.iter().for_each(|&(client, _)| _ = self.line_of(client));
        items.into_iter().rev().for_each(|(client, item)| self.line_of(client).push_front(item));
    }

    /// Takes the first item that `fits`, of those at the front of the next few lines.
    pub fn pop(&mut self, size: impl Fn(&T) -> usize, fits: impl Fn(&T) -> bool) -> Option<T> {
        let mut next = self.turns.iter().take(LINES_TRIED);
        let (&place @ (turn, _), &client) = next.find(|(_, client)| fits(&self.lines[client][0]))?;
        self.turns.remove(&place);
        self.present_turn = self.present_turn.max(turn);
        let line = self.lines.get_mut(&client).expect("a turn has a line");
        let item = line.pop_front().expect("no line is empty");
        if line.is_empty() {
            self.lines.remove(&client);
        } else {
            self.schedule(client, turn + size(&item) as u64);
        }
        Some(item)
    }

    /// Removes the wanted items, each connection's in their order.
    pub fn take(&mut self, wanted: impl Fn(&T) -> bool) -> Vec<T> {
        let mut taken = Vec::new();
        self.turns.retain(|_, client| {
            let line = self.lines.get_mut(client).expect("a turn has a line");
            // The oldest items are usually the only ones, and then the others need not be moved.
            let first_to_stay = line.iter().position(|item| !wanted(item)).unwrap_or(line.len());
            taken.extend(line.drain(..first_to_stay));
            if line.iter().any(&wanted) {
                // A line can be megabytes long, so it is filtered in place.
                let mut items = Vec::from(std::mem::take(line));
                taken.extend(items.extract_if(.., |item| wanted(item)));
                *line = items.into();
            }
            !line.is_empty() || self.lines.remove(client).is_none()
        });
        taken
    }

    fn line_of(&mut self, client: ClientId) -> &mut VecDeque<T> {
        if !self.lines.contains_key(&client) {
            self.schedule(client, self.present_turn);
        }
        self.lines.entry(client).or_insert_with(|| VecDeque::with_capacity(1))
    }

    fn schedule(&mut self, client: ClientId, turn: u64) {
        self.serial += 1;
        self.turns.insert((turn, self.serial), client);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_whose_items_return_together_are_served_in_that_order() {
        let mut queue = FairQueue::default();
        queue.push_front(vec![(2, 10), (3, 11), (1, 12), (2, 13)]);
        let served = Vec::from_iter(std::iter::from_fn(|| queue.pop(|&size| size, |_| true)));
        assert_eq!(served, [10, 11, 12, 13]);
    }

    #[test]
    fn small_writes_pass_another_connections_large_ones_and_each_connection_keeps_its_order() {
        let mut queue = FairQueue::default();
        (1000..1005).for_each(|size| queue.push_back(1, size));
        assert_eq!(queue.pop(|&size| size, |_| true), Some(1000));
        [400, 401, 402, 403].into_iter().for_each(|size| queue.push_back(2, size));
        queue.push_front(vec![(2, 399)]);
        queue.push_back(3, 7);
        assert_eq!(queue.take(|&size| size == 7 || size == 1003), [7, 1003]);
        [5, 6, 8, 9].into_iter().for_each(|size| queue.push_back(4, size));
        assert_eq!(queue.take(|&size| matches!(size, 5 | 6 | 9)), [5, 6, 9]);
        assert_eq!(queue.take(|&size| size == 8), [8]);

        let served = Vec::from_iter(std::iter::from_fn(|| queue.pop(|&size| size, |_| true)));
        assert_eq!(served, [399, 400, 401, 1001, 402, 403, 1002, 1004]);
    }
}
