//! A node's keys, which can be replaced while the node runs.

use std::sync::Arc;

use anyhow::Result;
use tokio::sync::watch;

use crate::identity::{Clock, Identity};
use crate::key_folder::KeyFolder;

/// Holds the [`Identity`] that a node uses now. A reload replaces the whole identity, or nothing of it.
#[derive(Debug)]
pub struct Keyring {
    folder: KeyFolder,
    node: String,
    clock: Clock,
    current: watch::Sender<Arc<Identity>>,
}

/// One thread's copy of a keyring's identity. Looking for a newer one costs one atomic load.
#[derive(Debug)]
pub struct KeyWatch {
    receiver: watch::Receiver<Arc<Identity>>,
    identity: Arc<Identity>,
}

impl Keyring {
    /// Loads the node's files for the first time.
    pub fn open(folder: &KeyFolder, node: &str, clock: Clock) -> Result<Arc<Keyring>> {
        let current = watch::Sender::new(Arc::new(Identity::load_with_clock(folder, node, clock)?));
        Ok(Arc::new(Keyring { folder: folder.clone(), node: node.into(), clock, current }))
    }

    /// The name in the node's certificate.
    pub fn node(&self) -> &str {
        &self.node
    }

    /// The identity that was loaded last.
    pub fn current(&self) -> Arc<Identity> {
        self.current.borrow().clone()
    }

    /// Starts to follow the reloads.
    pub fn watch(&self) -> KeyWatch {
        let mut receiver = self.current.subscribe();
        let identity = receiver.borrow_and_update().clone();
        KeyWatch { receiver, identity }
    }

    /// Reads the files of a process's nodes again. If any file is bad, every keyring stays as it was.
    pub fn reload_all(keyrings: &[Arc<Keyring>]) -> Result<()> {
        let loaded = keyrings
            .iter()
            .map(|keyring| Identity::load_with_clock(&keyring.folder, &keyring.node, keyring.clock));
        for (keyring, identity) in keyrings.iter().zip(loaded.collect::<Result<Vec<_>>>()?) {
            keyring.current.send_replace(Arc::new(identity));
        }
        Ok(())
    }
}

impl KeyWatch {
    /// The identity as of the last [`KeyWatch::refresh`].
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Takes the new identity, and returns it, if there has been a reload since the last call.
    #[inline]
    pub fn refresh(&mut self) -> Option<Arc<Identity>> {
        if !self.receiver.has_changed().unwrap_or(false) {
            return None;
        }
        self.identity = self.receiver.borrow_and_update().clone();
        Some(self.identity.clone())
    }

    /// Waits for the next reload, and takes the new identity.
    pub async fn reloaded(&mut self) {
        if self.receiver.changed().await.is_err() {
            std::future::pending().await
        }
        self.identity = self.receiver.borrow_and_update().clone();
    }
}
