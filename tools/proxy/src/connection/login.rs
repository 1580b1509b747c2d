//! `AUTH` and `HELLO`.
//!
//! The proxy has no list of users. It checks a password by logging in at a follower with it, and then sends the
//! connection's commands only on links that have logged in with the same user and password. So it is always a follower that
//! applies a role, and that delays the refusal of a wrong password.

use std::rc::Rc;

use liana_client::timeouts::PROBE_EVERY;
use liana_model::Millis;
use liana_protocol::resp::{Code, CommandWriter, Login, Protocol, Reply, no_auth};

use super::queue::{DEADLINE, State};
use super::{Connection, encoded};
use crate::upstream::{Account, Failure, Lane, Tried, Upstream, Waiter};

/// The options of a `HELLO`, which apply only if its password is right.
pub struct Hello {
    pub protocol: Option<Protocol>,
    pub name: Option<Vec<u8>>,
}

pub struct PendingLogin {
    account: Rc<Account>,
    hello: Option<Hello>,
    tried: Tried,
    /// When the next round of attempts may begin.
    retry_at: Millis,
}

impl Connection {
    /// While this is so, the login is the connection's only command, and the private link is that of its new account.
    pub fn is_logging_in(&self) -> bool {
        matches!(self.queue.front(), Some(State::Login(_)))
    }

    pub(super) fn log_in(&mut self, login: Option<Login>, hello: Option<Hello>, upstream: &mut Upstream) {
        let login = login.filter(|_| upstream.anonymous_account().is_none());
        let Some(account) = login.map(|_| Account::new(login)).or_else(|| self.account.clone()) else {
            return self.refuse(&no_auth(), upstream);
        };
        self.close_private_link(upstream);
        let is_accepted = login.is_none() || upstream.has_accepted(&account);
        let login = PendingLogin { account, hello, tried: Tried::new(), retry_at: 0 };
        let number = self.queue.push(State::Login(login.into()), 0, self.intake.arrived_at);
        if is_accepted {
            self.accept_login(number, upstream);
        } else {
            self.check_password(number, upstream);
        }
    }

    /// Makes the next attempt. A client can do nothing without its login, so that is tried again until its deadline.
    fn check_password(&mut self, number: u64, upstream: &mut Upstream) {
        let Some(State::Login(login)) = self.queue.get(number) else {
            unreachable!("the caller has seen it")
        };
        if upstream.now < login.retry_at {
            return;
        }
        let Some(follower) = upstream.followers.choose(rand::random(), None, &login.tried) else {
            login.tried.clear();
            login.retry_at = upstream.now + PROBE_EVERY.as_millis() as Millis;
            return;
        };
        login.tried.push(follower as u16);
        let link = upstream.open(follower, &login.account, Lane::Private(self.id), self.protocol);
        self.private_link = Some(link);
        let waiter = Waiter { connection: self.id, number, part: None, round: 0 };
        CommandWriter::new(upstream.links[link].ask(waiter), 1).word("PING");
    }

    pub(super) fn accept_login(&mut self, number: u64, upstream: &mut Upstream) {
        self.close_private_link(upstream);
        let Some(State::Login(login)) = self.queue.get(number) else {
            unreachable!("the caller has seen it")
        };
        self.account = Some(login.account.clone());
        let Some(Hello { protocol, name }) = login.hello.take() else {
            return self.finish(number, upstream, |_, out| _ = Reply::new(out, Protocol::Resp2).status("OK"));
        };
        let (protocol, id) = (protocol.unwrap_or(self.protocol), self.client_id);
        self.protocol = protocol;
        if let Some(name) = name {
            self.name = name;
        }
        self.finish(number, upstream, |_, out| Reply::new(out, protocol).hello(id, "standalone"));
    }

    pub(super) fn retry_login(&mut self, number: u64, failure: &Failure, upstream: &mut Upstream) {
        match failure {
            Failure::Refused(reply) => self.finish(number, upstream, |_, out| out.extend(reply)),
            Failure::Broken(_) => self.check_password(number, upstream),
        }
    }

    pub(super) fn expire_login(&mut self, number: u64, age: Millis, upstream: &mut Upstream) {
        if age >= DEADLINE {
            self.close_private_link(upstream);
            let error = Code::Unavailable.because("the proxy can reach no follower to check the password");
            self.finish(number, upstream, |_, out| out.extend(encoded(&error)));
        } else if self.private_link.is_none() {
            self.check_password(number, upstream);
        }
    }
}
