//! Errors as clients see them.

use std::borrow::Cow;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    Err,
    Conflict,
    Unavailable,
    Overloaded,
    Unknown,
    NoProto,
    NoAuth,
    WrongPass,
    NoPerm,
    ExecAbort,
    Moved,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    pub code: Code,
    pub message: Cow<'static, str>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum ParseError {
    Invalid(Error),
    /// Not in this copy of the catalog. Whether that is an error depends on how fresh the copy is.
    UndefinedType(String),
}

impl Code {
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
        }
    }

    pub fn because(self, message: impl Into<Cow<'static, str>>) -> Error {
        Error { code: self, message: message.into() }
    }
}

#[cold]
pub(super) fn invalid(message: impl Into<Cow<'static, str>>) -> ParseError {
    ParseError::Invalid(Code::Err.because(message))
}

/// A client's bytes, made fit to quote in an error.
pub(super) fn quoted(bytes: &[u8]) -> String {
    let more = if bytes.len() > 70 { "..." } else { "" };
    format!("'{}{more}'", bytes[..bytes.len().min(70)].escape_ascii())
}
