//! Lets the connections that can afford to wait share a thread's wake-ups, and their misses share packets.
//!
//! A fleet's requests come one at a time. Each then wakes a thread whose CPU caches have gone cold, and each miss wakes a
//! leader too, which together cost more than the reads. So a busy thread moves the connections that have enough
//! [slack](Slack) to a second poll, on which it never sleeps. It looks there once in a [period], at a *beat*.
//! Every other connection still wakes the thread at once, so a client that does nothing but wait for it is not slowed.
//!
//! ```text
//!   beat: read, answer hits, send misses ··· fills: send the held replies ················· beat
//! ```
//!
//! A reply with a miss in it is [held](Hold) until the fill or the next beat, which saves the packet for its ticket.
//! A plan's later rounds send their misses at the next beat, as its client would if it sent one `READ` for each round.

mod hold;
mod period;
mod share;
mod slack;

use std::io;
use std::time::{Duration, Instant};

use liana_follower::{Micros, PartitionJob};
use liana_model::Now;
use mio::{Events, Poll, Registry, Token};
use slab::Slab;

pub use self::hold::Hold;
use self::period::PeriodChooser;
pub use self::share::BeatShare;
pub use self::slack::Slack;
use super::client::Client;
use super::scheduler::EVENTS_PER_POLL;
use crate::clock;

/// The longest period, and so the most slack that is of any use.
const LONGEST_PERIOD: Micros = 4000;

/// One thread's beats. Only that thread may move a connection onto them, since it might otherwise sleep through the next.
pub struct Beats {
    poll: Poll,
    events: Events,
    /// How many connections are registered with `poll`.
    connections: usize,
    chooser: PeriodChooser,
    next: Instant,
    /// The keys of the clients whose replies have been held since the last beat.
    held: Vec<usize>,
    /// The misses that wait for the next beat.
    jobs: Vec<PartitionJob>,
}

impl Beats {
    pub fn new() -> io::Result<Beats> {
        Ok(Beats {
            poll: Poll::new()?,
            events: Events::with_capacity(EVENTS_PER_POLL),
            connections: 0,
            chooser: PeriodChooser::default(),
            next: Instant::now(),
            held: Vec::new(),
            jobs: Vec::new(),
        })
    }

    pub fn connections(&self) -> usize {
        self.connections
    }

    /// When the thread must begin an iteration, if any client depends on that.
    pub fn next(&self) -> Option<Instant> {
        (self.connections > 0 || !self.held.is_empty() || !self.jobs.is_empty()).then_some(self.next)
    }

    /// If a beat is due, makes those clients ready that have had events or whose replies are held, and adds the misses that have
    /// waited for it to `jobs`.
    pub fn take_events(
        &mut self,
        clients: &mut Slab<Client>,
        ready: &mut Vec<usize>,
        jobs: &mut Vec<PartitionJob>,
        main: &Registry,
        now: Now,
    ) {
        if self.next().is_none_or(|next| Instant::now() < next) {
            return;
        }
        jobs.append(&mut self.jobs);
        self.held.retain(|&key| {
            let Some(client) = clients.get_mut(key) else { return false };
            let hold = client.hold.expire();
            if hold == Hold::Expired {
                client.mark_ready(key, ready);
            }
            matches!(hold, Hold::Until { .. })
        });
        let mut events = std::mem::replace(&mut self.events, Events::with_capacity(0));
        // A poll that does not sleep fails only if a signal interrupts it. The beat then stays due, as after a full poll.
        if self.poll.poll(&mut events, Some(Duration::ZERO)).is_ok()
            && events.iter().count() < EVENTS_PER_POLL
        {
            self.schedule();
        }
        for event in &events {
            if let Some(client) = clients.get_mut(event.token().0) {
                client.take_event(event, ready, now);
                self.place(client, event.token(), main);
            }
        }
        self.events = events;
    }

    /// Beats are multiples of the period on the wall clock. So a node's threads share packets, and a region's followers
    /// share their leaders' wake-ups, as far as their clocks agree.
    fn schedule(&mut self) {
        let period = self.chooser.period().unwrap_or(period::STEP);
        self.next = Instant::now() + Duration::from_micros(period - clock::uncorrected().wall_us % period);
    }

    /// Moves a connection onto the beat or off it, if that is called for.
    #[inline]
    pub fn place(&mut self, client: &mut Client, token: Token, main: &Registry) {
        // A client with more to send or to take than its socket holds would get only so much for each beat.
        let fits = self.chooser.period().is_some_and(|period| client.slack.allows(period, client.is_on_beat))
            && !client.is_backed_up();
        if fits == client.is_on_beat {
            return;
        }
        let (from, to) = if fits { (main, self.poll.registry()) } else { (self.poll.registry(), main) };
        if client.socket.move_between(from, to, token).is_err() {
            client.disconnect();
        }
        client.is_on_beat = fits;
        self.connections = if fits { self.connections + 1 } else { self.connections - 1 };
    }

    /// Notes that a client's session has been given new input, before which it had `pending` replies.
    #[inline]
    pub fn note_input(&mut self, client: &mut Client, key: usize, pending: usize) {
        self.chooser.count(client.slack.micros());
        if client.is_on_beat && client.hold.begin(pending, client.session.pending_replies()) {
            self.held.push(key);
        }
    }

    /// Takes the misses of a later round of the plan for which a client on the beat waits.
    pub fn put_off(&mut self, client: &mut Client, jobs: impl Iterator<Item = PartitionJob>) {
        self.jobs.extend(jobs);
        client.hold.prolong();
    }

    pub fn forget(&mut self, client: &Client) {
        self.connections -= usize::from(client.is_on_beat);
    }

    pub fn tick(&mut self, now: Now) {
        self.chooser.choose(now.steady);
    }
}
