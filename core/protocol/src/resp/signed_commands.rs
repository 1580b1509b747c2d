//! Which of an admin's commands take a signature, and what it covers.
//!
//! A `liana` command signs the words that it sends to a follower. The leader gets only the operation that the follower has made of
//! them, so it puts that into words again. The two halves must agree, and the test below holds them together.
//!
//! Commands that only look at a shard take no signature, since a follower's key can read the whole graph anyway.

use liana_model::cluster::Topology;
use liana_model::command::{AdminCommand, Fence, Operation};
use liana_model::format::Format;
use liana_model::load::{Load, LoadCommand};
use liana_model::once::secure_hash;

use super::{AdminKey, Purpose};

/// Stands for a config in the signature of its successor, so that a follower cannot have an admin edit a false one.
pub fn config_digest(config: &Topology) -> [u8; 32] {
    let mut spec = config.spec().clone();
    // A node may have its config from a file, which was written before the commit. The catalog checks the position itself.
    spec.changes.iter_mut().for_each(|changes| changes.committed_at = None);
    // JSON may change the last digit of a long fraction.
    spec.rtt_ms.iter_mut().flatten().for_each(|millis| *millis = millis.round());
    secure_hash(&serde_json::to_vec(&spec).expect("a cluster config always encodes"))
}

impl AdminKey {
    /// The password with which to send these words, if the command password is not enough. From format 14 on, the words
    /// of `CONFIG.SET` must be followed by the [digest](config_digest) of the config that was edited, which is not sent.
    pub fn sign_command(&self, words: &[&[u8]]) -> Option<String> {
        let purpose = match words {
            [b"CONFIG.SET", next] => Purpose::Config(next),
            [b"SHARD.RESERVE" | b"SHARD.OPENCUT", _, b"0"] | [b"SHARD.LOAD", _, _, b"STATUS"] => return None,
            // The link types are named here, and a leader gets only their numbers.
            [b"SHARD.LOAD", _, _, b"CLOSE", _, ..] => Purpose::Command(&words[..5]),
            [b"CONFIG.SET" | b"LINK.DEFINE", ..]
            | [b"SHARD.RESERVE" | b"SHARD.OPENCUT" | b"SHARD.PAUSE" | b"SHARD.FENCE" | b"SHARD.LOAD", ..] => {
                Purpose::Command(words)
            }
            _ => return None,
        };
        Some(self.sign(purpose))
    }
}

