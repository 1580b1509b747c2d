//! Authentication and roles: who a client is, and which commands it may send.

use bytes::Bytes;
use liana_model::Millis;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::admin_key::identity_of;
use super::error::{Code, Error};

const FIRST_LOGIN_DELAY: Millis = 250;
const MAX_DOUBLINGS: u32 = 4;
/// The longest delay. Even a refusal comes within the five seconds that every command is promised.
pub const MAX_LOGIN_DELAY: Millis = FIRST_LOGIN_DELAY << MAX_DOUBLINGS;

/// A user's role. Each role may do all that the roles before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// May read the graph, and send the commands that set up a connection.
    Read,
    /// May also write objects and links.
    Write,
    /// May also define link types, scan shards and reconfigure the cluster.
    Admin,
}

/// The credentials in an `AUTH` or a `HELLO`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Login<'a> {
    /// The user's name. It may be left out, because the password alone identifies a user.
    pub user: Option<&'a [u8]>,
    /// The password, in the clear. `Debug` does not show it.
    pub password: &'a [u8],
}

/// A password in the clear. `Debug` does not show it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Password(Bytes);

/// One entry of the file of users. While a password is being rotated, its user has two entries.
///
/// Passwords are generated at random and never chosen, so one round of SHA-256 protects them as well as a slow hash
/// would. A slow hash would let any stranger stall a serving thread.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    /// The name that a client may give with the password.
    pub name: String,
    /// What the user may do.
    pub role: Access,
    #[serde(with = "hex")]
    sha256: [u8; 32],
}

/// The contents of the file of users.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Users {
    /// Every user who may log in.
    #[serde(rename = "user", default)]
    pub all: Vec<User>,
}

impl Access {
    /// Every role, from the least to the most powerful.
    pub const ALL: [Access; 3] = [Access::Read, Access::Write, Access::Admin];

    /// The role's name in the file of users and in error messages.
    pub fn as_str(self) -> &'static str {
        match self {
            Access::Read => "read",
            Access::Write => "write",
            Access::Admin => "admin",
        }
    }

    /// Returns a `NOPERM` error unless this role includes the `needed` one.
    pub fn allows(self, needed: Access) -> Result<(), Error> {
        let refusal = || format!("this takes the role {}, and yours is {}", needed.as_str(), self.as_str());
        if self >= needed { Ok(()) } else { Err(Code::NoPerm.because(refusal())) }
    }
}

impl User {
    /// Creates a user, and keeps only a hash of the password.
    pub fn new(name: &str, role: Access, password: &str) -> User {
        User { name: name.into(), role, sha256: Sha256::digest(identity_of(password.as_bytes())).into() }
    }
}

impl Users {
    /// Returns the user's entry, or a `WRONGPASS` error. Only hashes are compared, so the time taken reveals nothing
    /// about a password.
    pub fn authenticate(&self, Login { user, password }: Login) -> Result<&User, Error> {
        // Stock clients that were given no name send `default`.
        let name = user.filter(|name| !matches!(*name, b"" | b"default"));
        let digest: [u8; 32] = Sha256::digest(identity_of(password)).into();
        let is_match =
            |user: &&User| user.sha256 == digest && name.is_none_or(|name| name == user.name.as_bytes());
        self.all
            .iter()
            .find(is_match)
            .ok_or_else(|| Code::WrongPass.because("invalid username-password pair"))
    }

    /// Whether an entry from an earlier version of the file is still there, with its password and at least its role.
    pub fn still_allows(&self, earlier: &User) -> bool {
        self.all.iter().any(|user| {
            user.name == earlier.name && user.sha256 == earlier.sha256 && user.role >= earlier.role
        })
    }
}

impl Password {
    /// Copies the password.
    pub fn new(password: &[u8]) -> Password {
        Password(Bytes::copy_from_slice(password))
    }

    /// The password itself.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// The reply to a client that has yet to log in.
pub fn no_auth() -> Error {
    Code::NoAuth.because("Authentication required; send AUTH, or HELLO with AUTH")
}

/// How long the refusal of a wrong password is held back, on a connection that has had `earlier_failures`.
///
/// The delay belongs to the connection. If it belonged to a user or an address, a stranger could lock out real users.
pub fn failed_login_delay(earlier_failures: u32) -> Millis {
    FIRST_LOGIN_DELAY << earlier_failures.min(MAX_DOUBLINGS)
}

impl std::fmt::Debug for Password {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Password(..)")
    }
}

impl std::fmt::Debug for Login<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Login(..)")
    }
}
