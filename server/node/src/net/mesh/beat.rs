//! Lets a leader read many busy connections together, at *beats*.
//!
//! Each peer batches its own packets, but a leader has many peers. Each packet would wake it for a miss or two or a few entries,
//! with a batch of reads and a write to the store of their own. So the connections that can wait move to a poll on which nobody
//! sleeps, as long as there are enough of them to fill its beats:
//!
//! | Peers | Can wait if | Are read |
//! |---|---|---|
//! | Leaders | their packets are being [paced](crate::pacing) anyway | [about four times in each gap](ReadBeats) |
//! | Followers | they [say so](Message::HasSlack) | once a millisecond |
//!
//! Every other connection wakes the leader at once, so a single write or a client in a loop is not slowed.

use std::io;
use std::time::Duration;

use liana_model::Millis;
use liana_model::cluster::Role;
use liana_model::format::Format;
use liana_protocol::peer::{Connections, Message};
use mio::{Events, Poll, Token};

use super::connection::Connection;
use super::{LISTENER_TOKEN, Mesh};
use crate::pacing::ReadBeats;

/// Connections are placed by their packets of this long.
const WINDOW: Millis = 300;
/// Fewer connections than this have too few packets that could share a beat.
const MIN_CONNECTIONS: usize = 3;
/// A follower's own beat leaves about two milliseconds of a proxy's tick for the miss, and the disk needs one of them.
const FOLLOWERS_PERIOD: Millis = 1;
/// Fewer packets for a beat would save too little to be worth any delay.
const PACKETS_PER_BEAT: u64 = 2;
const EVENTS_PER_POLL: usize = 1024;

pub struct Beats {
    leaders: Beat,
    followers: Beat,
    window_began: Millis,
}

struct Beat {
    poll: Poll,
    events: Events,
    /// When to read next, if any connection is on the beat.
    next: Option<Millis>,
}

impl Beats {
    pub fn new() -> io::Result<Beats> {
        let beat = || {
            Poll::new().map(|poll| Beat { poll, events: Events::with_capacity(EVENTS_PER_POLL), next: None })
        };
        Ok(Beats { leaders: beat()?, followers: beat()?, window_began: 0 })
    }

    /// When the peers of this role must be read next, if any of them are on their beat.
    pub fn next(&self, role: Role) -> Option<Millis> {
        if role == Role::Leader { self.leaders.next } else { self.followers.next }
    }
}

/// Whether there has been a packet in nearly every period. Once that has held, half are enough, so that it does not flap.
fn is_busy(packets: u64, period: Millis, window: Millis, was_busy: bool) -> bool {
    packets * period * 10 >= window * if was_busy { 5 } else { 8 }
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

    /// Moves a leader's connections onto their beats or off them, and records the readiness of those whose beat has come.
    pub fn keep_beats(&mut self, beats: &mut Beats, log: ReadBeats, now: Millis) {
        if now >= beats.window_began + WINDOW {
            let window = now - std::mem::replace(&mut beats.window_began, now);
            // Packets within the region keep no gap, but what they bring must wait for the next sync or entry all the same.
            let is_paced = |it: &Connection| {
                is_busy(it.packets_sent, it.pacer.gap().max(log.gap()), window, it.is_on_beat)
            };
            let leaders = self.keys_of(Role::Leader, |it| log.gap() > 0 && is_paced(it));
            self.place(&mut beats.leaders, (Role::Leader, log.period()), leaders, window, now);
            let followers = self.keys_of(Role::Follower, |it| it.has_slack);
            self.place(&mut beats.followers, (Role::Follower, FOLLOWERS_PERIOD), followers, window, now);
            self.connections.iter_mut().for_each(|(_, it)| (it.packets_sent, it.packets_received) = (0, 0));
        }
        self.poll_if_due(&mut beats.leaders, now, || log.after(now));
        self.poll_if_due(&mut beats.followers, now, || now + FOLLOWERS_PERIOD);
    }

    /// The keys of the chosen connections to peers of this role, in ascending order.
    fn keys_of(&self, role: Role, is_chosen: impl Fn(&Connection) -> bool) -> Vec<usize> {
        let has_role =
            |it: &Connection| it.established_peer().is_some_and(|peer| self.topology.node(peer).role == role);
        self.connections.iter().filter(|(_, it)| has_role(it) && is_chosen(it)).map(|(key, _)| key).collect()
    }

    /// Puts the `chosen` connections on the beat if they have enough packets for its period, and takes the role's others off it.
    fn place(
        &mut self,
        beat: &mut Beat,
        (role, period): (Role, Millis),
        chosen: Vec<usize>,
        window: Millis,
        now: Millis,
    ) {
        let packets: u64 = chosen.iter().map(|&key| self.connections[key].packets_received).sum();
        let has_beat = chosen.len() >= MIN_CONNECTIONS
            && is_busy(packets / PACKETS_PER_BEAT, period, window, beat.next.is_some());
        beat.next = has_beat.then(|| beat.next.unwrap_or(now));
        for key in self.keys_of(role, |_| true) {
            let (connection, fits) =
                (&mut self.connections[key], has_beat && chosen.binary_search(&key).is_ok());
            if std::mem::replace(&mut connection.is_on_beat, fits) != fits {
                let (main, second) = (&self.registry, beat.poll.registry());
                let (from, to) = if fits { (main, second) } else { (second, main) };
                if let Err(error) = connection.socket.move_between(from, to, Token(LISTENER_TOKEN + 1 + key))
                {
                    self.close(key, &error.to_string());
                }
            }
        }
    }

    fn poll_if_due(&mut self, beat: &mut Beat, now: Millis, following: impl FnOnce() -> Millis) {
        // A poll that does not sleep fails only if a signal interrupts it. The beat then stays due, as after a full poll.
        if beat.next.is_some_and(|next| now >= next)
            && beat.poll.poll(&mut beat.events, Some(Duration::ZERO)).is_ok()
        {
            beat.events.iter().for_each(|event| _ = self.handle_event(event));
            if beat.events.iter().count() < EVENTS_PER_POLL {
                beat.next = Some(following());
            }
        }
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
