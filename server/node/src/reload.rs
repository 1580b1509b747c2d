//! Reloads the node's keys on SIGHUP.
//!
//! The files are read on a thread of their own, so a slow disk delays no request. Each event loop then notices the new
//! keys at the start of its next iteration.

use std::io;
use std::sync::Arc;

use liana_security::Keyring;
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;

use crate::metrics::Metrics;

/// Catches SIGHUP, which would otherwise end the process.
pub struct ReloadSignal(Signals);

impl ReloadSignal {
    /// Call this before the keys are first read. A signal that comes while the node starts is then acted on later.
    pub fn listen() -> io::Result<ReloadSignal> {
        Signals::new([SIGHUP]).map(ReloadSignal)
    }

    /// Reloads the keyrings on each signal, for as long as the process runs.
    pub fn reload_in_background(
        mut self,
        keyrings: Vec<Arc<Keyring>>,
        metrics: Arc<Metrics>,
    ) -> io::Result<()> {
        metrics.security.note_keys(&keyrings, None);
        let thread = std::thread::Builder::new().name("reload".into());
        thread.spawn(move || self.0.forever().for_each(|_| reload(&keyrings, &metrics))).map(drop)
    }
}

fn reload(keyrings: &[Arc<Keyring>], metrics: &Metrics) {
    let Some(first) = keyrings.first() else {
        return tracing::info!("got SIGHUP, and has no keys to reload");
    };
    let error = Keyring::reload_all(keyrings).err().map(|error| format!("{error:#}"));
    metrics.security.note_keys(keyrings, error.clone());
    let keys = &first.current().report;
    match error {
        Some(error) => tracing::error!("cannot reload the keys, so the earlier ones stay in use: {error}"),
        None => tracing::info!(
            trusts = keys.trusts.join(", "),
            signed_by = keys.signed_by,
            revoked = keys.revoked,
            users = keys.users_digest,
            "reloaded the keys"
        ),
    }
}
