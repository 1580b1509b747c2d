//! Lets Liana's own commands act for an admin without showing any node the admin's password.
//!
//! An admin's password is the seed of a key pair. The commands log in with the public half, the *command password*, whose
//! digest is what the file of users keeps. That has the admin's role, except for all that changes the cluster, its types or its
//! shards, which also takes a signature for its [`Purpose`]. So a node that is shown the command password can do none of that.

use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use liana_model::once::secure_hash;
use serde::Serialize;

/// A password says by itself whether it is a key, since a command cannot ask the node that it doubts. With this, it has 40
/// hexadecimal digits like any other, which scripts rely on.
const KEY_PREFIX: &str = "ad000000";
const COMMAND_PREFIX: &str = "command_";
const COMMAND_PASSWORD_BYTES: usize = COMMAND_PREFIX.len() + 64;

/// What a signature allows.
#[derive(Clone, Copy, Serialize)]
pub enum Purpose<'a> {
    /// To propose this cluster config, which names its cluster and its epoch, before format 14.
    Config(&'a [u8]),
    /// To post to one of a node's routes for admins. It is sent only to a peer that has proved that name.
    Post {
        /// The node's name.
        node: &'a str,
        /// The route.
        path: &'a str,
    },
    /// To give the command that has these [words](AdminKey::sign_command).
    Command(&'a [&'a [u8]]),
}

/// The key pair of an admin's password.
#[derive(Clone)]
pub struct AdminKey(Arc<Ed25519KeyPair>);

impl AdminKey {
    /// The password that stands for a key with this random seed.
    pub fn password_of(seed: [u8; 16]) -> String {
        format!("{KEY_PREFIX}{}", hex::encode(seed))
    }

    /// Returns `None` for any other kind of password.
    pub fn of(password: &[u8]) -> Option<AdminKey> {
        let seed: [u8; 16] = hex::FromHex::from_hex(password.strip_prefix(KEY_PREFIX.as_bytes())?).ok()?;
        Ed25519KeyPair::from_seed_unchecked(&secure_hash::<32>(&seed)).ok().map(|pair| AdminKey(pair.into()))
    }

    /// The password with which Liana's commands log in.
    pub fn command_password(&self) -> String {
        format!("{COMMAND_PREFIX}{}", hex::encode(self.0.public_key()))
    }

    /// The command password, followed by a signature. It logs in as well.
    pub fn sign(&self, purpose: Purpose) -> String {
        self.command_password() + &hex::encode(self.0.sign(&secure_hash::<32>(&purpose)))
    }
}

/// The text by whose digest the file of users knows a password.
pub(super) fn identity_of(password: &[u8]) -> Vec<u8> {
    match AdminKey::of(password) {
        Some(key) => key.command_password().into(),
        None => split_signature(password).map_or(password, |(unsigned, _)| unsigned).into(),
    }
}

/// Returns `None` unless it is a command password.
fn split_signature(password: &[u8]) -> Option<(&[u8], &[u8])> {
    password
        .split_at_checked(COMMAND_PASSWORD_BYTES)
        .filter(|_| password.starts_with(COMMAND_PREFIX.as_bytes()))
}

impl Purpose<'_> {
    /// Whether the password, which must be known to be an admin's, is enough for this.
    pub fn is_allowed_by(self, password: &[u8]) -> bool {
        let Some((unsigned, signature)) = split_signature(password) else { return true };
        let [key, signature] =
            [&unsigned[COMMAND_PREFIX.len()..], signature].map(|it| hex::decode(it).unwrap_or_default());
        UnparsedPublicKey::new(&ED25519, key).verify(&secure_hash::<32>(&self), &signature).is_ok()
    }
}
