//! Keeps each connection's certificate current, and ends the connections whose certificate is no longer trusted.
//!
//! After a reload, a node presents its certificate on every open connection. So when its earlier certificate is revoked
//! later, or that certificate's authority is retired, the connection stays and no request in flight fails.

use std::io;

use anyhow::{Context, Result};
use liana_protocol::peer::{CertificateProof, Connections, Message};
use liana_security::{Identity, KeyWatch};

use super::Mesh;
use super::connection::Connection;

impl Mesh {
    /// Acts on a reload of the keys, if there has been one.
    pub(super) fn refresh_keys(&mut self) {
        let Some(identity) = self.keys.as_mut().and_then(KeyWatch::refresh) else { return };
        self.owes_proofs = true;
        let mut distrusted = Vec::new();
        for (key, connection) in &mut self.connections {
            connection.owes_proof = true;
            if connection.is_established
                && let Err(reason) = connection.check_trust(&identity)
            {
                distrusted.push((key, reason));
            }
        }
        distrusted.into_iter().for_each(|(key, reason)| self.close(key, &reason.to_string()));
    }

    /// Presents this node's certificate on the established connections that were opened before the last reload.
    pub(super) fn send_proofs(&mut self, outgoing: &mut Connections) {
        let Some(keys) = &self.keys else { return };
        self.owes_proofs = false;
        for (_, connection) in self.connections.iter_mut().filter(|(_, connection)| connection.owes_proof) {
            if let Some(peer) = connection.established_peer()
                && let Some(Ok(proof)) = connection.socket.tls().map(|tls| keys.identity().prove(tls))
            {
                outgoing.send(peer, &Message::Certificate(Box::new(proof)));
                connection.owes_proof = false;
            }
        }
    }

    /// Takes the certificate that the peer has just presented, if it has.
    pub(super) fn check_proof(&mut self, key: usize) -> io::Result<()> {
        let connection = &mut self.connections[key];
        let (Some(proof), Some(peer), Some(keys)) = (connection.proof.take(), connection.peer, &self.keys)
        else {
            return Ok(());
        };
        let name = self.topology.node(peer).name.clone();
        connection
            .adopt_certificate(&proof, &name, keys.identity())
            .map_err(|reason| self.refuse(format!("{name}: {reason}")))
    }
}

impl Connection {
    /// The connection is good while either the certificate that it has relied on so far, or the one that the peer has
    /// presented since, is trusted. The peer may be a step ahead of this node in the rotation of the authority.
    pub fn check_trust(&mut self, identity: &Identity) -> Result<()> {
        if let Some(newer) = self.newer_certificate.take_if(|newer| identity.still_trusts(newer).is_ok()) {
            self.certificate = Some(newer);
            return Ok(());
        }
        let from_handshake = || self.socket.tls()?.peer_certificates()?.first();
        identity
            .still_trusts(self.certificate.as_ref().or_else(from_handshake).context("it has no certificate")?)
    }

    fn adopt_certificate(&mut self, proof: &CertificateProof, peer: &str, identity: &Identity) -> Result<()> {
        let tls = self.socket.tls().context("it does not use TLS")?;
        self.newer_certificate = Some(liana_security::check_proof(proof, tls, peer)?);
        self.check_trust(identity)
    }
}
