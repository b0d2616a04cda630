//! Where each node of a local network will live, decided before anything runs.

use std::{
    collections::BTreeMap,
    fmt, fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use veilpay_node::{NodeConfig, TlsFiles, identity_file, network_file};
use veilpay_protocol::{Address, Contracts, GatewayInfo, Identity, KeyNodeInfo, Network, OperatorInfo};
use veilpay_token::TestDollars;

use crate::{
    Ledger, Options, Ports, Registrar, Role,
    deployment::{CommitteeFile, Deployment, first_dealing_key},
    earlier::{check_same, count_of_configured, founders, is_keyless},
};

/// What the ledger's replicas know each other by.
pub(crate) const REPLICAS_SECRET: &str = "ledger-secret.key";
/// Whoever runs a local network holds every key, and needs no warning of a change.
pub(crate) const CHANGE_DELAY_S: u32 = 2;
const NETWORK_FILE: &str = "network.toml";
pub(crate) const CONFIG_FILE: &str = "node.toml";
pub(crate) const IDENTITY_FILE: &str = "identity.key";
pub(crate) const FUNDER_FILE: &str = "funder.key";
pub(crate) const REGISTRAR_DIR: &str = "registrar";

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
    /// Operators and key nodes whose keys are gone, as a leaver's must be, each with a URL at which nobody answers.
    keyless: BTreeMap<NodeId, String>,
    funder: Identity,
    /// One for each ledger node, or none.
    pub(crate) controls: Vec<SocketAddr>,
    pub(crate) registrar: Option<RegistrarPlan>,
    ports: Mutex<Ports>,
    /// Whether the ledger's witnesses are in the user's own state folder, so that an old copy of the network is refused.
    /// A network that is thrown away afterward leaves nothing there. A lasting one also starts again without members
    /// that do not get ready, if it has its quorums.
    pub is_lasting: bool,
}

impl Plan {
    /// Reserves ports and makes each node's folder and identity. If `dir` holds a network, it must be the one that
    /// `options` describe. Only further gateways are made then, and a member whose key is gone is left out.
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

        let (mut nodes, mut keyless) = (BTreeMap::new(), BTreeMap::new());
        for id in
            counts.into_iter().flat_map(|(role, count)| (0..count).map(move |index| NodeId { role, index }))
        {
            if earlier.is_some() && is_keyless(&dir, id) {
                keyless.insert(id, format!("http://{}", ports.take()?));
                continue;
            }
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
            keyless,
            funder,
            controls,
            registrar,
            ports: Mutex::new(ports),
            is_lasting: false,
        };
        for role in [Role::Operator, Role::Key] {
            for index in plan.next_id(role).index..count_of_configured(&plan.dir, role) {
                let id = NodeId { role, index };
                match is_keyless(&plan.dir, id) {
                    true => {
                        // The others keep their ports, and this one is known by its URL.
                        plan.free_address()?;
                        let config = NodeConfig::read(&plan.dir.join(id.to_string()).join(CONFIG_FILE));
                        plan.keyless.insert(id, config.ok().and_then(|it| it.url).unwrap_or_default());
                    }
                    false => _ = plan.add_newcomer(role)?,
                }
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
        NodeId { role, index: self.ids_of(role).count() }
    }

    /// Those whose keys are gone too.
    fn ids_of(&self, role: Role) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().chain(self.keyless.keys()).copied().filter(move |id| id.role == role)
    }

    pub(crate) fn config_files_of(&self, role: Role) -> impl Iterator<Item = PathBuf> {
        self.ids_of(role).map(|id| self.dir.join(id.to_string()).join(CONFIG_FILE))
    }

    /// The members whose keys are gone. A newcomer is known by its URL in `sitting`.
    pub(crate) fn keyless(&self, sitting: &Network) -> Vec<(NodeId, Address)> {
        let newcomer = |(address, url): (Address, &String)| {
            let (&id, _) = self.keyless.iter().find(|&(&id, its)| self.is_newcomer(id) && its == url)?;
            (!url.is_empty() && self.nodes().all(|node| node.identity.address() != address))
                .then_some((id, address))
        };
        let operators = sitting.operators.iter().map(|it| (it.address, &it.url));
        let members = operators.chain(sitting.key_nodes.iter().map(|it| (it.address, &it.url)));
        let founders = self.earlier.iter().flat_map(founders).filter(|(id, _)| self.keyless.contains_key(id));
        founders.chain(members.filter_map(newcomer)).collect()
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

    /// Where each ledger node keeps a witness. No node's wipe touches it.
    pub fn witness_dir(&self) -> PathBuf {
        self.dir.join(crate::witness::WITNESS_DIR)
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
        let url =
            |id| detours.get(&id).or(self.keyless.get(&id)).unwrap_or_else(|| &self.node(id).url).clone();
        let new = |id| self.node(id).identity.address();
        let operators = (0..self.options.operators).map(NodeId::operator).map(|id| OperatorInfo {
            address: self.earlier.as_ref().map_or_else(|| new(id), |old| old.operators[id.index].address),
            url: url(id),
        });
        let key_nodes = (0..self.options.key_nodes).map(NodeId::key).map(|id| match &self.earlier {
            Some(old) => KeyNodeInfo { url: url(id), ..old.key_nodes[id.index].clone() },
            None => KeyNodeInfo {
                address: new(id),
                sealing_key: first_dealing_key(&self.node(id).identity),
                url: url(id),
            },
        });
        let gateways = self.ids_of(Role::Gateway).map(|id| GatewayInfo { address: new(id), url: url(id) });
        CommitteeFile {
            operator_quorum: self.options.operator_quorum,
            key_threshold: self.options.key_threshold,
            change_delay_s: CHANGE_DELAY_S,
            registrar: match self.options.registrar {
                Registrar::Account(account) => Some(account),
                _ => self.registrar.as_ref().map(|registrar| registrar.account),
            },
            registrar_url: self.registrar.as_ref().map(|registrar| format!("http://{}", registrar.listen)),
            operators: operators.collect(),
            key_nodes: key_nodes.collect(),
            gateways: gateways.collect(),
        }
    }
}

fn keep_identity(dir: &Path, name: &str) -> Result<Identity> {
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    identity_file::read_or_create(&dir.join(name))
}
