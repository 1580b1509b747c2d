//! The errors that clients see.

use std::borrow::Cow;

const MAX_QUOTED_BYTES: usize = 70;

/// The first word of an error reply, which tells the client what it may do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    /// The command is invalid, and sending it again will not help.
    Err,
    /// A condition such as `IFVERSION` was not met, and nothing changed.
    Conflict,
    /// The command cannot be carried out now. It had no effect, and may be retried.
    Unavailable,
    /// The command was shed. It had no effect, and may be retried after a pause.
    Overloaded,
    /// The write may or may not have taken effect. It is safe to retry only with a `ONCE` key.
    Unknown,
    /// `HELLO` named a version of the protocol other than 2 or 3.
    NoProto,
    /// The connection must log in first.
    NoAuth,
    /// The credentials are wrong.
    WrongPass,
    /// The user's role does not allow the command.
    NoPerm,
    /// The reply to `EXEC`. The block was invalid, so none of its commands took effect.
    ExecAbort,
    /// A Redis Cluster client should send the command to another follower.
    Moved,
    /// The change feed no longer has every entry after the consumer's position.
    Trimmed,
}

/// An error reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    /// The part for programs.
    pub code: Code,
    /// The part for people, which should say how to fix the problem.
    pub message: Cow<'static, str>,
}

/// Why a command's words could not be parsed.
#[derive(Debug, PartialEq, Eq)]
pub enum ParseError {
    /// The command is wrong, and this is its reply.
    Invalid(Error),
    /// This link type is not in the follower's copy of the catalog. That is an error only if the copy is fresh enough.
    UndefinedType(String),
    /// The command has a token, and the follower has yet to learn the key with which to check it.
    NoTokenKey,
    /// The command needs a region or a format that the follower's cluster config lacks. A later config may have it.
    NotInConfig(Error),
}

impl Code {
    /// The code as it appears in a reply.
    pub fn as_str(self) -> &'static str {
        match self {
            Code::Err => "ERR",
            Code::Conflict => "CONFLICT",
            Code::Unavailable => "UNAVAILABLE",
            Code::Overloaded => "OVERLOADED",
            Code::Unknown => "UNKNOWN",
            Code::NoProto => "NOPROTO",
            Code::NoAuth => "NOAUTH",
            Code::WrongPass => "WRONGPASS",
            Code::NoPerm => "NOPERM",
            Code::ExecAbort => "EXECABORT",
            Code::Moved => "MOVED",
            Code::Trimmed => "TRIMMED",
        }
    }

    /// Makes an error with this code and the message.
    pub fn because(self, message: impl Into<Cow<'static, str>>) -> Error {
        Error { code: self, message: message.into() }
    }
}

/// The proxy reads the number that follows these words.
const OTHER_LOAD: &str =
    "this read would show a part of a bulk load, so try again; the shard's last load here is ";
const TOO_MANY_REPLIES: &str =
    "this connection has too many replies unread; read them, or ask for less at a time";

impl Error {
    /// Refuses a read whose answers must come from another bulk load than the one that its shard has.
    #[cold]
    pub fn other_load(load: u64) -> Error {
        Code::Unavailable.because(format!("{OTHER_LOAD}{load}"))
    }

    /// Refuses a command for which nothing has been done, and whose client no longer waits. The clients know it by its first words.
    #[cold]
    pub fn timeout_has_passed() -> Error {
        Code::Unavailable.because("the command's timeout passed while it waited, so it was dropped")
    }

    /// Refuses a read whose answer has no room among its connection's replies.
    #[cold]
    pub fn too_many_replies() -> Error {
        Code::Overloaded.because(TOO_MANY_REPLIES)
    }

    /// Whether an encoded reply is [that](Error::too_many_replies).
    pub fn is_too_many_replies(reply: &[u8]) -> bool {
        reply
            .strip_prefix(b"-OVERLOADED ")
            .is_some_and(|message| message.starts_with(TOO_MANY_REPLIES.as_bytes()))
    }

    /// The load in an encoded reply, if that is an [`Error::other_load`].
    pub fn load_named_by(reply: &[u8]) -> Option<u64> {
        let message = str::from_utf8(reply.strip_prefix(b"-UNAVAILABLE ")?).ok()?;
        message.strip_prefix(OTHER_LOAD)?.trim_end().parse().ok()
    }
}

#[cold]
pub(super) fn invalid(message: impl Into<Cow<'static, str>>) -> ParseError {
    ParseError::Invalid(Code::Err.because(message))
}

/// Shortens and escapes a client's bytes, so that an error message can quote them.
pub fn quoted(bytes: &[u8]) -> String {
    let more = if bytes.len() > MAX_QUOTED_BYTES { "..." } else { "" };
    format!("'{}{more}'", bytes[..bytes.len().min(MAX_QUOTED_BYTES)].escape_ascii())
}
