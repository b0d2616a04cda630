//! What a role is given to run with.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, anyhow, bail};
use axum::{
    Router,
    http::{StatusCode, Uri},
    routing::get,
};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use veilpay_protocol::{Address, Digest, Identity, Network, Seat};

use crate::{
    NodeConfig, Peer, Server, callee::NodeName, cleartext, identify_callers, identity_file, network_file,
    telemetry, tls, whole_file,
};

/// Room for the callers of a full pool and a full gate, so that a gateway refuses by tenant before it does by address.
const PUBLIC_BUFFERED_BYTES: usize = 4 << 30;

/// A node that has not kept up with the ledger for this long is no longer ready. It outlasts an election of the
/// bundled ledger, and a missed slot on Ethereum.
pub const READY_FOR: Duration = Duration::from_secs(30);
const READINESS_INTERVAL: Duration = Duration::from_secs(1);

/// In the data folder. It names the network that the folder belongs to.
const NAME_FILE: &str = "network";

/// A node met something that must never happen, and a person has to look before it runs again.
#[derive(Clone, Debug, thiserror::Error)]
#[error("ALARM: {0}")]
pub struct Alarm(pub String);

/// The context of an error that no restart will cure, since it lies in the node's files.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("bad configuration")]
pub struct BadConfig;

/// One node's surroundings. Clones share readiness and shutdown.
#[derive(Clone)]
pub struct Context {
    /// Its view at the start. Sizes, thresholds and key nodes last until the process starts again, but operators and
    /// URLs do not: see [`sitting`](Self::sitting).
    pub network: Arc<Network>,
    /// Its own key.
    pub identity: Arc<Identity>,
    /// It exists, and no other process or network is using it.
    pub data_dir: PathBuf,
    /// The ledger endpoint that it uses, or several with commas between them.
    pub ledger_url: String,
    /// Cancelled on SIGTERM or [`halt`](Self::halt). The role should then flush its stores and return.
    pub shutdown: CancellationToken,
    shared: Arc<Shared>,
}

struct Shared {
    role: &'static str,
    config_path: PathBuf,
    config: NodeConfig,
    sitting: watch::Sender<Arc<Network>>,
    is_serving: AtomicBool,
    /// When it last kept up with the ledger, if it follows one.
    progress_at: Mutex<Option<Instant>>,
    lacking: Mutex<Option<&'static str>>,
    stalled_by: Mutex<Option<&'static str>>,
    /// As last published.
    was_ready: AtomicBool,
    alarm: OnceLock<Alarm>,
    _data_lock: File,
}

impl Context {
    /// Reads `node.toml` and the files that it names. `role` is the name of the role's table in it.
    pub fn load(config_path: &Path, role: &'static str) -> Result<Self> {
        telemetry::init_metrics();
        let config = NodeConfig::load(config_path, role)?;
        if let Some(ca) = &config.ca {
            tls::trust(ca)?;
        }
        let network = Arc::new(network_file::read(&config.network)?);
        cleartext::check_committees(&network)?;
        if let Some(url) = &config.url {
            cleartext::check(
                &url.parse().with_context(|| format!("`{url}` is no URL"))?,
                "nodes' credentials",
            )?;
        }
        let context = Self {
            ledger_url: config.ledger.clone().unwrap_or_else(|| network.ledger.clone()),
            network: network.clone(),
            identity: Arc::new(identity_file::read(&config.identity)?),
            data_dir: config.data.clone(),
            shutdown: CancellationToken::new(),
            shared: Arc::new(Shared {
                role,
                config_path: config_path.into(),
                _data_lock: lock(&config.data)?,
                config,
                sitting: watch::Sender::new(network),
                is_serving: AtomicBool::new(false),
                progress_at: Mutex::new(None),
                lacking: Mutex::new(None),
                stalled_by: Mutex::new(None),
                was_ready: AtomicBool::new(false),
                alarm: OnceLock::new(),
            }),
        };
        context.check_name()?;
        context.publish_readiness();
        Ok(context)
    }

    /// Its `node.toml`.
    pub fn config(&self) -> &NodeConfig {
        &self.shared.config
    }

    /// What the paths in the role's table are relative to.
    pub fn config_dir(&self) -> &Path {
        self.shared.config_path.parent().unwrap_or(Path::new(""))
    }

    /// The role's table, read from the file anew. A missing table counts as an empty one.
    pub fn settings<T: DeserializeOwned>(&self) -> Result<T> {
        let Shared { role, config_path, .. } = &*self.shared;
        let table = NodeConfig::read(config_path)?.roles.remove(*role);
        let settings = table.unwrap_or_else(|| toml::Table::new().into()).try_into();
        settings
            .with_context(|| format!("bad [{role}] table in {}", config_path.display()))
            .context(BadConfig)
    }

