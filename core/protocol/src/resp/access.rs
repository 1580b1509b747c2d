//! Who a client is, and what it may do.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::error::{Code, Error};

/// A user's role. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    Read,
    Write,
    Admin,
}

/// What `AUTH` gives. A password is enough to tell who it is, so the name may be left out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Login<'a> {
    pub user: Option<&'a [u8]>,
    pub password: &'a [u8],
}

/// Passwords are drawn at random, never chosen, so one round of SHA-256 keeps them as safe as a slow hash
/// would. A slow one would let any stranger stall a serving thread.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub name: String,
    pub role: Access,
    #[serde(with = "hex")]
    sha256: [u8; 32],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Users {
    #[serde(rename = "user", default)]
    pub all: Vec<User>,
}

impl Access {
    pub const ALL: [Access; 3] = [Access::Read, Access::Write, Access::Admin];

    pub fn as_str(self) -> &'static str {
        match self {
            Access::Read => "read",
            Access::Write => "write",
            Access::Admin => "admin",
        }
    }

    pub fn allows(self, needed: Access) -> Result<(), Error> {
        let refusal = || format!("this takes the role {}, and yours is {}", needed.as_str(), self.as_str());
        if self >= needed { Ok(()) } else { Err(Code::NoPerm.because(refusal())) }
    }
}

impl User {
    pub fn new(name: &str, role: Access, password: &str) -> User {
        User { name: name.into(), role, sha256: Sha256::digest(password).into() }
    }
}

impl Users {
    /// Digests are compared, so the time that it takes says nothing about a password.
    pub fn authenticate(&self, Login { user, password }: Login) -> Result<Access, Error> {
        // Stock clients that were given no name send `default`.
        let name = user.filter(|name| !matches!(*name, b"" | b"default"));
        let digest: [u8; 32] = Sha256::digest(password).into();
        let fits =
            |user: &&User| user.sha256 == digest && name.is_none_or(|name| name == user.name.as_bytes());
        let found = self.all.iter().find(fits).map(|user| user.role);
        found.ok_or_else(|| Code::WrongPass.because("invalid username-password pair"))
    }
}

impl std::fmt::Debug for Login<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Login(..)")
    }
}
