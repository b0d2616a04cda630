//! A real ledger and one real gateway, in a network of the full size.

use std::{net::SocketAddr, process::Command, sync::Arc, time::Duration};

use alloy_primitives::U256;
use anyhow::{Context, Result};
use futures::future::try_join_all;
use tempfile::TempDir;
use tokio::{
    net::TcpListener,
    time::{sleep, timeout},
};
use veilpay_chain::{Rpc, Sender, Watcher};
use veilpay_localnet::{
    Options, Ports, Process, ProcessGroup,
    deployment::{self, CommitteeFile},
};
use veilpay_node::{CancellationToken, NodeConfig, Server, http, identity_file, network_file};
use veilpay_protocol::{GatewayInfo, Identity, KeyNodeInfo, Network, OperatorInfo};

use crate::{Args, ledger::Chain};

/// Only a bound on a hang.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Site {
    pub network: Arc<Network>,
    pub chain: Arc<Chain>,
    pub gateways: Vec<Arc<Identity>>,
    pub node: Process,
    pub address: SocketAddr,
    _kept: (Process, ProcessGroup, Ports, TempDir),
}

impl Site {
    pub async fn start(args: &Args, root: veilpay_protocol::B256) -> Result<Self> {
        let (dir, group) = (TempDir::with_prefix("veilpay-gateway-")?, ProcessGroup::new()?);
        let (mut ports, sizes, funder) = (Ports::new(dir.path()), Options::default(), Arc::new(identity()));
        let (ledger_address, feed_address, address) = (ports.take()?, ports.take()?, ports.take()?);
        let (binary, file) = (args.binary.as_ref().unwrap_or(&sizes.binary), |name| dir.path().join(name));

        let mut command = Command::new(binary);
        command.args(["ledger", "--chain-id=31415", "--block-ms=1000", "--data"]).arg(file("ledger"));
        command.args([format!("--listen={ledger_address}"), format!("--fund={}", funder.address())]);
        let ledger = group.spawn(&mut command, &file("ledger.log"))?;
        until_ready(ledger_address).await.context("the ledger does not start")?;

        let servers = |count| try_join_all((0..count).map(|_| Server::bind(([127, 0, 0, 1], 0).into())));
        let operators = servers(20).await?;
        let [voters, gateways] = [20, 12].map(|count| Vec::from_iter((0..count).map(|_| Arc::new(identity()))));
        let (rpc, account) =
            (Rpc::new(url(ledger_address))?, identity_file::read_or_create(&file("identity.key"))?);
        let committee = CommitteeFile {
            operator_quorum: 14, key_threshold: 1, change_delay_s: deployment::default_change_delay_s(), registrar: None, registrar_url: None,
            operators: operators.iter().zip(&voters).map(|(server, it)| OperatorInfo { address: it.address(), url: url(server.address()) }).collect(),
            key_nodes: vec![KeyNodeInfo { address: account.address(), sealing_key: deployment::first_dealing_key(&account), url: url(address) }],
            gateways: gateways.iter().map(|it| GatewayInfo { address: it.address(), url: url(feed_address) }).collect(),
        };
        let funder = Sender::new(&Watcher::start(rpc.clone()).await?, funder);
        deployment::fund(&funder, &[account.address()], U256::from(u64::MAX)).await?;
        let deployed = deployment::deploy(&funder, &committee).await?;
        let network = Arc::new(committee.on(&url(feed_address), deployed));

        let chain = Chain::serve(
            TcpListener::bind(feed_address).await?,
            rpc,
            network.contracts.executor,
            root,
        )?;
        for (index, (server, me)) in operators.into_iter().zip(voters).enumerate() {
            tokio::spawn(server.run(crate::operator(index, me, network.clone(), chain.clone(), args.clone()), CancellationToken::new()));
        }
        network_file::write(&file("network.toml"), &network)?;
        NodeConfig { ledger: Some(url(feed_address)), ..NodeConfig::new("network.toml", address) }
            .write(&file("node.toml"))?;
        let mut command = Command::new("env");
        command.args(args.cores.iter().flat_map(|cores| ["taskset", "-c", cores])).arg(binary);
        let node =
            group.spawn(command.args(["keynode", "--config"]).arg(file("node.toml")), &file("node.log"))?;
        until_ready(address)
            .await
            .with_context(|| std::fs::read_to_string(file("node.log")).unwrap_or_default())?;
        Ok(Self { network, chain, gateways, node, address, _kept: (ledger, group, ports, dir) })
    }
}

fn identity() -> Identity {
    Identity::generate(&mut rand::thread_rng())
}

fn url(address: SocketAddr) -> String {
    format!("http://{address}")
}

async fn until_ready(address: SocketAddr) -> Result<()> {
    let (client, url) = (http::client(), url(address) + "/readyz");
    let poll = async {
        while !client.get(&url).send().await.is_ok_and(|reply| reply.status().is_success()) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    Ok(timeout(PATIENCE, poll).await?)
}