    /// Who sits now. Every operator's signature is judged by this.
    pub fn sitting(&self) -> Arc<Network> {
        self.shared.sitting.borrow().clone()
    }

    /// The same, for whoever keeps something about each seat.
    pub fn watch_sitting(&self) -> watch::Receiver<Arc<Network>> {
        self.shared.sitting.subscribe()
    }

    /// Calls `reseated` with each operator's seat that changes hands.
    pub async fn follow_seats(self, mut reseated: impl FnMut(usize)) -> std::convert::Infallible {
        let (mut views, mut last) = (self.watch_sitting(), self.network.clone());
        loop {
            let next = views.borrow_and_update().clone();
            last.reseated(&next).for_each(&mut reseated);
            last = next;
            views.changed().await.expect("the context holds the sender");
        }
    }

    /// Has the role start with this view, in place of the file's.
    pub fn start_with(&mut self, view: Network) {
        self.network = Arc::new(view);
        self.shared.sitting.send_replace(self.network.clone());
    }

    /// Gives a running role a later view.
    ///
    /// # Panics
    /// If it has another number of seats.
    pub fn revise(&self, view: Network) {
        let sizes = |view: &Network| (view.operators.len(), view.key_nodes.len());
        assert_eq!(sizes(&view), sizes(&self.network), "only a new start can change the number of seats");
        self.shared.sitting.send_replace(Arc::new(view));
    }

    /// The operators' seats, to be called in this node's name. Each leads to whoever holds it at the time.
    pub fn operators(&self) -> Vec<Peer> {
        (0..self.network.operators.len()).map(|at| self.peer_in(Seat::Operator(at))).collect()
    }

    /// The same for the key nodes.
    pub fn key_nodes(&self) -> Vec<Peer> {
        (0..self.network.key_nodes.len()).map(|at| self.peer_in(Seat::KeyNode(at))).collect()
    }

    fn peer_in(&self, seat: Seat) -> Peer {
        Peer::in_seat(self.watch_sitting(), self.identity.clone(), seat)
    }

    /// Says whether the node has caught up, and so may answer. At first it has not.
    pub fn set_serving(&self, is_serving: bool) {
        if self.shared.is_serving.swap(is_serving, Ordering::Relaxed) != is_serving {
            self.publish_readiness();
        }
    }

    /// Whether it has caught up, and answers calls.
    pub fn is_serving(&self) -> bool {
        self.shared.is_serving.load(Ordering::Relaxed) && !self.shutdown.is_cancelled()
    }

    /// Says that the node has taken in news of the ledger. If that shows both to be making progress, it keeps the node
    /// ready for [`READY_FOR`]. Readiness lapses by itself, so it needs no help from a node that is stuck.
    pub fn note_update(&self, is_progress: bool) {
        let mut progress_at = self.shared.progress_at.lock();
        if is_progress || progress_at.is_none() {
            *progress_at = Some(Instant::now());
        }
    }

    /// Names the other processes for want of which the node can answer nothing new. Only `/readyz` heeds it.
    pub fn set_lacking(&self, lacking: Option<&'static str>) {
        *self.shared.lacking.lock() = lacking;
    }

    /// Names the part of the node itself that has stopped making progress, such as its disk. It is not ready meanwhile.
    pub fn set_stalled_by(&self, part: Option<&'static str>) {
        if std::mem::replace(&mut *self.shared.stalled_by.lock(), part) != part {
            part.inspect(|part| tracing::error!("stalled: the node is waiting for {part}"));
        }
    }

