//! The followers' side of one thread: its links, and what they have shown of the followers.

mod doubt;
pub mod floors;
mod followers;
pub mod gathering;
mod link;
mod max_request;
mod tickets;
mod watch;
mod write_load;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use liana_client::Directory;
use liana_client::hedging;
use liana_model::once::secure_hash;
use liana_model::{Map, Millis};
use liana_protocol::resp::{Login, Password, Protocol};
use slotmap::SlotMap;
use tokio::sync::mpsc::UnboundedSender;

use self::floors::Floors;
use self::followers::Followers;
pub use self::followers::Tried;
use self::gathering::Gathering;
pub use self::link::{Answer, Lane, Link, NEXT_REPLIES, Waiter};
pub use self::max_request::Fit;
pub use self::write_load::WriteLoad;
use crate::budget::Budget;
use crate::connection::ConnectionId;
use crate::metrics::Metrics;

/// An account has at most this many shared links for writes to one follower.
const MAX_WRITE_LANES: u16 = 256;
/// Further logins with one password wait for the outcome of this many.
const MAX_CHECKS: usize = 64;

slotmap::new_key_type! {
    /// Names one link. A later link to the same follower has another id.
    pub struct LinkId;
}

/// A user and a password. Only the connections of one account share a link, so followers enforce the roles.
pub struct Account {
    digest: AccountDigest,
    /// `None` in a cluster without passwords.
    login: Option<(Vec<u8>, Password)>,
}

/// Accounts are compared by a hash, so that the time taken reveals nothing about a password.
type AccountDigest = [u8; 16];

/// The names of the link types that are known to be defined.
pub type LinkTypes = Map<Box<[u8]>, ()>;

/// Why a link has failed.
pub enum Failure {
    Broken(String),
    /// The follower has refused the account, with this reply.
    Refused(Vec<u8>),
}

/// Work that takes time, which the thread does in a task.
pub enum Chore {
    /// Connect the link to this address, and serve it.
    Dial(LinkId, String),
    /// Call [`Upstream::tick`] until it returns `None`.
    Tick,
    /// Run the hedging monitor until it is idle.
    Monitor,
}

pub struct Upstream {
    pub now: Millis,
    pub links: SlotMap<LinkId, Link>,
    pub followers: Followers,
    pub floors: Floors,
    /// The [bulk load](crate::connection::bulk_loads) that the followers are thought to have.
    pub bulk_load: u64,
    pub link_types: Arc<LinkTypes>,
    pub hedges: hedging::Budget,
    pub metrics: Metrics,
    pub gathering: Gathering,
    pub is_ticking: bool,
    pub is_monitoring: bool,
    pub memory: Budget,
    shared_links: Map<(AccountDigest, usize, Lane), LinkId>,
    /// How many lanes for writes have ever been used.
    write_lanes: u16,
    /// How many links are checking each account's password.
    checks: Map<AccountDigest, usize>,
    /// The links whose output waits for the tick.
    held_links: Vec<LinkId>,
    /// The proxy's own account. If it has a password, it is used only for pings.
    own_account: Rc<Account>,
    chores: UnboundedSender<Chore>,
}

impl Account {
    pub fn new(login: Option<Login>) -> Rc<Account> {
        let login = login.map(|Login { user, password }| (user.unwrap_or(b"default"), password));
        Rc::new(Account {
            digest: secure_hash(&login),
            login: login.map(|(user, password)| (user.into(), Password::new(password))),
        })
    }
}

impl Upstream {
    pub fn new(
        directory: Arc<Directory>,
        password: Option<&str>,
        chores: UnboundedSender<Chore>,
        gathering: Gathering,
        memory: usize,
        metrics: Metrics,
    ) -> Upstream {
        Upstream {
            now: 0,
            links: SlotMap::default(),
            followers: Followers::new(directory),
            floors: Floors::default(),
            bulk_load: 0,
            link_types: Arc::default(),
            hedges: hedging::Budget::default(),
            metrics,
            gathering,
            is_ticking: false,
            is_monitoring: false,
            memory: Budget::new(memory),
            shared_links: Map::default(),
            write_lanes: 1,
            checks: Map::default(),
            held_links: Vec::new(),
            own_account: Account::new(password.map(|it| Login { user: None, password: it.as_bytes() })),
            chores,
        }
    }

    /// A follower that does not know a command's link type holds up all later commands of that connection while it asks.
    pub fn knows_types(&self, link_types: &[&[u8]]) -> bool {
        link_types.iter().all(|&name| self.link_types.contains_key(name))
    }

    /// The account of every connection, if the cluster has no passwords.
    pub fn anonymous_account(&self) -> Option<Rc<Account>> {
        self.own_account.login.is_none().then(|| self.own_account.clone())
    }

    /// Whether a follower still accepts the account. It would have closed the link otherwise.
    pub fn has_accepted(&self, account: &Account) -> bool {
        let link_to = |follower| self.shared_links.get(&(account.digest, follower, Lane::Reads));
        (0..self.followers.health.len()).filter_map(link_to).any(|&id| self.links[id].is_greeted)
    }

    /// A follower fixes a link's role when it logs in, and a client that logs in now is owed the present role. Every role may read.
    pub fn renew_role(&mut self, account: &Account) {
        for follower in 0..self.followers.health.len() {
            let lanes = (0..self.write_lanes).map(Lane::Writes);
            for &id in lanes.filter_map(|lane| self.shared_links.get(&(account.digest, follower, lane))) {
                self.links[id].must_log_in_again = true;
            }
        }
    }

