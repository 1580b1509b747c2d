//! The state of the node's keys, and the counts of the logins and peers that it has refused.

use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use liana_health::KeysReport;
use liana_model::Millis;
use liana_security::Keyring;
use prometheus::{IntCounter, IntGauge, Registry};

use super::registry::register;
use crate::clock;
use crate::mutex::lock;

/// A stranger can cause failed logins at will, so they get at most one line of the log in this time.
const LOG_INTERVAL: Millis = 1000;

pub struct SecurityMetrics {
    certificate_expiry: IntGauge,
    authority_expiry: IntGauge,
    reload_failed: IntGauge,
    failed_logins: IntCounter,
    pub peers_refused: IntCounter,
    pub messages_forbidden: IntCounter,
    pub evicted: IntCounter,
    keys: Mutex<Option<KeysReport>>,
    /// No failed login is logged before this time.
    quiet_until: Mutex<Millis>,
}

impl SecurityMetrics {
    pub fn new(registry: &Registry) -> SecurityMetrics {
        let counter = |name: &str, help: &str| register(registry, IntCounter::new(name, help));
        let gauge = |name: &str, help: &str| register(registry, IntGauge::new(name, help));
        SecurityMetrics {
            certificate_expiry: gauge(
                "liana_certificate_expiry_timestamp_seconds",
                "When the node's certificate expires, or 0 if it has none",
            ),
            authority_expiry: gauge(
                "liana_ca_expiry_timestamp_seconds",
                "When the authority that signed the node's certificate expires, or 0 if there is none",
            ),
            reload_failed: gauge(
                "liana_keys_reload_failed",
                "1 if the last reload of the keys failed, so that the earlier keys are in use",
            ),
            failed_logins: counter(
                "liana_failed_logins_total",
                "Wrong passwords, over the Redis protocol and HTTP",
            ),
            peers_refused: counter(
                "liana_peers_refused_total",
                "Connections between nodes that were refused for their certificate or their greeting",
            ),
            messages_forbidden: counter(
                "liana_forbidden_messages_total",
                "Messages from followers that this leader refused, because they need a leader or an admin",
            ),
            evicted: counter(
                "liana_unauthenticated_evicted_total",
                "Connections that had not logged in, and were closed to make room for a new one",
            ),
            keys: Mutex::default(),
            quiet_until: Mutex::default(),
        }
    }

    /// Records the keys in use after a start or a reload. Of a standalone server's two certificates, the one that
    /// expires first is reported.
    pub fn note_keys(&self, keyrings: &[Arc<Keyring>], reload_error: Option<String>) {
        let reports = keyrings.iter().map(|keyring| keyring.current().report.clone());
        let Some(report) = reports.min_by_key(|report| report.certificate_expires) else { return };
        self.certificate_expiry.set(report.certificate_expires as i64);
        self.authority_expiry.set(report.authority_expires as i64);
        self.reload_failed.set(reload_error.is_some().into());
        *lock(&self.keys) = Some(KeysReport { reload_error, ..report });
    }

    pub fn keys_report(&self) -> Option<KeysReport> {
        lock(&self.keys).clone().map(|report| KeysReport { now: clock::now().wall_us / 1_000_000, ..report })
    }

    /// Counts and logs a wrong password. The user's name is left out, because people type passwords there by mistake.
    pub fn note_failed_login(&self, protocol: &str, from: Option<IpAddr>) {
        self.failed_logins.inc();
        let now = clock::now().steady;
        let mut quiet_until = lock(&self.quiet_until);
        if now >= *quiet_until {
            *quiet_until = now + LOG_INTERVAL;
            drop(quiet_until);
            tracing::warn!(
                from = from.map(tracing::field::display),
                protocol,
                total = self.failed_logins.get(),
                "failed login"
            );
        }
    }
}
