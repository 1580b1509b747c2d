//! Opens TLS connections that obey revocation lists, which the `redis` crate has no option for.

use std::cmp::Reverse;
use std::error::Error;
use std::io;
use std::sync::Arc;

use futures_util::future::select_ok;
use redis::aio::MultiplexedConnection;
use redis::{AsyncConnectionConfig, ConnectionAddr, ConnectionInfo, RedisResult};
use rustls::client::WebPkiServerVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;

/// Begins each line of a cluster's `ca.pem` that holds a revocation list, as hexadecimal DER.
const LIST_LABEL: &str = "Revocation list: ";

#[derive(Clone)]
pub struct Connector(TlsConnector);

/// The task that reads and writes a connection's socket. It ends when this is dropped.
pub type Driver = JoinSet<()>;

impl Connector {
    /// Takes the authorities, and any lists besides those that they carry, in PEM. Returns `None` if there is no list.
    pub fn new(authorities: &[u8], more_lists: Option<&[u8]>) -> Result<Option<Connector>, Box<dyn Error>> {
        let lists = all_lists(authorities, more_lists)?;
        if lists.is_empty() {
            return Ok(None);
        }
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(authorities) {
            roots.add(certificate?)?;
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        // During a rotation, a new authority may come before its list does.
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone())
            .with_crls(lists)
            .allow_unknown_revocation_status()
            .build()?;
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_webpki_verifier(verifier)
            .with_no_client_auth();
        Ok(Some(Connector(Arc::new(config).into())))
    }

    pub async fn connect(
        &self,
        info: &ConnectionInfo,
        config: AsyncConnectionConfig,
    ) -> RedisResult<(MultiplexedConnection, Driver)> {
        let ConnectionAddr::TcpTls { host, port, .. } = info.addr() else {
            unreachable!("an authority turns TLS on")
        };
        let name = ServerName::try_from(host.clone()).map_err(io::Error::other)?;
        // One of a name's addresses may drop packets, so this dials them all at once, as the `redis` crate does.
        let addresses = Vec::from_iter(lookup_host((host.as_str(), *port)).await?);
        if addresses.is_empty() {
            return Err(io::Error::other("the name has no address").into());
        }
        let (socket, _) = select_ok(addresses.into_iter().map(TcpStream::connect).map(Box::pin)).await?;
        socket.set_nodelay(true)?;
        socket.set_zero_linger()?;
        let stream = self.0.connect(name, socket).await?;
        let (connection, drive) =
            MultiplexedConnection::new_with_config(info.redis_settings(), stream, config).await?;
        let mut driver = Driver::new();
        driver.spawn(drive);
        Ok((connection, driver))
    }
}

fn all_lists(
    authorities: &[u8],
    more: Option<&[u8]>,
) -> Result<Vec<CertificateRevocationListDer<'static>>, Box<dyn Error>> {
    let mut lists = CertificateRevocationListDer::pem_slice_iter(more.unwrap_or_default())
        .collect::<Result<Vec<_>, _>>()?;
    // An empty file is what an interrupted copy leaves.
    if more.is_some() && lists.is_empty() {
        return Err("there is no list".into());
    }
    for line in String::from_utf8_lossy(authorities).lines() {
        if let Some(list) = line.trim().strip_prefix(LIST_LABEL) {
            lists.push(hex::decode(list)?.into());
        }
    }
    // Only an authority's first list is consulted. A list only grows, so the longest is the newest.
    lists.sort_by_key(|list| Reverse(list.len()));
    Ok(lists)
}
