//! Holds SIGINT, SIGTERM and SIGHUP back while an undo may have a link to delete again.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use futures_util::FutureExt;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinHandle;

use crate::bulk::HANDLES_SIGNALS;
use crate::terminal::{hangup, say};

/// While it exists, the first signal only asks the command to stop. A second one ends the process, since the cluster may not answer.
pub struct Interruption {
    is_asked: Arc<AtomicBool>,
    listener: JoinHandle<()>,
}

impl Interruption {
    pub fn defer() -> Result<Interruption> {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mut hangup = Box::pin(hangup()?.fuse());
        HANDLES_SIGNALS.store(true, Relaxed);
        let is_asked = Arc::new(AtomicBool::new(false));
        let asked = is_asked.clone();
        let listener = tokio::spawn(async move {
            loop {
                let is_hangup = tokio::select! {
                    _ = interrupt.recv() => false,
                    _ = terminate.recv() => false,
                    () = &mut hangup => true,
                };
                // Closing the terminal is no request to stop at once.
                if asked.swap(true, Relaxed) && !is_hangup {
                    say("error: the undo has stopped; run it again: interrupted again");
                    std::process::exit(1);
                }
                say("Interrupted. Finishing the writes under way; a second signal stops at once");
            }
        });
        Ok(Interruption { is_asked, listener })
    }

    pub fn is_asked(&self) -> bool {
        self.is_asked.load(Relaxed)
    }
}

impl Drop for Interruption {
    fn drop(&mut self) {
        // A command that has been asked to stop is about to say so, and must still heed a second signal.
        if !self.is_asked() {
            HANDLES_SIGNALS.store(false, Relaxed);
            self.listener.abort();
        }
    }
}
