//! `liana keys`: changes the users and the certificates in a cluster's key folder.
//!
//! A new password goes to standard output, for a script to capture. Each command also says what the operator must do
//! next, because none of them talks to a node.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use liana_model::cluster::ClusterSpec;
use liana_model::name;
use liana_protocol::resp::Access;

use crate::key_folder::{DEFAULT_VALIDITY, KeyFolder, Revoke};

const SECONDS_PER_DAY: u64 = 24 * 3600;
const SPREAD_USERS: &str = "Copy users.toml to every node, leaders too, and send each SIGHUP.";
const SPREAD_CERTIFICATES: &str = "Copy each NODE.node to its node, and send that node SIGHUP.";

/// The arguments of `liana keys`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The key folder that `liana init` created
    #[arg(long, value_name = "DIR", default_value = "cluster.keys", global = true)]
    keys: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Add a user, or replace one and all of its passwords, and print its new password
    User {
        /// The user's name
        name: String,
        /// `read` may only read, `write` may also write, and `admin` may also manage the cluster
        #[arg(long, value_name = "read|write|admin", value_parser = parse_role)]
        role: Access,
    },
    /// Remove a user. A node that reloads its keys then closes the user's connections
    RemoveUser {
        /// The user's name
        name: String,
    },
    /// Rotate a user's password
    #[command(subcommand)]
    Password(PasswordStep),
    /// Make a new certificate for one node: one that was added, whose host has changed, or whose key has leaked
    Node {
        /// The node's name
        name: String,
        /// A cluster file that lists the node
        #[arg(long, value_name = "FILE", default_value = "cluster.toml")]
        cluster: PathBuf,
        #[command(flatten)]
        validity: Validity,
    },
    /// Make a new certificate for every node that is not revoked
    Renew(Validity),
    /// Revoke a node's certificates. A node that reloads its keys then closes the connections that use them
    Revoke {
        /// The node's name
        name: String,
        /// Keep the node's newest certificate valid
        #[arg(long)]
        superseded: bool,
    },
    /// Rotate the certificate authority
    #[command(subcommand)]
    Ca(AuthorityStep),
}

#[derive(Debug, clap::Subcommand)]
enum PasswordStep {
    /// Step 1: give the user a second password, and print it
    Add {
        /// The user's name
        user: String,
    },
    /// Step 2: remove all of the user's passwords but the newest
    Retire {
        /// The user's name
        user: String,
    },
}

#[derive(Debug, clap::Subcommand)]
enum AuthorityStep {
    /// Step 1: add a new authority to ca.pem
    Add,
    /// Step 2: give every node a certificate from the new authority
    Switch(Validity),
    /// Step 3: remove the old authority from ca.pem, and delete its key
    Retire,
}

#[derive(Debug, clap::Args)]
struct Validity {
    /// How long a new certificate lasts
    #[arg(long, value_name = "N", default_value_t = DEFAULT_VALIDITY.as_secs() / SECONDS_PER_DAY, value_parser = clap::value_parser!(u64).range(1..=3650))]
    days: u64,
}

impl Validity {
    fn duration(&self) -> Duration {
        Duration::from_secs(self.days * SECONDS_PER_DAY)
    }
}

fn parse_role(word: &str) -> Result<Access, &'static str> {
    Access::ALL.into_iter().find(|role| role.as_str() == word).ok_or("it must be read, write or admin")
}

/// Changes the key folder, and prints what was done.
pub fn run(Args { keys, action }: Args) -> Result<()> {
    let folder = KeyFolder(keys);
    match action {
        Action::User { name, role } => {
            ensure!(name::parse(name.as_bytes()).is_some(), "a user's name must be {}", name::RULE);
            print_password(&folder.set_user(&name, role)?, SPREAD_USERS);
        }
        Action::RemoveUser { name } => {
            folder.remove_user(&name)?;
            println!("Removed {name}. {SPREAD_USERS}");
        }
        Action::Password(PasswordStep::Add { user }) => {
            let next = format!(
                "{SPREAD_USERS} Move the clients to this password, and then run: liana keys password retire {user}"
            );
            print_password(&folder.add_password(&user)?, &next);
        }
        Action::Password(PasswordStep::Retire { user }) => {
            println!(
                "Retired {} of the passwords of {user}. {SPREAD_USERS}",
                folder.retire_passwords(&user)?
            );
        }
        Action::Node { name, cluster, validity } => certify(&folder, &name, &cluster, validity.duration())?,
        Action::Renew(validity) => {
            println!("Renewed {}.\n{SPREAD_CERTIFICATES}", folder.renew(validity.duration())?.join(", "));
        }
        Action::Revoke { name, superseded } => {
            let count = folder.revoke(&name, if superseded { Revoke::Superseded } else { Revoke::All })?;
            println!(
                "Revoked {count} of the certificates of {name}. Copy ca.pem and ca.crl to every node, and send each SIGHUP.\n\
                 Give the new ca.pem to every client, which accepts the revoked certificates until then."
            );
        }
        Action::Ca(step) => rotate_authority(&folder, step)?,
    }
    Ok(())
}

/// A script that captures both outputs must get the password alone, so only a terminal gets the advice.
fn print_password(password: &str, next_step: &str) {
    println!("{password}");
    if std::io::stderr().is_terminal() {
        eprintln!("{next_step}");
    }
}

fn certify(folder: &KeyFolder, name: &str, file: &Path, validity: Duration) -> Result<()> {
    let read = || -> Result<ClusterSpec> { Ok(toml::from_str(&std::fs::read_to_string(file)?)?) };
    let cluster = read().with_context(|| format!("the cluster file {}", file.display()))?;
    let node = cluster.nodes.iter().find(|node| node.name == name);
    let node = node.with_context(|| {
        let file = file.display();
        format!(
            "there is no node '{name}' in {file}; if it was added later, name a newer file with --cluster, \
             such as one from `liana reconfigure file`"
        )
    })?;
    folder.certify(node, validity)?;
    println!(
        "Wrote {}. Copy it to that node, and send the node SIGHUP if it is running.",
        folder.node(name).display()
    );
    Ok(())
}

fn rotate_authority(folder: &KeyFolder, step: AuthorityStep) -> Result<()> {
    match step {
        AuthorityStep::Add => {
            println!("Added {} to ca.pem.", folder.add_authority()?);
            println!(
                "Copy ca.pem and ca.crl to every node, and send each SIGHUP. Give ca.pem to every client."
            );
            println!("When `liana status --keys` shows that every node trusts it, run: liana keys ca switch");
        }
        AuthorityStep::Switch(validity) => {
            println!(
                "Renewed {}.\n{SPREAD_CERTIFICATES}",
                folder.switch_authority(validity.duration())?.join(", ")
            );
            println!(
                "When `liana status --keys` shows that the new authority has signed for every node, run: liana keys ca retire"
            );
        }
        AuthorityStep::Retire => {
            println!("Removed {} from ca.pem, and deleted its key.", folder.retire_authority()?);
            println!(
                "Copy ca.pem and ca.crl to every node, and send each SIGHUP. Give ca.pem to every client."
            );
        }
    }
    Ok(())
}
