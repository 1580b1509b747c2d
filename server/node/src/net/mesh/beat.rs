//! Lets a leader read many followers together, at a *beat*.
//!
//! Each follower batches its own misses, but a leader has many followers, and each packet may bring only one or two. It would cost
//! a wake-up, and a batch of reads of its own. So the followers that [say they can wait](Message::HasSlack) move to a poll on which
//! nobody sleeps, as long as they send enough to fill its beats. Every other connection wakes the leader at once, so a client in a
//! loop is not slowed, and nor is the log.

use std::io;
use std::time::Duration;

use liana_model::Millis;
use liana_model::cluster::Role;
use liana_model::format::Format;
use liana_protocol::peer::{Connections, Message};
use mio::{Events, Poll, Token};

use super::connection::Connection;
use super::{LISTENER_TOKEN, Mesh};

/// A follower's own beat leaves about two milliseconds of a proxy's tick for the miss, and the disk needs one of them.
const PERIOD: Millis = 1;
/// Connections are placed by their packets of this long.
const WINDOW: Millis = 300;
/// Fewer packets a second would save too little to be worth any delay. A beat that has begun needs fewer, so that it does not flap.
const PACKETS_TO_BEGIN: u64 = 1600;
const PACKETS_TO_GO_ON: u64 = 1000;
/// Fewer followers than this have nobody to share a beat with for most of their packets.
const MIN_CONNECTIONS: usize = 3;
const EVENTS_PER_POLL: usize = 1024;

pub struct Beat {
    poll: Poll,
    events: Events,
    window_began: Millis,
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

    /// When to read next, if any connection is on the beat.
    pub fn next(&self) -> Option<Millis> {
        self.next
    }
}

impl Mesh {
    /// Tells a follower's leaders whether its packets may wait, unless they know.
    pub fn declare_slack(&mut self, has_slack: bool, outgoing: &mut Connections) {
        for (_, connection) in &mut self.connections {
            if let Some(peer) = connection.established_peer().filter(|_| connection.format >= Format::BOUNDED)
                && std::mem::replace(&mut connection.has_slack, has_slack) != has_slack
            {
                outgoing.send(peer, &Message::HasSlack(has_slack));
            }
        }
    }

    /// Moves a leader's connections onto the beat or off it, and records the readiness of those that are on it, if that is due.
    pub fn keep_beat(&mut self, beat: &mut Beat, now: Millis) {
        if now >= beat.window_began + WINDOW {
            self.place_connections(beat, now);
        }
        // A poll that does not sleep fails only if a signal interrupts it. The beat then stays due, as after a full poll.
        if beat.next.is_some_and(|next| now >= next)
            && beat.poll.poll(&mut beat.events, Some(Duration::ZERO)).is_ok()
        {
            beat.events.iter().for_each(|event| _ = self.handle_event(event));
            if beat.events.iter().count() < EVENTS_PER_POLL {
                beat.next = Some(now + PERIOD);
            }
        }
    }

    fn place_connections(&mut self, beat: &mut Beat, now: Millis) {
        let window = now - std::mem::replace(&mut beat.window_began, now);
        let is_follower = |peer| self.topology.node(peer).role == Role::Follower;
        let can_wait = |it: &Connection| it.has_slack && it.established_peer().is_some_and(is_follower);
        let waiting = self.connections.iter().filter(|(_, it)| can_wait(it));
        let packets: Vec<_> = waiting.map(|(_, it)| it.packets_received).collect();
        let needed = if beat.next.is_some() { PACKETS_TO_GO_ON } else { PACKETS_TO_BEGIN };
        let has_beat =
            packets.len() >= MIN_CONNECTIONS && packets.iter().sum::<u64>() * 1000 >= needed * window;
        beat.next = has_beat.then(|| beat.next.unwrap_or(now));
        let mut broken = Vec::new();
        for (key, connection) in &mut self.connections {
            connection.packets_received = 0;
            let fits = has_beat && can_wait(connection);
            if std::mem::replace(&mut connection.is_on_beat, fits) != fits {
                let (main, second) = (&self.registry, beat.poll.registry());
                let (from, to) = if fits { (main, second) } else { (second, main) };
                let moved = connection.socket.move_between(from, to, Token(LISTENER_TOKEN + 1 + key));
                broken.extend(moved.err().map(|error| (key, error)));
            }
        }
        broken.into_iter().for_each(|(key, error)| self.close(key, &error.to_string()));
    }
}
