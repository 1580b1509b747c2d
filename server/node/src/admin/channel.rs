//! Carries an operator's requests from the main thread to the leader's thread for orders, and a backup's to its threads for pages.

use std::sync::Mutex;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use liana_health::admin::{Inventory, Order, Outcome, PageRequest};
use tokio::sync::oneshot;

use crate::mutex::lock;

/// The maximum number of requests that wait for that thread. Further requests are refused.
const CAPACITY: usize = 16;
/// Each thread of a backup asks for one page at a time.
const PAGE_CAPACITY: usize = 64;

/// A request, with the channel for its reply.
pub enum Request {
    Inventory(oneshot::Sender<Inventory>),
    Order(Order, oneshot::Sender<Outcome>),
}

/// A request for a page, with the channel for the body of its response.
pub type PageJob = (PageRequest, oneshot::Sender<Vec<u8>>);

/// The queue was full, or the leader closed its store before it answered.
#[derive(Debug)]
pub struct Unanswered;

pub struct AdminChannel {
    sender: Sender<Request>,
    receiver: Receiver<Request>,
    pages: (Sender<PageJob>, Receiver<PageJob>),
    /// A follower takes no orders, so it publishes its inventory periodically instead of answering requests.
    follower: Mutex<Option<Inventory>>,
}

impl AdminChannel {
    pub fn new() -> AdminChannel {
        let (sender, receiver) = bounded(CAPACITY);
        AdminChannel { sender, receiver, pages: bounded(PAGE_CAPACITY), follower: Mutex::default() }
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

    pub async fn page(&self, request: PageRequest) -> Result<Vec<u8>, Unanswered> {
        let (reply, answer) = oneshot::channel();
        self.pages.0.try_send((request, reply)).map_err(|_| Unanswered)?;
        answer.await.map_err(|_| Unanswered)
    }

    pub fn next_page_job(&self, timeout: Duration) -> Option<PageJob> {
        self.pages.1.recv_timeout(timeout).ok()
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
