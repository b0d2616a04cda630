//! Where each node of a local network will live, decided before anything runs.

use std::{
    collections::BTreeMap,
    fmt, fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use veilpay_node::{TlsFiles, identity_file, network_file};
use veilpay_protocol::{Address, Contracts, GatewayInfo, Identity, KeyNodeInfo, Network, OperatorInfo};
use veilpay_token::TestDollars;

use crate::{
    Ledger, Options, Ports, Registrar, Role,
    deployment::{CommitteeFile, Deployment, first_dealing_key},
};

/// What the ledger's replicas know each other by.
pub(crate) const REPLICAS_SECRET: &str = "ledger-secret.key";
/// Whoever runs a local network holds every key, and needs no warning of a change.
pub(crate) const CHANGE_DELAY_S: u32 = 2;
const NETWORK_FILE: &str = "network.toml";
const CONFIG_FILE: &str = "node.toml";
const IDENTITY_FILE: &str = "identity.key";
const FUNDER_FILE: &str = "funder.key";
const REGISTRAR_DIR: &str = "registrar";

/// A ledger node's index is its seat among the replicas, whichever of them leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    pub role: Role,
    pub index: usize,
}

impl NodeId {
    pub const LEDGER: Self = Self { role: Role::Ledger, index: 0 };

    pub const fn operator(index: usize) -> Self {
        Self { role: Role::Operator, index }
    }

    pub const fn key(index: usize) -> Self {
        Self { role: Role::Key, index }
    }

    pub const fn gateway(index: usize) -> Self {
        Self { role: Role::Gateway, index }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{:02}", self.role.name(), self.index))
    }
}

#[derive(Clone, Debug)]
pub struct NodePlan {
    pub id: NodeId,
    /// Holds the node's configuration, key, log and data folder.
    pub dir: PathBuf,
    pub identity: Identity,
    pub listen: SocketAddr,
    pub(crate) tls: Option<TlsFiles>,
    /// Where the others are told to find it.
    pub url: String,
    /// Its own way to the ledger, in place of the network file's.
    pub ledger_url: Option<String>,
    /// Its own ways to other nodes. If there are any, it gets its own copy of the network file.
    pub peer_urls: BTreeMap<NodeId, String>,
    /// Settings for the role's table in `node.toml`, which replace those that are there.
    pub settings: toml::Table,
}

impl NodePlan {
    fn new(network_dir: &Path, id: NodeId, listen: SocketAddr, tls: Option<TlsFiles>) -> Result<Self> {
        let dir = network_dir.join(id.to_string());
        let node = Self {
            id,
            identity: keep_identity(&dir, IDENTITY_FILE)?,
            dir,
            listen,
            tls,
            url: String::new(),
            ledger_url: None,
            peer_urls: BTreeMap::new(),
            settings: toml::Table::new(),
        };
        Ok(Self { url: node.direct_url(), ..node })
    }

    /// The node itself, whatever stands at [`url`](Self::url).
    pub fn direct_url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.listen)
    }

    pub fn data_dir(&self) -> PathBuf {
        self.dir.join("data")
    }

    pub fn config_file(&self) -> PathBuf {
        self.dir.join(CONFIG_FILE)
    }

    pub fn identity_file(&self) -> PathBuf {
        self.dir.join(IDENTITY_FILE)
    }

    pub fn log_file(&self) -> PathBuf {
        self.dir.join("node.log")
    }
}

/// The registrar's process has a folder like a node's. It has no role in a scenario, and so no [`NodeId`].
#[derive(Debug)]
pub(crate) struct RegistrarPlan {
    pub dir: PathBuf,
    pub account: Address,
    pub listen: SocketAddr,
}

