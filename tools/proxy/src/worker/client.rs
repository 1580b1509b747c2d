//! Carries bytes between a client's socket and its connection, from the handshake to the close.

use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use liana_protocol::send_times::RECEIVE_BUFFER_BYTES;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::socket::{self, ClientSocket};
use super::wire::Wire;
use super::{Accepted, READ_BYTES, Socket, Worker};
use crate::connection::{Connection, ConnectionId};
use crate::port::Sleeper;
use crate::relay::Relay;

/// How long a client's input is discarded after its last reply. Closing a socket that has unread input resets it, which
/// can destroy replies on their way.
const LINGER: Duration = Duration::from_millis(500);

/// What one look at a socket has brought.
#[derive(Clone, Copy, Default)]
pub(super) struct Received {
    is_listening: bool,
    /// There is more input, or its end.
    has_news: bool,
    bytes: usize,
}

/// How a client's turn has ended.
#[derive(PartialEq)]
pub(super) enum Turn {
    /// It has nothing to do until its socket or its port is woken.
    Sleeps,
    Yields,
    Finishes,
}

impl Worker {
    pub(super) async fn welcome(self: Rc<Self>, Accepted { socket, stranger }: Accepted) -> io::Result<()> {
        let (socket, tls): (OwnedFd, _) = match socket {
            Socket::Tcp(socket) => {
                socket.set_nodelay(true)?;
                liana_os::close_if_unreachable(&socket);
                rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
                (socket.into(), self.settings.tls.as_ref())
            }
            Socket::Unix(socket) => (socket.into(), None),
        };
        let (wire, (stranger, eviction)) = (Wire::new(socket)?, stranger.unzip());
        let id = self.relay().add_connection(stranger);
        tokio::select! {
            biased;
            Some(()) = async { eviction?.await.ok() } => {
                self.relay().evict(id, "no_login");
                Ok(())
            }
            outcome = self.serve_to_end(id, wire, tls) => outcome,
        }
    }

    async fn serve_to_end(&self, id: ConnectionId, wire: Wire, tls: Option<&TlsAcceptor>) -> io::Result<()> {
        let outcome = self.serve_client(id, wire, tls).await;
        self.relay().remove_connection(id);
        timeout(LINGER, outcome?.close()).await?
    }

    async fn serve_client(
        &self,
        id: ConnectionId,
        wire: Wire,
        tls: Option<&TlsAcceptor>,
    ) -> io::Result<ClientSocket> {
        let mut socket = match tls {
            // Boxing keeps the state of TLS out of every other client's task.
            Some(tls) => Box::pin(self.shake_hands(id, tls, wire)).await?,
            None => ClientSocket::Plain(wire),
        };
        while poll_fn(|context| self.poll_client(id, &mut socket, context)).await? {
            socket = self.lend_to_sweep(id, socket).await?;
        }
        Ok(socket)
    }

    /// Fails as soon as the relay closes the connection, for its memory or for taking too long.
    async fn shake_hands(&self, id: ConnectionId, tls: &TlsAcceptor, wire: Wire) -> io::Result<ClientSocket> {
        let mut handshake = Box::new(socket::accept(tls, wire));
        poll_fn(|context| {
            let relay = &mut *self.relay();
            let connection = relay.connections.get_mut(id).ok_or(io::ErrorKind::ConnectionAborted)?;
            let outcome = Pin::new(&mut handshake).poll(context);
            connection.is_shaking_hands = outcome.is_pending();
            connection.port.sleeper = Some(Sleeper::Task(context.waker().clone()));
            connection.port.tls_bytes = handshake.get_ref().map_or(0, socket::tls_bytes);
            let growth = connection.recount();
            relay.note_growth(growth);
            outcome.map_ok(|stream| ClientSocket::Tls(stream.into()))
        })
        .await
    }

    /// Serves the client until the sweep should take it, or else until it has finished. Returns whether the sweep should.
    fn poll_client(
        &self,
        id: ConnectionId,
        socket: &mut ClientSocket,
        context: &mut Context,
    ) -> Poll<io::Result<bool>> {
        let relay = &mut *self.relay();
        let turn = self.take_turn(relay, id, socket, None, context)?;
        let Some(connection) = relay.connections.get_mut(id).filter(|_| turn != Turn::Finishes) else {
            return Poll::Ready(Ok(false));
        };
        if turn == Turn::Yields {
            context.waker().wake_by_ref();
        } else if connection.may_be_swept(&relay.upstream) {
            return Poll::Ready(Ok(true));
        } else {
            connection.port.sleeper = Some(Sleeper::Task(context.waker().clone()));
        }
        Poll::Pending
    }

    /// A command's time must not be from before a freeze that it has waited through. So if this brings news, the relay's time must
    /// be set before the commands are taken.
    pub(super) fn receive(
        &self,
        connection: &mut Connection,
        socket: &mut ClientSocket,
        context: &mut Context,
    ) -> io::Result<Received> {
        let (before, is_listening) = (connection.port.input.len(), connection.wants_input());
        let has_news =
            is_listening && socket.receive(&mut connection.port, context, &mut self.scratch.borrow_mut())?;
        Ok(Received { is_listening, has_news, bytes: connection.port.input.len() - before })
    }

    /// Takes the client's commands and sends its replies, beginning with what has been `received` already.
    pub(super) fn take_turn(
        &self,
        relay: &mut Relay,
        id: ConnectionId,
        socket: &mut ClientSocket,
        mut received: Option<Received>,
        context: &mut Context,
    ) -> io::Result<Turn> {
        let mut turn = 0;
        while let Some(connection) = relay.connections.get_mut(id) {
            connection.port.sleeper = None;
            let Received { is_listening, has_news, bytes } = match received.take() {
                Some(received) => received,
                None => {
                    let received = self.receive(connection, socket, context)?;
                    if received.has_news {
                        relay.set_time(liana_os::steady());
                    }
                    received
                }
            };
            let Some(connection) = relay.connections.get_mut(id) else { break };
            let from_backlog =
                connection.take_input(bytes, is_listening && !has_news, &mut relay.read, &mut relay.upstream);
            let has_more = connection.can_take_backlog();
            let has_made_room = socket.send(&mut connection.port, context)? && connection.note_sent();
            if connection.is_finished() {
                break;
            }
            connection.port.tls_bytes = socket.bytes();
            let growth = bytes + connection.recount();
            // A socket that has not been asked for input would not wake this task.
            let has_resumed = !is_listening && connection.wants_input();
            let sleeps = !has_news && !has_made_room && !has_resumed && !has_more;
            // A check of the memory may fail a link, and so answer this connection, which has no sleeper to wake yet.
            let was_checked = relay.note_growth(growth);
            if sleeps && !was_checked {
                return Ok(Turn::Sleeps);
            }
            turn += bytes + from_backlog;
            if turn >= READ_BYTES {
                return Ok(Turn::Yields);
            }
        }
        Ok(Turn::Finishes)
    }
}