    pub fn open(&mut self, follower: usize, account: &Rc<Account>, lane: Lane, protocol: Protocol) -> LinkId {
        let id = self.links.insert(Link::new(follower, account.clone(), lane, protocol));
        _ = self.chores.send(Chore::Dial(id, self.followers.directory.followers[follower].address.clone()));
        id
    }

    pub fn may_check(&self, account: &Account) -> bool {
        self.checks.get(&account.digest) < Some(&MAX_CHECKS)
    }

    /// Opens a private link that only tries the account's password.
    pub fn open_for_check(&mut self, follower: usize, account: &Rc<Account>, owner: ConnectionId) -> LinkId {
        *self.checks.entry(account.digest).or_default() += 1;
        let id = self.open(follower, account, Lane::Private(owner), Protocol::Resp3);
        self.links[id].checks_password = true;
        id
    }

    /// The account's link to the follower, which is opened if there is none.
    pub fn shared_link(&mut self, follower: usize, account: &Rc<Account>, lane: Lane) -> LinkId {
        let key = (account.digest, follower, lane);
        let id = self.shared_links.get(&key).copied().unwrap_or_else(|| {
            let id = self.open(follower, account, lane, Protocol::Resp3);
            if lane == Lane::Reads {
                self.followers.health[follower].progress.sent += self.links[id].unreplied() as u64;
            }
            self.shared_links.insert(key, id);
            id
        });
        self.links[id].unused_for = 0;
        id
    }

    /// The first of the account's links for writes that the follower is sure to go on reading, with a write of this weight on it.
    pub fn link_for_write(&mut self, follower: usize, account: &Rc<Account>, weight: usize) -> LinkId {
        let has_room = |&lane: &u16| {
            let id = self.shared_links.get(&(account.digest, follower, Lane::Writes(lane)));
            id.is_none_or(|&id| self.links[id].write_load.has_room_for(weight))
        };
        let lane =
            (0..MAX_WRITE_LANES).find(has_room).unwrap_or_else(|| rand::random_range(0..MAX_WRITE_LANES));
        self.write_lanes = self.write_lanes.max(lane + 1);
        self.shared_link(follower, account, Lane::Writes(lane))
    }

    /// Like [`Upstream::shared_link`], for a read that the caller will send at once.
    pub fn link_for_read(&mut self, follower: usize, account: &Rc<Account>) -> LinkId {
        let id = self.shared_link(follower, account, Lane::Reads);
        self.followers.health[follower].progress.sent += 1;
        if !std::mem::replace(&mut self.is_monitoring, true) {
            _ = self.chores.send(Chore::Monitor);
        }
        let link = &mut self.links[id];
        // Reads that have waited already must not wait again.
        if self.gathering.is_on() && !link.is_gathering && link.port.unsent() == 0 {
            link.is_gathering = true;
            if !std::mem::replace(&mut self.is_ticking, true) {
                _ = self.chores.send(Chore::Tick);
            }
            self.held_links.push(id);
        }
        let health = &self.followers.health;
        if link.allow_slack(self.gathering.slack(health.len(), health[follower].round_trip)) {
            self.followers.health[follower].progress.sent += 1;
        }
        id
    }

    /// Makes the link's following reads demand this bulk load.
    #[inline]
    pub fn pin_load(&mut self, id: LinkId, load: u64) {
        let link = &mut self.links[id];
        if link.pin_load(load) && link.lane == Lane::Reads {
            self.followers.health[link.follower].progress.sent += 1;
        }
    }

    /// Sends the reads that have been gathered. Returns the time to the next tick, if there is to be one.
    pub fn tick(&mut self) -> Option<Duration> {
        for id in self.held_links.drain(..) {
            if let Some(link) = self.links.get_mut(id) {
                link.is_gathering = false;
                link.port.wake();
            }
        }
        self.is_ticking = self.gathering.is_on();
        self.is_ticking.then(|| self.gathering.tick(self.followers.health.len()))
    }

    /// Closes a link, without telling those who wait for it.
    pub fn close(&mut self, id: LinkId) -> Option<Link> {
        let mut link = self.links.remove(id)?;
        self.shared_links.remove(&(link.account.digest, link.follower, link.lane));
        if link.checks_password
            && let Some(count @ 2..) = self.checks.remove(&link.account.digest)
        {
            self.checks.insert(link.account.digest, count - 1);
        }
        link.port.wake();
        Some(link)
    }

    /// Like [`Upstream::close`], and draws the conclusions about the follower.
    pub fn fail(&mut self, id: LinkId, failure: &Failure) -> Option<Link> {
        let link = self.close(id)?;
        self.metrics.failed_links.inc();
        if link.doubt.is_raised() && matches!(failure, Failure::Broken(_)) {
            self.close_idle_links();
        // Even a stranger can make a private link fail, so that says nothing of its follower.
        } else if link.lane.is_shared() {
            match failure {
                Failure::Broken(reason) => self.suspect(link.follower, reason),
                Failure::Refused(_) => {
                    // If the proxy's own password is gone, no command may wait for a probe to learn the limit.
                    self.followers.health[link.follower].max_request.get_or_insert(usize::MAX);
                    self.trust(link.follower);
                }
            }
        }
        Some(link)
    }

    /// Whatever has ended one idle link may have ended them all, and a command has too few attempts to try each.
    fn close_idle_links(&mut self) {
        let is_idle = |link: &Link| link.is_quiet() && link.doubt.has_been_idle();
        for id in Vec::from_iter(self.shared_links.values().copied().filter(|&id| is_idle(&self.links[id]))) {
            self.close(id);
        }
    }
}

/// The code of a reply that is an error.
#[inline]
pub fn code_of(reply: &[u8]) -> Option<&str> {
    str::from_utf8(reply.strip_prefix(b"-")?.split(u8::is_ascii_whitespace).next()?).ok()
}
