//! A client's id holds, from the highest bits down, a serial number, the client's worker, and its place in that worker.

use liana_follower::ClientId;

const PLACE_BITS: u32 = 20;
const WORKER_BITS: u32 = 10;

pub fn new(serial: u64, worker: usize, place: usize) -> ClientId {
    (serial << WORKER_BITS | worker as u64) << PLACE_BITS | place as u64
}

pub fn worker_of(client: ClientId) -> usize {
    (client >> PLACE_BITS) as usize % (1 << WORKER_BITS)
}

pub fn place_of(client: ClientId) -> usize {
    client as usize % (1 << PLACE_BITS)
}
