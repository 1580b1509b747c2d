//! The value of `--forget-after`, which `liana init`, `dev` and `reconfigure` share.

use std::str::FromStr;

use crate::reconfigure::parse_seconds;

/// How long a node must be away before it is forgotten, or `off`.
#[derive(Clone, Copy, Debug, Default)]
pub struct ForgetAfter {
    /// The time in seconds, unless the setting is off.
    pub seconds: Option<u32>,
}

impl FromStr for ForgetAfter {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<ForgetAfter> {
        Ok(ForgetAfter { seconds: (text != "off").then(|| parse_seconds(text)).transpose()? })
    }
}

impl ForgetAfter {
    /// Says what the setting gives up, if it is on.
    pub fn warn(self) {
        if self.seconds.is_some() {
            eprintln!(
                "warning: --forget-after trusts the other nodes' disks to be up to date. If they are rolled back while a forgotten \
                 node alone shows that, acknowledged writes will be lost. A shard also has fewer voters while one is forgotten"
            );
        }
    }
}
