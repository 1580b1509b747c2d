//! A client's id is the return address of its answers. From the highest bits down, it holds a serial number, the
//! number of the client's worker, and the client's key in that worker's slab. Keys are reused, so the serial number
//! stops a late answer from reaching the wrong client.

use liana_follower::ClientId;

const SLAB_KEY_BITS: u32 = 20;
const WORKER_BITS: u32 = 10;

pub fn new(serial: u64, worker: usize, slab_key: usize) -> ClientId {
    (serial << WORKER_BITS | worker as u64) << SLAB_KEY_BITS | slab_key as u64
}

pub fn worker_of(client: ClientId) -> usize {
    (client >> SLAB_KEY_BITS) as usize % (1 << WORKER_BITS)
}

pub fn slab_key_of(client: ClientId) -> usize {
    client as usize % (1 << SLAB_KEY_BITS)
}
