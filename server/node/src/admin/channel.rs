//! Carries an operator's requests from the main thread to the leader's thread for orders.

use std::sync::Mutex;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use liana_health::admin::{Inventory, Order, Outcome};
use tokio::sync::oneshot;

use crate::mutex::lock;

/// The maximum number of requests that wait for that thread. Further requests are refused.
const CAPACITY: usize = 16;

/// A request, with the channel for its reply.
pub enum Request {
    Inventory(oneshot::Sender<Inventory>),
    Order(Order, oneshot::Sender<Outcome>),
}

/// The queue was full, or the leader closed its store before it answered.
#[derive(Debug)]
pub struct Unanswered;

pub struct AdminChannel {
    sender: Sender<Request>,
    receiver: Receiver<Request>,
    /// A follower takes no orders, so it publishes its inventory periodically instead of answering requests.
    follower: Mutex<Option<Inventory>>,
}

impl AdminChannel {
    pub fn new() -> AdminChannel {
        let (sender, receiver) = bounded(CAPACITY);
        AdminChannel { sender, receiver, follower: Mutex::default() }
    }

    pub async fn leader_inventory(&self) -> Result<Inventory, Unanswered> {
        self.ask(Request::Inventory).await
    }

    pub async fn order(&self, order: Order) -> Result<Outcome, Unanswered> {
        self.ask(|reply| Request::Order(order, reply)).await
    }

    /// Waits up to `timeout` for a request. Only the leader's thread for orders calls this.
    pub fn next_request(&self, timeout: Duration) -> Option<Request> {
        self.receiver.recv_timeout(timeout).ok()
    }

    pub fn publish_follower_inventory(&self, inventory: Inventory) {
        *lock(&self.follower) = Some(inventory);
    }

    pub fn follower_inventory(&self) -> Option<Inventory> {
        lock(&self.follower).clone()
    }

    async fn ask<T>(&self, request: impl FnOnce(oneshot::Sender<T>) -> Request) -> Result<T, Unanswered> {
        let (reply, answer) = oneshot::channel();
        self.sender.try_send(request(reply)).map_err(|_| Unanswered)?;
        answer.await.map_err(|_| Unanswered)
    }
}
