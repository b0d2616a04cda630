//! TLS between parties. Messages are signed or sealed anyway; TLS hides who asks for what.

use std::{
    path::Path,
    sync::{Arc, LazyLock, OnceLock},
};

use anyhow::{Context as _, Result, ensure};
use parking_lot::Mutex;
use rustls::{
    ClientConfig, RootCertStore,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, pem::PemObject},
};

/// Whom to trust is a property of the process, so that no client can be built without it.
static CLIENT: OnceLock<Arc<ClientConfig>> = OnceLock::new();
static ROOTS: LazyLock<Mutex<RootCertStore>> = LazyLock::new(|| Mutex::new(system_roots()));

/// Makes every client of this process trust the authorities in a PEM file, beside the system's and any that
/// were added before. It must be called before the first client is built.
pub fn trust(ca_file: &Path) -> Result<()> {
    let mut roots = ROOTS.lock();
    ensure!(CLIENT.get().is_none(), "the trusted authorities were already chosen");
    for certificate in read_certificates(ca_file)? {
        roots.add(certificate).with_context(|| format!("bad certificate in {}", ca_file.display()))?;
    }
    Ok(())
}

/// The configuration for outgoing connections. It offers no application protocol.
pub fn client_config() -> Arc<ClientConfig> {
    CLIENT.get_or_init(|| trusting(ROOTS.lock().clone())).clone()
}

/// HTTP/2 and HTTP/1.1, as ALPN names them.
pub fn application_protocols() -> Vec<Vec<u8>> {
    vec![b"h2".to_vec(), b"http/1.1".to_vec()]
}

fn trusting(roots: RootCertStore) -> Arc<ClientConfig> {
    // Somebody else's server may need P-384.
    let builder = ClientConfig::builder_with_provider(provider_with_groups(3))
        .with_safe_default_protocol_versions()
        .expect("ring supports the default protocol versions");
    Arc::new(builder.with_root_certificates(roots).with_no_client_auth())
}

fn system_roots() -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots
}

/// The certificates in a PEM file, of which there must be one at least.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
    Ok(certificates)
}

/// The cryptography of a server. With P-384, rustls would insist on that. No client sends a share for it unasked, so
/// every handshake would take another round trip.
pub fn provider() -> Arc<CryptoProvider> {
    provider_with_groups(2)
}

#[allow(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but so does the cipher that it would protect"
)]
fn provider_with_groups(count: usize) -> Arc<CryptoProvider> {
    let kx_groups =
        [ring::kx_group::X25519, ring::kx_group::SECP256R1, ring::kx_group::SECP384R1][..count].to_vec();
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}
