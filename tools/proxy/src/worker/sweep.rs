//! Serves the clients of a thread that [gathers](crate::upstream::gathering) in batches, and without their tasks.
//!
//! A client's state leaves the processor's caches between two of its requests. A task would wait for each part of it in turn, and for
//! its own state too, whereas a batch asks for all of it at once. So a client's task lends its socket to the *sweep*, and has it back
//! when the client needs more than a short turn, or at its first turn after the gathering has ended.

use std::future::poll_fn;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use mio::{Events, Token};
use slotmap::{Key, KeyData, SecondaryMap};
use smallvec::SmallVec;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

use super::Worker;
use super::client::{Received, Turn};
use super::socket::ClientSocket;
use crate::connection::{ConnectionId, prefetch_for_turns};
use crate::port::{Sleeper, Woken};
use crate::prefetch::prefetch;
use crate::relay::Relay;

/// This many sockets are read before any of their commands is taken, since a system call evicts much from the processor's caches.
const BATCH: usize = 32;

pub struct Sweep {
    poll: mio::Poll,
    events: Events,
    clients: SecondaryMap<ConnectionId, Swept>,
    woken: Rc<Woken>,
    /// An empty list, kept for its allocation.
    ready: Vec<ConnectionId>,
}

/// Is readable when the sweep's poll has events.
pub type Alarm = AsyncFd<OwnedFd>;

struct Swept {
    socket: ClientSocket,
    task: oneshot::Sender<io::Result<ClientSocket>>,
}

impl Sweep {
    /// Must be called within the thread's runtime.
    #[allow(unsafe_code)]
    pub fn poll() -> io::Result<(mio::Poll, Alarm)> {
        let poll = mio::Poll::new()?;
        let descriptor = poll.registry().as_fd().try_clone_to_owned()?;
        // SAFETY: the alarm owns the descriptor, which therefore stays open.
        let alarm = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok((poll, alarm))
    }

    pub fn new(poll: mio::Poll) -> Sweep {
        let events = Events::with_capacity(BATCH);
        Sweep { poll, events, clients: SecondaryMap::new(), woken: Rc::default(), ready: Vec::new() }
    }

    /// Gives a socket back to its task, with the outcome of its last turn.
    fn give_back(&mut self, id: ConnectionId, outcome: io::Result<()>) {
        let Some(Swept { mut socket, task }) = self.clients.remove(id) else { return };
        let has_left = socket.wire().leave_sweep(self.poll.registry());
        _ = task.send(outcome.and(has_left).map(|()| socket));
    }
}

impl Worker {
    /// Returns the socket when its task must serve it again.
    pub(super) async fn lend_to_sweep(
        &self,
        id: ConnectionId,
        mut socket: ClientSocket,
    ) -> io::Result<ClientSocket> {
        let (task, given_back) = oneshot::channel();
        {
            let sweep = &mut *self.sweep.borrow_mut();
            socket.wire().join_sweep(sweep.poll.registry(), Token(id.data().as_ffi() as usize))?;
            // One poll takes the events of all clients.
            if sweep.events.capacity() <= sweep.clients.len() {
                sweep.events = Events::with_capacity(2 * sweep.clients.len());
            }
            sweep.clients.insert(id, Swept { socket, task });
            sweep.woken.push(id);
        }
        given_back.await.map_err(io::Error::other)?
    }

    pub(super) async fn watch_swept(self: Rc<Self>, alarm: Alarm) {
        while let Ok(mut readiness) = alarm.readable().await {
            readiness.clear_ready();
            self.look();
        }
    }

    /// Takes the input of the clients that have had events.
    fn look(&self) {
        let sweep = &mut *self.sweep.borrow_mut();
        // A poll that does not sleep fails only if a signal interrupts it.
        while sweep.poll.poll(&mut sweep.events, Some(Duration::ZERO)).is_err() {}
        for event in &sweep.events {
            let id = KeyData::from_ffi(event.token().0 as u64).into();
            if let Some(client) = sweep.clients.get_mut(id) {
                client.socket.wire().note_event(event);
                sweep.ready.push(id);
            }
        }
        self.serve_ready(sweep);
    }

    /// Sends the swept clients' replies as they become ready.
    pub(super) async fn serve_swept(self: Rc<Self>) {
        poll_fn(|context| {
            let sweep = &mut *self.sweep.borrow_mut();
            sweep.woken.take(&mut sweep.ready, context.waker());
            self.serve_ready(sweep);
            Poll::Pending
        })
        .await
    }

    fn serve_ready(&self, sweep: &mut Sweep) {
        let (mut ready, relay) = (std::mem::take(&mut sweep.ready), &mut *self.relay());
        ready.chunks(BATCH).for_each(|batch| self.serve_batch(batch, sweep, relay));
        ready.clear();
        sweep.ready = ready;
    }

    fn serve_batch(&self, ids: &[ConnectionId], sweep: &mut Sweep, relay: &mut Relay) {
        let context = &mut Context::from_waker(Waker::noop());
        ids.iter().filter_map(|&id| sweep.clients.get(id)).for_each(prefetch);
        prefetch_for_turns(&SmallVec::<[_; BATCH]>::from_iter(
            ids.iter().filter_map(|&id| relay.connections.get(id)),
        ));
        let receive = |&id: &ConnectionId| match (relay.connections.get_mut(id), sweep.clients.get_mut(id)) {
            (Some(connection), Some(client)) => self.receive(connection, &mut client.socket, context),
            _ => Ok(Received::default()),
        };
        let received = SmallVec::<[_; BATCH]>::from_iter(ids.iter().map(receive));
        relay.set_time(liana_os::steady());
        for (&id, received) in ids.iter().zip(received) {
            let Some(Swept { socket, .. }) = sweep.clients.get_mut(id) else { continue };
            let turn =
                received.and_then(|received| self.take_turn(relay, id, socket, Some(received), context));
            let now = relay.upstream.now;
            match (turn, relay.connections.get_mut(id)) {
                (Ok(Turn::Sleeps), Some(it))
                    if it.may_be_swept(&relay.upstream) && !socket.wire().is_full() =>
                {
                    it.release_buffers();
                    it.port.sleeper = Some(Sleeper::Swept(sweep.woken.clone(), id));
                }
                (turn, connection) => {
                    connection.into_iter().for_each(|it| it.keep_out_of_sweep(now));
                    sweep.give_back(id, turn.map(drop));
                }
            }
        }
    }
}