#[derive(Debug)]
pub struct Plan {
    dir: PathBuf,
    options: Options,
    /// The network that an earlier start left in the folder.
    pub(crate) earlier: Option<Network>,
    nodes: BTreeMap<NodeId, NodePlan>,
    funder: Identity,
    /// One for each ledger node, or none.
    pub(crate) controls: Vec<SocketAddr>,
    pub(crate) registrar: Option<RegistrarPlan>,
    ports: Mutex<Ports>,
    /// Whether a lone ledger notes its progress in the user's own state folder, and so refuses an old copy of its data.
    /// A network that is thrown away afterward leaves nothing there.
    pub is_lasting: bool,
}

impl Plan {
    /// Reserves ports and makes each node's folder and identity. If `dir` holds a network, it must be the one that
    /// `options` describe, and have all its keys. Only further gateways are made then.
    pub fn new(dir: impl AsRef<Path>, options: Options) -> Result<Self> {
        options.validate()?;
        let dir = std::path::absolute(dir)?;
        let earlier = Self::earlier_network(&dir)?;
        earlier.as_ref().map_or(Ok(()), |old| check_same(&dir, old, &options))?;
        let mut ports = Ports::new(&dir);
        let (ledgers, control, funder) = match &options.ledger {
            Ledger::Bundled { nodes, control } => (*nodes, *control, keep_identity(&dir, FUNDER_FILE)?),
            Ledger::External { funder, .. } => (0, false, funder.clone()),
        };
        let counts = [
            (Role::Ledger, ledgers),
            (Role::Gateway, options.gateways),
            (Role::Operator, options.operators),
            (Role::Key, options.key_nodes),
        ];

        let mut nodes = BTreeMap::new();
        for id in
            counts.into_iter().flat_map(|(role, count)| (0..count).map(move |index| NodeId { role, index }))
        {
            let tls = options.gateway_tls.clone().filter(|_| id.role == Role::Gateway);
            nodes.insert(id, NodePlan::new(&dir, id, ports.take()?, tls)?);
        }
        let controls = (0..ledgers).filter(|_| control).map(|_| ports.take()).collect::<Result<_>>()?;
        if ledgers > 1 {
            keep_identity(&dir, REPLICAS_SECRET)?;
        }
        let mut registrar = None;
        if options.registrar == Registrar::OnRequest {
            let dir = dir.join(REGISTRAR_DIR);
            let account = keep_identity(&dir, IDENTITY_FILE)?.address();
            registrar = Some(RegistrarPlan { dir, account, listen: ports.take()? });
        }
        let mut plan = Self {
            dir,
            options,
            earlier,
            nodes,
            funder,
            controls,
            registrar,
            ports: Mutex::new(ports),
            is_lasting: false,
        };
        for role in [Role::Operator, Role::Key] {
            while plan.dir.join(plan.next_id(role).to_string()).join(CONFIG_FILE).exists() {
                plan.add_newcomer(role)?;
            }
        }
        Ok(plan)
    }

    /// Plans an operator or key node that has no seat. It runs once [`replace`](crate::Localnet::replace) gives it one.
    pub fn add_newcomer(&mut self, role: Role) -> Result<NodeId> {
        let id = self.next_id(role);
        self.nodes.insert(id, NodePlan::new(&self.dir, id, self.free_address()?, None)?);
        Ok(id)
    }

    fn next_id(&self, role: Role) -> NodeId {
        NodeId { role, index: self.nodes_of(role).count() }
    }

    /// Whether it is an operator or key node that the network did not begin with.
    pub fn is_newcomer(&self, id: NodeId) -> bool {
        match id.role {
            Role::Operator => id.index >= self.options.operators,
            Role::Key => id.index >= self.options.key_nodes,
            _ => false,
        }
    }

    /// The network file, with the members at their advertised URLs or at those that `detours` gives.
    pub(crate) fn network(&self, detours: &BTreeMap<NodeId, String>, deployment: Deployment) -> Network {
        // Ports change from start to start, sooner than a newcomer can register its new one.
        let newcomers = self.nodes().filter(|node| self.is_newcomer(node.id));
        let urls = newcomers
            .map(|node| (node.identity.address(), detours.get(&node.id).unwrap_or(&node.url).clone()));
        // The file's owner may have put these there.
        let urls = self.earlier.iter().flat_map(|old| old.urls.clone()).chain(urls);
        let token = self.earlier.as_ref().and_then(|old| old.token);
        let token = token.or(self.test_dollars(&deployment.contracts).map(|it| it.token));
        Network { urls: urls.collect(), token, ..self.committee(detours).on(&self.ledger_url(), deployment) }
    }

