//! Authenticates a client, and allows it only the commands of its role.

use liana_protocol::resp::{Access, Code, Control, Error, Login, ParseError, ReadRequest, Request};

use super::state::Session;
use crate::shared::NodeView;

impl Session {
    /// Whether the client must still log in.
    pub fn is_unauthenticated(&self) -> bool {
        self.access.is_none()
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
        Ok(request)
    }

    /// Refuses an unauthenticated client's command before it is parsed, because even a parse error reveals
    /// which link types exist.
    #[inline]
    fn check_authenticated(&self, command: &[u8]) -> Result<(), Error> {
        let is = |name: &str| command.eq_ignore_ascii_case(name.as_bytes());
        if !self.is_unauthenticated() || is("AUTH") || is("HELLO") || is("QUIT") {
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
        let access =
            self.config.users.as_ref().map_or(Ok(Access::Admin), |users| users.authenticate(login))?;
        self.access = Some(access);
        if self.config.users.is_some() {
            self.set_user(access.as_str());
        }
        self.size_limits = self.config.size_limits;
        Ok(())
    }
}

fn no_auth() -> Error {
    Code::NoAuth.because("Authentication required; send AUTH, or HELLO with AUTH")
}
