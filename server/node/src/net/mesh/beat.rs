//! Lets a leader read its busy connections to other leaders together, at the [beats](crate::pacing::ReadBeats) of its log.
//!
//! Each peer keeps a gap between its packets, but a leader has many peers. Each packet would wake it for a few entries, with a
//! write to the store and a batch of reads of their own. So the busy connections move to a second poll, on which nobody sleeps.
//! A quiet connection stays in the first, so a single write is never delayed, and nor is anything that a follower sends.

use std::io;
use std::time::Duration;

use liana_model::Millis;
use liana_model::cluster::Role;
use mio::{Events, Poll, Token};

use super::{LISTENER_TOKEN, Mesh};
use crate::pacing::ReadBeats;

/// Connections are placed by the packets that they were sent in this long.
const WINDOW: Millis = 300;
/// With fewer busy connections than this, there would be no fewer beats than packets.
const MIN_CONNECTIONS: usize = 3;
const EVENTS_PER_POLL: usize = 1024;

pub struct Beat {
    poll: Poll,
    events: Events,
    window_began: Millis,
    /// When to read next, if any connection is on the beat.
    next: Option<Millis>,
}

impl Beat {
    pub fn new() -> io::Result<Beat> {
        Ok(Beat {
            poll: Poll::new()?,
            events: Events::with_capacity(EVENTS_PER_POLL),
            window_began: 0,
            next: None,
        })
    }

    pub fn next(&self) -> Option<Millis> {
        self.next
    }
}

/// Whether a connection has had nearly all the packets that its gap allows. It stays busy with half, so that it does not flap.
fn is_busy(packets: u64, gap: Millis, window: Millis, was_busy: bool) -> bool {
    packets * gap * 10 >= window * if was_busy { 5 } else { 8 }
}

impl Mesh {
    /// Moves connections onto the beat or off it, and records the readiness of those that are on it, if that is due.
    pub fn keep_beat(&mut self, beat: &mut Beat, beats: ReadBeats, now: Millis) {
        if now >= beat.window_began + WINDOW {
            let window = now - std::mem::replace(&mut beat.window_began, now);
            let has_beat = self.place_connections(beat, beats, window);
            beat.next = has_beat.then(|| beat.next.unwrap_or(now));
        }
        if beat.next.is_none_or(|next| now < next) {
            return;
        }
        // A poll that does not sleep fails only if a signal interrupts it. The beat then stays due, as after a full poll.
        if beat.poll.poll(&mut beat.events, Some(Duration::ZERO)).is_ok() {
            beat.events.iter().for_each(|event| _ = self.handle_event(event));
            if beat.events.iter().count() < EVENTS_PER_POLL {
                beat.next = Some(beats.after(now));
            }
        }
    }

    /// Returns whether any connection is now on the beat.
    fn place_connections(&mut self, beat: &Beat, beats: ReadBeats, window: Millis) -> bool {
        let mut busy = Vec::new();
        for (key, connection) in &mut self.connections {
            let packets = std::mem::take(&mut connection.packets_sent);
            let is_leader = connection
                .established_peer()
                .is_some_and(|peer| self.topology.node(peer).role == Role::Leader);
            // Packets within the region keep no gap, but they too have to wait for the next sync or entry.
            let gap = connection.pacer.gap().max(beats.gap());
            if is_leader && beats.gap() > 0 && is_busy(packets, gap, window, connection.is_on_beat) {
                busy.push(key);
            }
        }
        if busy.len() < MIN_CONNECTIONS {
            busy.clear();
        }
        let mut broken = Vec::new();
        for (key, connection) in &mut self.connections {
            if connection.is_on_beat != busy.binary_search(&key).is_ok() {
                let (main, second) = (&self.registry, beat.poll.registry());
                let (from, to) = if connection.is_on_beat { (second, main) } else { (main, second) };
                connection.is_on_beat = !connection.is_on_beat;
                let moved = connection.socket.move_between(from, to, Token(LISTENER_TOKEN + 1 + key));
                broken.extend(moved.err().map(|error| (key, error)));
            }
        }
        broken.into_iter().for_each(|(key, error)| self.close(key, &error.to_string()));
        !busy.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_is_busy_only_once_it_has_a_packet_in_nearly_every_gap() {
        let busy = |packets| [false, true].map(|was_busy| is_busy(packets, 20, WINDOW, was_busy));
        assert_eq!([7, 8, 11, 12].map(busy), [[false, false], [false, true], [false, true], [true, true]]);
    }
}
