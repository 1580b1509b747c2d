//! Authenticates a client, and allows it only the commands of its role.

use std::sync::Arc;

use liana_model::command::Operation;
use liana_protocol::resp::{
    Access, Code, Control, Error, Login, MAX_LOGIN_DELAY, Outline, ParseError, Password, ReadRequest,
    Request, Users, failed_login_delay, no_auth,
};

use super::config::SessionConfig;
use super::login_state::LoginState;
use super::plans;
use super::state::Session;
use super::thread_state::ThreadState;
use crate::shared::NodeView;

impl Session {
    /// Whether the client must still log in.
    pub fn is_unauthenticated(&self) -> bool {
        self.access.is_none()
    }

    /// Takes a new file of users. Returns false if the client's password has been removed or its role has been lowered,
    /// in which case the caller must close the connection.
    #[must_use]
    pub fn replace_users(&mut self, users: &Arc<Users>) -> bool {
        if self.config.users.is_none() {
            return true;
        }
        self.config =
            Arc::new(SessionConfig { users: Some(users.clone()), ..SessionConfig::clone(&self.config) });
        self.login.user.as_deref().is_none_or(|user| users.still_allows(user))
    }

    /// The password that must accompany the operation to the leader.
    pub(super) fn admin_password_for(&self, operation: &Operation) -> Option<Box<Password>> {
        self.login.admin_password.as_ref().filter(|_| operation.access().needs_admin()).cloned()
    }

    /// Refuses a wrong password after a delay. Until then it returns false, so the session pauses with the command
    /// still in its input, and the thread serves its other clients.
    #[cold]
    pub(super) fn refuse_login(&mut self, error: &Error, thread: &mut ThreadState) -> bool {
        let refuse_at = *self.login.refuse_at.get_or_insert_with(|| {
            thread.failed_logins.push(self.client);
            (thread.now.steady + failed_login_delay(self.login.failures))
                .min(self.arrived_at + MAX_LOGIN_DELAY)
        });
        if thread.now.steady < refuse_at {
            return false;
        }
        self.login.refuse_at = None;
        self.login.failures = self.login.failures.saturating_add(1);
        self.login.checks_from =
            (refuse_at + failed_login_delay(self.login.failures)).saturating_sub(MAX_LOGIN_DELAY);
        self.reply().error(error);
        true
    }

    /// Parses a command, and checks that the client may run it.
    #[inline]
    pub(super) fn parse<'w>(
        &mut self,
        words: &[&'w [u8]],
        view: &NodeView,
        read: &mut ReadRequest,
    ) -> Result<Request<'w>, ParseError> {
        self.check_authenticated(words[0]).map_err(ParseError::Invalid)?;
        let request = Request::parse(words, view.catalog(), view.topology(), view.token_keys(), read)?;
        self.check_allowed(&request).map_err(ParseError::Invalid)?;
        Ok(request)
    }

    /// Parses a command of a block. Only a client that has logged in can open a block, and nothing in it runs yet.
    pub(super) fn parse_without_logging_in<'w>(
        &self,
        words: &[&'w [u8]],
        view: &NodeView,
        read: &mut ReadRequest,
    ) -> Result<Request<'w>, ParseError> {
        let request = Request::parse(words, view.catalog(), view.topology(), view.token_keys(), read)?;
        let is_allowed = self.access.ok_or_else(no_auth).and_then(|access| access.allows(request.access()));
        is_allowed.map_err(ParseError::Invalid)?;
        if matches!(request, Request::Plan) {
            plans::parse(words, view, &mut Default::default())?;
        }
        Ok(request)
    }

    /// Refuses an unauthenticated client's command before it is parsed, because even a parse error reveals
    /// which link types exist.
    #[inline]
    fn check_authenticated(&self, command: &[u8]) -> Result<(), Error> {
        if !self.is_unauthenticated() || Outline::may_precede_login(command) {
            Ok(())
        } else {
            Err(no_auth())
        }
    }

    /// Logs the client in if the request has a password, and otherwise checks the client's role. A wrong
    /// password changes nothing.
    #[inline]
    fn check_allowed(&mut self, request: &Request) -> Result<(), Error> {
        match *request {
            Request::Control(Control::Auth(login) | Control::Hello(_, Some(login), _)) => self.log_in(login),
            Request::Control(Control::Quit) => Ok(()),
            _ => self.access.ok_or_else(no_auth)?.allows(request.access()),
        }
    }

    fn log_in(&mut self, login: Login) -> Result<(), Error> {
        if self.arrived_at < self.login.checks_from {
            return Err(
                Code::WrongPass.because("too many wrong passwords; wait for each reply before trying again")
            );
        }
        let user = self.config.users.as_ref().map(|users| users.authenticate(login)).transpose()?;
        let access = user.map_or(Access::Admin, |user| user.role);
        self.login = LoginState {
            user: user.cloned().map(Box::new),
            admin_password: (access == Access::Admin).then(|| Password::new(login.password).into()),
            refuse_at: None,
            ..self.login
        };
        self.access = Some(access);
        if let Some(name) = user.map(|user| user.name.clone()) {
            self.set_user(&name);
        }
        self.size_limits = self.config.size_limits;
        Ok(())
    }
}