/// Whether the password, which must be known to be an admin's, is enough for the operation.
pub(crate) fn is_allowed(operation: &Operation, password: &[u8], present: &Topology) -> bool {
    let allows = |words: &[&[u8]]| Purpose::Command(words).is_allowed_by(password);
    // The previous release's commands sign nothing but the new config.
    if present.format() < Format::BOUNDED {
        let Operation::Reconfigure { config } = operation else { return true };
        return Purpose::Config(config).is_allowed_by(password);
    }
    // No word of these has a space, which the validation of names ensures.
    let allows_text = |text: String, data: Option<&[u8]>| {
        allows(&Vec::from_iter(text.split(' ').map(str::as_bytes).chain(data)))
    };
    let define = |name: &str, inverse: &Option<String>| match inverse {
        Some(inverse) => format!("LINK.DEFINE {name} INVERSE {inverse}"),
        None => format!("LINK.DEFINE {name}"),
    };
    let text = match operation {
        Operation::Reconfigure { config } => {
            return allows(&[b"CONFIG.SET", config, &config_digest(present)]);
        }
        Operation::Define { name, inverse } => define(name, inverse),
        Operation::DefineLost { name, inverse, number } => {
            format!("{} NUMBER {number}", define(name, inverse))
        }
        Operation::AdminCommand { shard, admin_command } => match admin_command {
            AdminCommand::ReserveIds(id @ 1..) => format!("SHARD.RESERVE {shard} {id}"),
            AdminCommand::OpenCut(number @ 1..) => format!("SHARD.OPENCUT {shard} {number}"),
            AdminCommand::Pause(millis) => format!("SHARD.PAUSE {shard} {millis}"),
            AdminCommand::RaiseFence(Fence { name, number }) => {
                format!("SHARD.FENCE {shard} {name} {number}")
            }
            AdminCommand::ReserveIds(0)
            | AdminCommand::OpenCut(0)
            | AdminCommand::OpenReadView
            | AdminCommand::DrainOutbox(_)
            | AdminCommand::CheckArrived(_)
            | AdminCommand::WatchLink(..)
            | AdminCommand::ReadCut { .. }
            | AdminCommand::History
            | AdminCommand::Settle
            | AdminCommand::ReadSurvivor(..)
            | AdminCommand::ReadLinkVersion(..) => return true,
        },
        Operation::Load(Load { shard, number, command }) => {
            let (step, chunk) = match command {
                LoadCommand::Status => return true,
                LoadCommand::Begin(fingerprint) => (format!("BEGIN {fingerprint}"), None),
                LoadCommand::Stage(index, chunk) => (format!("STAGE {index}"), Some(&chunk[..])),
                LoadCommand::Close { chunks, .. } => (format!("CLOSE {chunks}"), None),
                LoadCommand::Advance(bytes) => (format!("ADVANCE {bytes}"), None),
                LoadCommand::Commit => ("COMMIT".into(), None),
                LoadCommand::Open => ("OPEN".into(), None),
                LoadCommand::Abandon => ("ABANDON".into(), None),
            };
            return allows_text(format!("SHARD.LOAD {shard} {number} {step}"), chunk);
        }
        _ => return true,
    };
    allows_text(text, None)
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;

    fn operations() -> Vec<(&'static str, Operation)> {
        let on = |shard, admin_command| Operation::AdminCommand { shard, admin_command };
        let load = |command| Operation::Load(Load { shard: 1, number: 7, command });
        let (name, inverse) = (|| "likes".to_owned(), || Some("fans".to_owned()));
        vec![
            ("LINK.DEFINE likes", Operation::Define { name: name(), inverse: None }),
            ("LINK.DEFINE likes INVERSE fans", Operation::Define { name: name(), inverse: inverse() }),
            (
                "LINK.DEFINE likes INVERSE fans NUMBER 3",
                Operation::DefineLost { name: name(), inverse: inverse(), number: 3 },
            ),
            ("SHARD.RESERVE 1 9", on(1, AdminCommand::ReserveIds(9))),
            ("SHARD.RESERVE 0 9", on(0, AdminCommand::ReserveIds(9))),
            ("SHARD.OPENCUT 1 9", on(1, AdminCommand::OpenCut(9))),
            ("SHARD.PAUSE 1 9", on(1, AdminCommand::Pause(9))),
            ("SHARD.FENCE 1 8 9", on(1, AdminCommand::RaiseFence(Fence { name: 8, number: 9 }))),
            ("SHARD.LOAD 1 7 BEGIN 9", load(LoadCommand::Begin(9))),
            ("SHARD.LOAD 1 7 STAGE 9 rows", load(LoadCommand::Stage(9, b"rows".to_vec().into()))),
            ("SHARD.LOAD 1 7 STAGE 9 lies", load(LoadCommand::Stage(9, b"lies".to_vec().into()))),
            ("SHARD.LOAD 1 7 CLOSE 9 likes", load(LoadCommand::Close { chunks: 9, types: Vec::new() })),
            ("SHARD.LOAD 1 7 ADVANCE 9", load(LoadCommand::Advance(9))),
            ("SHARD.LOAD 1 7 COMMIT", load(LoadCommand::Commit)),
            ("SHARD.LOAD 1 7 OPEN", load(LoadCommand::Open)),
            ("SHARD.LOAD 1 7 ABANDON", load(LoadCommand::Abandon)),
        ]
    }

    #[test]
    fn a_signature_allows_its_own_command_and_no_other() {
        let password = AdminKey::password_of([1; 16]);
        let key = AdminKey::of(password.as_bytes()).unwrap();
        let [earlier, config] = [Format::EXACT, Format::BOUNDED].map(|format| {
            Topology::new(ClusterSpec { format, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) }).unwrap()
        });
        for (text, own) in operations() {
            let signed = key.sign_command(&Vec::from_iter(text.split(' ').map(str::as_bytes))).unwrap();
            for (other, operation) in operations() {
                assert_eq!(
                    is_allowed(&operation, signed.as_bytes(), &config),
                    text == other,
                    "{text}: {other}"
                );
            }
            assert!(is_allowed(&own, password.as_bytes(), &config));
            assert!(!is_allowed(&own, key.command_password().as_bytes(), &config));
            assert!(is_allowed(&own, key.command_password().as_bytes(), &earlier));
        }
    }
}
