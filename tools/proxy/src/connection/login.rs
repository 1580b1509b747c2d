//! `AUTH` and `HELLO`.
//!
//! The proxy has no list of users. It checks a password by logging in at a follower with it, and then sends the
//! connection's commands only on links that have logged in with the same user and password. So it is always a follower that
//! applies a role. Each attempt has a new link, so it is the proxy that counts a connection's wrong passwords, as a follower would.

use std::rc::Rc;

use liana_client::timeouts::PROBE_EVERY;
use liana_model::Millis;
use liana_protocol::resp::{
    Code, CommandWriter, Login, MAX_LOGIN_DELAY, Protocol, Reply, failed_login_delay, no_auth,
};

use super::queue::{DEADLINE, Queue, State};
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
    /// The reply to a wrong password, and until when that is held back.
    refusal: Option<Vec<u8>>,
    refuse_at: Millis,
}

#[derive(Default)]
pub struct WrongPasswords {
    count: u32,
    /// A password that arrived earlier is refused unchecked, since its delay would not end within its deadline.
    checks_from: Millis,
}

fn login_of(queue: &mut Queue, number: u64) -> &mut PendingLogin {
    match queue.get(number) {
        Some(State::Login(login)) => login,
        _ => unreachable!("the caller has seen the login"),
    }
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
        let is_early = login.is_some() && self.intake.arrived_at < self.wrong_passwords.checks_from;
        let is_accepted = login.is_none();
        let bytes = size_of::<PendingLogin>()
            + login.map_or(0, |it| it.user.map_or(0, <[u8]>::len) + it.password.len())
            + hello.as_ref().and_then(|it| it.name.as_ref()).map_or(0, Vec::len);
        let reason = "too many wrong passwords; wait for each reply before trying again";
        let login = PendingLogin {
            account,
            hello,
            tried: Tried::new(),
            retry_at: 0,
            refusal: is_early.then(|| encoded(&Code::WrongPass.because(reason))),
            refuse_at: (upstream.now + failed_login_delay(self.wrong_passwords.count))
                .min(self.intake.arrived_at + MAX_LOGIN_DELAY),
        };
        let number = self.queue.push(State::Login(login.into()), bytes, self.intake.arrived_at);
        if is_accepted {
            self.accept_login(number, upstream);
        } else {
            self.check_password(number, upstream);
        }
    }

    /// Makes the next attempt. A client can do nothing without its login, so that is tried again until its deadline.
    fn check_password(&mut self, number: u64, upstream: &mut Upstream) {
        let login = login_of(&mut self.queue, number);
        if login.refusal.is_some() {
            return;
        }
        if upstream.has_accepted(&login.account) {
            return self.accept_login(number, upstream);
        }
        if upstream.now < login.retry_at || !upstream.may_check(&login.account) {
            return;
        }
        let Some(follower) = upstream.followers.choose(rand::random(), None, &login.tried) else {
            login.tried.clear();
            login.retry_at = upstream.now + PROBE_EVERY.as_millis() as Millis;
            return;
        };
        login.tried.push(follower as u16);
        let link = upstream.open_for_check(follower, &login.account, self.id);
        self.private_link = Some(link);
        let waiter = Waiter { connection: self.id, number, part: None, round: 0 };
        CommandWriter::new(upstream.links[link].ask(waiter), 1).word("PING");
    }

    pub(super) fn accept_login(&mut self, number: u64, upstream: &mut Upstream) {
        let checked_by = self.private_link.map(|link| upstream.links[link].follower);
        self.close_private_link(upstream);
        let login = login_of(&mut self.queue, number);
        // While this link lasts, further logins with the password need none of their own.
        if let Some(follower) = checked_by {
            upstream.shared_link(follower, &login.account, Lane::Reads);
        }
        self.account = Some(login.account.clone());
        upstream.renew_role(&login.account);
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
            Failure::Refused(reply) => login_of(&mut self.queue, number).refusal = Some(reply.clone()),
            Failure::Broken(_) => self.check_password(number, upstream),
        }
    }

    pub(super) fn expire_login(&mut self, number: u64, age: Millis, upstream: &mut Upstream) {
        let PendingLogin { refusal, refuse_at, .. } = login_of(&mut self.queue, number);
        if let Some(reply) = refusal.take_if(|_| upstream.now >= *refuse_at) {
            let count = self.wrong_passwords.count.saturating_add(1);
            let checks_from = (*refuse_at + failed_login_delay(count)).saturating_sub(MAX_LOGIN_DELAY);
            self.wrong_passwords = WrongPasswords { count, checks_from };
            self.finish(number, upstream, |_, out| out.extend(reply));
        } else if age >= DEADLINE {
            self.close_private_link(upstream);
            let error = Code::Unavailable.because("the proxy can reach no follower to check the password");
            self.finish(number, upstream, |_, out| out.extend(encoded(&error)));
        } else if refusal.is_none() && self.private_link.is_none() {
            self.check_password(number, upstream);
        }
    }
}
