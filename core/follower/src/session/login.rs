//! Lets a client make only the commands that its role allows.

use liana_protocol::resp::{Access, Code, Control, Error, Login, ParseError, ReadRequest, Request};

use super::state::Session;
use crate::shared::NodeView;

impl Session {
    /// Whether the client has yet to log in.
    pub fn is_unauthenticated(&self) -> bool {
        self.access.is_none()
    }

    /// Parses a command, if the client may make it.
    #[inline]
    pub(super) fn parse<'w>(
        &mut self,
        words: &[&'w [u8]],
        view: &NodeView,
        read: &mut ReadRequest,
    ) -> Result<Request<'w>, ParseError> {
        self.check_authenticated(words[0]).map_err(ParseError::Invalid)?;
        let request = Request::parse(words, view.catalog(), view.topology(), read)?;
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
        let request = Request::parse(words, view.catalog(), view.topology(), read)?;
        let is_allowed = self.access.ok_or_else(no_auth).and_then(|access| access.allows(request.access()));
        is_allowed.map_err(ParseError::Invalid)?;
        Ok(request)
    }

    /// Refuses a stranger's command before it is parsed, since even an error tells which types exist.
    #[inline]
    fn check_authenticated(&self, command: &[u8]) -> Result<(), Error> {
        let is = |name: &str| command.eq_ignore_ascii_case(name.as_bytes());
        if !self.is_unauthenticated() || is("AUTH") || is("HELLO") || is("QUIT") {
            Ok(())
        } else {
            Err(no_auth())
        }
    }

    /// Logs the client in, if the request has a password, and says whether the request may go on. A wrong
    /// password leaves the client as it was.
    #[inline]
    fn check_allowed(&mut self, request: &Request) -> Result<(), Error> {
        match *request {
            Request::Control(Control::Auth(login) | Control::Hello(_, Some(login))) => self.log_in(login),
            Request::Control(Control::Quit) => Ok(()),
            _ => self.access.ok_or_else(no_auth)?.allows(request.access()),
        }
    }

    fn log_in(&mut self, login: Login) -> Result<(), Error> {
        let access =
            self.config.users.as_ref().map_or(Ok(Access::Admin), |users| users.authenticate(login))?;
        (self.access, self.size_limits) = (Some(access), self.config.size_limits);
        Ok(())
    }
}

fn no_auth() -> Error {
    Code::NoAuth.because("Authentication required; send AUTH, or HELLO with AUTH")
}