    /// As last [set](Self::set_stalled_by).
    pub fn stalled_by(&self) -> Option<&'static str> {
        *self.shared.stalled_by.lock()
    }

    /// Whether it serves, keeps up with the ledger, and is not stalled. This is for those who watch: a node that is not
    /// ready may still serve what it has.
    pub fn is_ready(&self) -> bool {
        self.is_serving()
            && self.stalled_by().is_none()
            && self.shared.progress_at.lock().is_none_or(|at| at.elapsed() < READY_FOR)
    }

    /// `/readyz?alone` leaves the node's peers and workers out, for whoever starts nodes one after another.
    fn answer_readyz(&self, uri: &Uri) -> (StatusCode, String) {
        if let Some(part) = self.stalled_by() {
            return (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: it is waiting for {part}\n"));
        }
        let lacking = self.shared.lacking.lock().filter(|_| uri.query() != Some("alone"));
        match (self.is_ready(), lacking) {
            (true, None) => (StatusCode::OK, "ready\n".into()),
            (true, Some(what)) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: it lacks {what}\n")),
            (false, _) => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n".into()),
        }
    }

    fn publish_readiness(&self) {
        let ready = self.is_ready();
        metrics::gauge!("veilpay_ready", "role" => self.shared.role).set(u8::from(ready));
        if self.shared.was_ready.swap(ready, Ordering::Relaxed) != ready {
            tracing::info!(ready, "readiness changed");
        }
    }

    /// Raises the alarm and shuts the node down. The process then exits with the alarm's own code,
    /// whatever the role returns.
    pub fn halt(&self, reason: impl ToString) -> Alarm {
        let alarm = self.shared.alarm.get_or_init(|| Alarm(reason.to_string())).clone();
        tracing::error!(alarm = true, "{alarm}");
        self.shutdown.cancel();
        alarm
    }

    /// The first reason given to [`halt`](Self::halt).
    pub fn alarm(&self) -> Option<Alarm> {
        self.shared.alarm.get().cloned()
    }

    /// Serves `router` to other nodes, with `/healthz`, `/readyz`, `/version` and `/metrics`, until shutdown.
    pub async fn serve(&self, router: Router) -> Result<()> {
        let server = Server::bind(self.config().listen).await?.with_limits(self.config().limits);
        let address = self.identity.address();
        let router = identify_callers(self.with_health(router), self.watch_sitting(), address);
        self.serve_on(server, router, Some(address)).await
    }

    /// The same for the public, who come in crowds and have no credentials to read. So they take turns by address.
    pub async fn serve_public(
        &self,
        router: Router,
        has_backlog: impl Fn(crate::http::Patience) -> bool + Send + Sync + 'static,
    ) -> Result<()> {
        let mut limits = self.config().limits;
        limits.buffered_bytes.get_or_insert(PUBLIC_BUFFERED_BYTES);
        let server = Server::bind(self.config().listen).await?.with_limits(limits);
        self.serve_on(server.with_address_turns(has_backlog), self.with_health(router), None).await
    }

    fn with_health(&self, router: Router) -> Router {
        let node = self.clone();
        router
            .route("/healthz", get(async || "alive\n"))
            .route("/version", get(async || env!("CARGO_PKG_VERSION")))
            .route("/readyz", get(async move |uri: Uri| node.answer_readyz(&uri)))
            .merge(telemetry::metrics_routes())
    }

    async fn serve_on(&self, mut server: Server, router: Router, member: Option<Address>) -> Result<()> {
        self.write_name();
        server =
            server.with_reply_headers(NodeName::new(&self.network, self.shared.role, member).reply_headers());
        let config = self.config();
        if let Some(files) = &config.tls {
            server = server.with_tls(files).context(BadConfig)?;
        }
        tracing::info!(role = self.shared.role, address = %server.address(), "listening");

        let publish = async {
            loop {
                tokio::time::sleep(READINESS_INTERVAL).await;
                self.publish_readiness();
            }
        };
        tokio::select! {
            () = server.run(router, self.shutdown.clone()) => {}
            () = publish => {}
        }
        Ok(())
    }

    /// The network that the data folder names, unless that name is lost or damaged.
    fn read_name(&self) -> Option<String> {
        let found = fs::read_to_string(self.data_dir.join(NAME_FILE)).ok()?;
        found.lines().next().filter(|label| found == with_checksum(label)).map(Into::into)
    }

    fn check_name(&self) -> Result<()> {
        let own = self.network.label();
        match self.read_name() {
            Some(label) if label != own => bail!(
                "the data folder {} belongs to another network ({label}) than the network file names ({own}); \
                 start on an empty data folder",
                self.data_dir.display()
            ),
            _ => Ok(()),
        }
    }

    /// A folder is named only once the role serves. Until then, its own files may yet show that it is another
    /// network's. A name that cannot be written stops no node.
    fn write_name(&self) {
        if self.read_name().is_none() {
            let (path, name) = (self.data_dir.join(NAME_FILE), with_checksum(&self.network.label()));
            whole_file::replace(&path, whole_file::PUBLIC, name.as_bytes())
                .unwrap_or_else(|error| tracing::warn!(%error, "cannot name the network in the data folder"));
        }
    }
}

fn with_checksum(label: &str) -> String {
    format!("{label}\n{}\n", Digest::of(label.as_bytes()).0)
}

/// Two processes on one store would corrupt it. The kernel frees the lock however its holder ends.
fn lock(data_dir: &Path) -> Result<File> {
    let name = data_dir.display();
    let file = fs::create_dir_all(data_dir)
        .and_then(|()| File::create(data_dir.join("node.lock")))
        .with_context(|| format!("cannot use the data folder {name}"))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(fs::TryLockError::WouldBlock) => Err(anyhow!("another process is using the data folder {name}")),
        Err(fs::TryLockError::Error(error)) => {
            Err(error).context(format!("cannot lock the data folder {name}"))
        }
    }
}
