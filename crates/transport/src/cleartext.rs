//! No secret crosses a network unencrypted. Whoever sends or takes one asks here first.

use std::{env, net::IpAddr, sync::LazyLock};

use reqwest::Url;
use veilpay_protocol::Network;

// Off by default. Gain: nodes need no certificates. TLS's cost in time was not measured. Why off: anyone on the
// path could then use a node's credential, the replicas' secret or a NATS login. Turn on: when the network is
// encrypted below HTTP, as by WireGuard, or for a benchmark with throwaway keys. See
// journal/bugs/secrets-in-the-clear.md.
static IS_NETWORK_TRUSTED: LazyLock<bool> =
    LazyLock::new(|| env::var_os("VEILPAY_TRUSTED_NETWORK").is_some_and(|value| value == "1"));

/// A secret would have left the machine unencrypted.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "{secret} would cross the network to {host} unencrypted; use TLS, \
     or set VEILPAY_TRUSTED_NETWORK=1 if the network itself is encrypted"
)]
pub struct Exposed {
    secret: &'static str,
    host: String,
}

/// Fails unless `url` has TLS or stays on this machine.
pub fn check(url: &Url, secret: &'static str) -> Result<(), Exposed> {
    if is_on_this_machine(url) || matches!(url.scheme(), "https" | "wss" | "tls") || *IS_NETWORK_TRUSTED {
        return Ok(());
    }
    Err(Exposed { secret, host: url.host_str().unwrap_or_default().into() })
}

/// Whether `url` stays on this machine. Of all names only `localhost` does, since DNS is not trusted.
pub fn is_on_this_machine(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    let is_loopback = |ip: IpAddr| ip.to_canonical().is_loopback();
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(is_loopback)
}

/// [`check`]s every URL to which nodes send their credentials. One that does not parse is never called.
pub fn check_committees(network: &Network) -> Result<(), Exposed> {
    let operators = network.operators.iter().map(|node| &node.url);
    let urls = operators.chain(network.key_nodes.iter().map(|node| &node.url));
    urls.filter_map(|url| url.parse().ok()).try_for_each(|url| check(&url, "nodes' credentials"))
}

/// Whether this is a URL to which a node may send its credentials.
pub fn is_safe_for_credentials(url: &str) -> bool {
    url.parse().is_ok_and(|url| check(&url, "nodes' credentials").is_ok())
}

/// Whether a connection with this address may carry a secret without TLS.
pub fn is_private_link(other_end: IpAddr) -> bool {
    other_end.to_canonical().is_loopback() || *IS_NETWORK_TRUSTED
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_goes_only_over_tls_or_loopback() {
        let passes = |url: &str| check(&url.parse().unwrap(), "it").is_ok();
        for url in [
            "https://example.com",
            "tls://192.0.2.1:4222",
            "http://localhost:1",
            "http://127.9.9.9",
            "nats://127.0.0.1:4222",
            "http://[::1]:1",
            "http://[::ffff:127.0.0.1]",
        ] {
            assert!(passes(url), "{url}");
        }
        for url in [
            "http://example.com",
            "HTTP://192.0.2.1",
            "http://10.0.0.1",
            "http://0.0.0.0",
            "nats://192.0.2.1:4222",
            "http://[2001:db8::1]",
            "http://localhost.example.com",
            "http://127.0.0.1.example.com",
            "http://127.0.0.1@example.com",
            "http://example.com/https://localhost",
        ] {
            assert!(!passes(url), "{url}");
        }
    }

    #[test]
    fn a_refusal_does_not_repeat_a_password() {
        let refusal = check(&"http://me:hunter2@example.com/key".parse().unwrap(), "it").unwrap_err();
        assert!(!refusal.to_string().contains("hunter2") && refusal.to_string().contains("example.com"));
    }
}
