//! `liana keys`: adds a user or a node's certificate to a cluster's key folder.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use liana_model::cluster::ClusterSpec;
use liana_model::name;
use liana_protocol::resp::Access;

use crate::key_folder::KeyFolder;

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
    /// Make a certificate for a node that was added to the cluster, or whose host has changed
    Node {
        /// The node's name
        name: String,
        /// A cluster file that lists the node
        #[arg(long, value_name = "FILE", default_value = "cluster.toml")]
        cluster: PathBuf,
    },
    /// Add a user, or replace one, and print its new password. Nodes read the users when they start
    User {
        /// The user's name
        name: String,
        /// `read` may only read, `write` may also write, and `admin` may also manage the cluster
        #[arg(long, value_name = "read|write|admin", value_parser = parse_role)]
        role: Access,
    },
}

fn parse_role(word: &str) -> Result<Access, &'static str> {
    Access::ALL.into_iter().find(|role| role.as_str() == word).ok_or("it must be read, write or admin")
}

/// Adds the certificate or the user, and prints the file's path or the new password.
pub fn run(Args { keys, action }: Args) -> Result<()> {
    let folder = KeyFolder(keys);
    match action {
        Action::Node { name, cluster: file } => {
            let read = || -> Result<ClusterSpec> { Ok(toml::from_str(&std::fs::read_to_string(&file)?)?) };
            let cluster = read().with_context(|| format!("the cluster file {}", file.display()))?;
            let node = cluster.nodes.iter().find(|node| node.name == name);
            folder.certify(
                &cluster,
                node.with_context(|| format!("there is no node '{name}' in {}", file.display()))?,
            )?;
            println!("Wrote {}", folder.node(&name).display());
        }
        Action::User { name, role } => {
            ensure!(name::parse(name.as_bytes()).is_some(), "a user's name must be {}", name::RULE);
            println!("{}", folder.set_user(&name, role)?);
        }
    }
    Ok(())
}
