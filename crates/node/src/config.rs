//! `node.toml`: what one party decides for itself. What all parties must agree on is in the network file.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::whole_file;

/// One node's configuration. In the file, paths are relative to the file's folder.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct NodeConfig {
    /// The network file.
    pub network: PathBuf,
    /// The identity key, the only thing that a node cannot rebuild.
    pub identity: PathBuf,
    /// A folder on another disk. With it a key node makes a fresh dealing key for each epoch, and keeps a copy there.
    /// Its stolen disk then holds no share of an epoch that ended over 30 days ago.
    pub backup: Option<PathBuf>,
    // Off by default. Gain: the identity key alone brings a key node back, with no second disk. Why off: that key then
    // opens the node's share of every epoch. Turn on: only on a network for trials. See
    // journal/bugs/identity-key-is-a-share.md.
    /// Lets a key node run without a `backup`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub decline_backup: bool,
    /// The data folder. It is created if it is missing.
    pub data: PathBuf,
    /// The node's one port.
    pub listen: SocketAddr,
    // Off by default. Gain: the node can join a committee, or move. Why off: a founder's URL is in the network
    // file, and registering one takes gas. Turn on: to join or to move. See journal/housekeeping.md.
    /// Where other nodes find this one, which it registers on the ledger. A member that the network file lists there
    /// needs none. With it, a node that has no seat waits for one.
    pub url: Option<String>,
    // A key node must set it, since its endpoint decides what it releases. For the others it is off by default.
    // Gain: the network file's endpoint cannot hold the party up, and has less to do. Not measured. Why off: it
    // needs an endpoint of the party's own. Turn on: whenever the party has one. See
    // journal/bugs/one-trusted-endpoint.md.
    /// This party's own ledger endpoints, with commas between them, in place of those in the network file.
    pub ledger: Option<String>,
    /// Threads for network IO. Roles run their heavy work on threads of their own.
    pub io_threads: Option<usize>,
    // Off by default. Gain: TLS to nodes whose certificates come from a private authority. Not measured. Why
    // off: each authority that is trusted can vouch for any host. Turn on: when the network has an authority
    // of its own. See journal/bugs/two-authorities.md.
    /// PEM certificates of authorities to trust beside the system's.
    pub ca: Option<PathBuf>,
    // Off by default. Gain: nodes on other machines can call this one, since they send their credentials only
    // over TLS. Its cost in time was not measured. Why off: it needs a certificate, and a proxy on the same
    // machine may end TLS instead. Turn on: whenever calls leave the machine and no proxy does that. See
    // journal/bugs/secrets-in-the-clear.md, and journal/bugs/caller-memory.md for memory under attack with TLS.
    /// Serve HTTPS instead of HTTP.
    pub tls: Option<TlsFiles>,
    /// What callers can make it hold.
    #[serde(default)]
    pub limits: Limits,
    /// The table named for the role, which only the role understands.
    #[serde(flatten)]
    pub roles: toml::Table,
}

/// A certificate chain and its private key, both PEM.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The chain, from the server's own certificate on.
    pub certificate: PathBuf,
    /// That certificate's private key.
    pub key: PathBuf,
}

/// What callers can make a server hold. At a limit, an address that holds far more than another loses connections.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Open connections, WebSockets included, or fewer if the process may not open so many files.
    /// A few more may wait for a place.
    pub connections: usize,
    /// Requests being answered, those that wait included. Further ones get status 503. It should exceed what a
    /// gateway's own bounds admit, which refuse by tenant and not by address.
    pub requests: usize,
    /// The largest body of a request.
    pub body_bytes: usize,
    /// The memory of all connections, requests and unsent replies. Beyond it, new requests get status 503.
    /// Unless it is set, it is 1 GiB, and 4 GiB at a gateway.
    pub buffered_bytes: Option<usize>,
    /// A connection that carries no request for this long is closed.
    pub idle_ms: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 16_384,
            requests: 1 << 19,
            body_bytes: 4 << 20,
            buffered_bytes: None,
            idle_ms: 60_000,
        }
    }
}

impl NodeConfig {
    /// The usual layout: the key and the data folder lie beside `node.toml`.
    pub fn new(network: impl Into<PathBuf>, listen: SocketAddr) -> Self {
        Self {
            network: network.into(),
            identity: "identity.key".into(),
            data: "data".into(),
            listen,
            url: None,
            backup: None,
            decline_backup: false,
            ledger: None,
            io_threads: None,
            ca: None,
            tls: None,
            limits: Limits::default(),
            roles: toml::Table::new(),
        }
    }

    /// A process that starts itself again sets this to its `url`, if it has seen that on the ledger.
    pub const REGISTERED_URL: &str = "VEILPAY_REGISTERED_URL";

    /// A node registers its `url` once. If it did at every change, it would undo a move to another machine.
    pub fn url_to_register(&self) -> Option<&String> {
        self.url.as_ref().filter(|&url| std::env::var(Self::REGISTERED_URL).ok().as_ref() != Some(url))
    }

    /// Reads the file as it is written, with its paths still relative.
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        toml::from_str(&text).with_context(|| format!("{} is not a node configuration", path.display()))
    }

    /// Reads the file for use by `role`. Any key that it does not know is taken for a typing mistake.
    pub fn load(path: &Path, role: &str) -> Result<Self> {
        let mut config = Self::read(path)?;
        for key in config.roles.keys() {
            ensure!(key == role, "{}: unknown setting `{key}` for the role {role}", path.display());
        }
        ensure!(config.io_threads != Some(0), "{}: io_threads must be at least 1", path.display());

        let folder = path.parent().unwrap_or(Path::new(""));
        let tls = config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        let always = [&mut config.network, &mut config.identity, &mut config.data];
        for file in always.into_iter().chain(&mut config.ca).chain(&mut config.backup).chain(tls) {
            *file = folder.join(&*file);
        }
        Ok(config)
    }

    /// Replaces the file in one step, since a running node may read it at any moment.
    pub fn write(&self, path: &Path) -> Result<()> {
        whole_file::replace(path, whole_file::PUBLIC, toml::to_string(self)?.as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
