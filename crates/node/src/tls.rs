//! A server's certificate, which is renewed while it runs.

use std::{
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use rustls::{
    ServerConfig,
    pki_types::{PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use veilpay_transport::tls::{application_protocols, provider, read_certificates};
pub use veilpay_transport::tls::{client_config, trust};

use crate::TlsFiles;

const REREAD_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug)]
struct Certificate(Mutex<Arc<CertifiedKey>>);

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.lock().clone())
    }
}

pub(crate) fn server_config(files: &TlsFiles) -> Result<Arc<ServerConfig>> {
    let certificate = Arc::new(Certificate(Mutex::new(read(files)?)));
    let (files, renewed) = (files.clone(), Arc::downgrade(&certificate));
    thread::Builder::new().name("certificate".into()).spawn(move || renew(&files, &renewed))?;
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(certificate);
    config.alpn_protocols = application_protocols();
    Ok(Arc::new(config))
}

/// It has a thread of its own, so that no handshake waits for a disk. A renewal replaces the two files one after the
/// other, so a pair that cannot be used leaves the last one in place.
fn renew(files: &TlsFiles, certificate: &Weak<Certificate>) {
    let mut has_warned = false;
    loop {
        thread::sleep(REREAD_INTERVAL);
        let Some(certificate) = certificate.upgrade() else { return };
        match read(files) {
            Ok(pair) => (*certificate.0.lock(), has_warned) = (pair, false),
            Err(_) if has_warned => {}
            Err(error) => {
                tracing::warn!("keeping the last TLS certificate: {error:#}");
                has_warned = true;
            }
        }
    }
}

fn read(files: &TlsFiles) -> Result<Arc<CertifiedKey>> {
    let key = PrivateKeyDer::from_pem_file(&files.key)
        .with_context(|| format!("cannot read a private key from {}", files.key.display()))?;
    let pair = CertifiedKey::from_der(read_certificates(&files.certificate)?, key, &provider());
    Ok(Arc::new(pair.context("the TLS certificate and key do not belong together")?))
}