    pub(crate) fn test_dollars(&self, contracts: &Contracts) -> Option<TestDollars> {
        self.options.test_dollars.then(|| TestDollars::of(contracts, self.funder.address()))
    }

    /// The network that was deployed from `dir`, if any was.
    pub fn earlier_network(dir: &Path) -> Result<Option<Network>> {
        let file = dir.join(NETWORK_FILE);
        if file.try_exists()? {
            return network_file::read_of_any_release(&file).map(Some);
        }
        // Nodes are configured only once the network file has been written.
        let is_configured = |node: fs::DirEntry| node.path().join(CONFIG_FILE).exists();
        ensure!(
            !fs::read_dir(dir).into_iter().flatten().flatten().any(is_configured),
            "{} is missing, but its folder holds a network. Put the file back, or start anew in another folder",
            file.display(),
        );
        Ok(None)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn options(&self) -> &Options {
        &self.options
    }

    pub fn network_file(&self) -> PathBuf {
        self.dir.join(NETWORK_FILE)
    }

    /// The account that deploys the contracts and gives everyone gas.
    pub fn funder(&self) -> &Identity {
        &self.funder
    }

    pub fn nodes(&self) -> impl Iterator<Item = &NodePlan> {
        self.nodes.values()
    }

    /// The nodes, and the registrar if it is one.
    pub fn processes(&self) -> usize {
        self.nodes.len() + usize::from(self.registrar.is_some())
    }

    pub fn nodes_of(&self, role: Role) -> impl Iterator<Item = &NodePlan> {
        self.nodes().filter(move |node| node.id.role == role)
    }

    /// # Panics
    /// If the network has no such node.
    pub fn node(&self, id: NodeId) -> &NodePlan {
        self.nodes.get(&id).unwrap_or_else(|| panic!("the network has no {id}"))
    }

    /// # Panics
    /// If the network has no such node.
    pub fn node_mut(&mut self, id: NodeId) -> &mut NodePlan {
        self.nodes.get_mut(&id).unwrap_or_else(|| panic!("the network has no {id}"))
    }

    /// One more address, reserved for as long as the network exists.
    pub fn free_address(&self) -> Result<SocketAddr> {
        self.ports.lock().take()
    }

    /// The ledger's endpoints, as the network file gives them.
    pub fn ledger_url(&self) -> String {
        self.ledger_urls(|node| node.url.clone())
    }

    /// The same, past whatever stands in front of them.
    pub fn direct_ledger_url(&self) -> String {
        self.ledger_urls(NodePlan::direct_url)
    }

    fn ledger_urls(&self, url_of: impl Fn(&NodePlan) -> String) -> String {
        match &self.options.ledger {
            Ledger::Bundled { .. } => self.nodes_of(Role::Ledger).map(url_of).collect::<Vec<_>>().join(","),
            Ledger::External { url, .. } => url.clone(),
        }
    }

    /// A ledger node's control port, if it was asked for. Only the leader's takes orders.
    pub fn control_url_of(&self, node: NodeId) -> Option<String> {
        self.controls.get(node.index).map(|address| format!("http://{address}"))
    }

    /// Every ledger node's control port.
    pub fn control_url(&self) -> Option<String> {
        let urls = self.nodes_of(Role::Ledger).filter_map(|node| self.control_url_of(node.id));
        urls.reduce(|list, url| format!("{list},{url}"))
    }

    /// The members at their advertised URLs, or at those that `detours` gives.
    pub(crate) fn committee(&self, detours: &BTreeMap<NodeId, String>) -> CommitteeFile {
        let members = |role| {
            let url = |node: &NodePlan| detours.get(&node.id).unwrap_or(&node.url).clone();
            self.nodes_of(role)
                .filter(|node| !self.is_newcomer(node.id))
                .map(move |node| (&node.identity, node.identity.address(), url(node)))
        };
        let deployed_key = |address| {
            let earlier = self.earlier.as_ref()?;
            Some(earlier.key_nodes[earlier.key_node_index(address)?].sealing_key)
        };
        CommitteeFile {
            operator_quorum: self.options.operator_quorum,
            key_threshold: self.options.key_threshold,
            change_delay_s: CHANGE_DELAY_S,
            registrar: match self.options.registrar {
                Registrar::Account(account) => Some(account),
                _ => self.registrar.as_ref().map(|registrar| registrar.account),
            },
            registrar_url: self.registrar.as_ref().map(|registrar| format!("http://{}", registrar.listen)),
            operators: members(Role::Operator)
                .map(|(_, address, url)| OperatorInfo { address, url })
                .collect(),
            key_nodes: members(Role::Key)
                .map(|(identity, address, url)| KeyNodeInfo {
                    address,
                    sealing_key: deployed_key(address).unwrap_or_else(|| first_dealing_key(identity)),
                    url,
                })
                .collect(),
            gateways: members(Role::Gateway).map(|(_, address, url)| GatewayInfo { address, url }).collect(),
        }
    }
}

/// The ledger fixes a network's committees and their keys, but not their URLs. This writes nothing.
fn check_same(dir: &Path, old: &Network, new: &Options) -> Result<()> {
    let name = dir.display();
    let sizes = [old.operators.threshold, old.operators.len(), old.key_nodes.threshold, old.key_nodes.len()];
    let [quorum, operators, threshold, key_nodes] = sizes;
    ensure!(
        sizes == [new.operator_quorum, new.operators, new.key_threshold, new.key_nodes],
        "{name} holds a network with {quorum} of {operators} operators and {threshold} of {key_nodes} key nodes, \
         and committees cannot change but by `veilpay committee`",
    );
    let own_registrar = match (new.registrar, old.registrar) {
        (Registrar::OnRequest, Some(account)) => Some((REGISTRAR_DIR.to_owned(), account)),
        (Registrar::Account(account), Some(old)) if account == old => None,
        (Registrar::None, None) => None,
        _ => bail!("{name} holds a network with another registrar, or none, and that cannot change"),
    };

    let read = |file: &Path| {
        let advice =
            || format!("{name} holds a network that needs {}; restore it from its backup", file.display());
        identity_file::read(file).with_context(advice)
    };
    if let Ledger::Bundled { nodes, .. } = new.ledger {
        // A replica whose folder is lost gets its blocks from the others.
        let has_folder = |index| dir.join(NodeId { role: Role::Ledger, index }.to_string()).exists();
        ensure!((0..nodes).any(has_folder), "{}", on_another_ledger(dir, old));
        read(&dir.join(FUNDER_FILE))?;
    }
    let members = (old.operators.iter().zip(0..).map(|(it, at)| (NodeId::operator(at), it.address)))
        .chain(old.key_nodes.iter().zip(0..).map(|(it, at)| (NodeId::key(at), it.address)))
        .chain(old.gateways.iter().zip(0..new.gateways).map(|(it, at)| (NodeId::gateway(at), it.address)));
    for (folder, address) in members.map(|(id, address)| (id.to_string(), address)).chain(own_registrar) {
        let file = dir.join(folder).join(IDENTITY_FILE);
        ensure!(
            read(&file)?.address() == address,
            "{} is not the key of {address}, which the network needs; restore it from its backup",
            file.display(),
        );
    }
    Ok(())
}

pub(crate) fn on_another_ledger(dir: &Path, old: &Network) -> String {
    format!(
        "the network in {} was deployed on another ledger, {}; use that one, or a new folder",
        dir.display(),
        old.ledger,
    )
}

fn keep_identity(dir: &Path, name: &str) -> Result<Identity> {
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    identity_file::read_or_create(&dir.join(name))
}
