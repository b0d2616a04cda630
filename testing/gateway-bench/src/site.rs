//! A real ledger and one real gateway, in a network of the full size.

use std::{
    collections::BTreeMap, net::SocketAddr, path::PathBuf, process::Command, sync::Arc, time::Duration,
};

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
use veilpay_node::{CancellationToken, NodeConfig, Server, TlsFiles, http, identity_file, network_file, tls};
use veilpay_protocol::{GatewayInfo, Identity, KeyNodeInfo, Network, OperatorInfo};

use crate::{
    Args,
    ledger::Chain,
    peers::{Peers, Voter},
};

/// Only a bound on a hang.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Site {
    pub network: Arc<Network>,
    pub chain: Arc<Chain>,
    pub peers: Arc<Peers>,
    pub gateway: Process,
    /// The gateway's.
    pub url: String,
    _kept: (Process, ProcessGroup, Ports, TempDir),
}

impl Site {
    pub async fn start(args: &Args) -> Result<Self> {
        let (dir, group) = (TempDir::with_prefix("veilpay-gateway-")?, ProcessGroup::new()?);
        let (mut ports, sizes, funder) = (Ports::new(dir.path()), Options::default(), Arc::new(identity()));
        let (ledger_address, feed_address, address) = (ports.take()?, ports.take()?, ports.take()?);
        let (binary, file) = (args.binary.as_ref().unwrap_or(&sizes.binary), |name| dir.path().join(name));

        let tls = args.tls.then(|| certify(file("certificate.pem"), file("key.pem"))).transpose()?;
        let gateway_url = format!("{}://{address}", if args.tls { "https" } else { "http" });

        let mut command = Command::new(binary);
        command.args(["ledger", "--chain-id=31415", "--block-ms=1000", "--data"]).arg(file("ledger"));
        command.args([format!("--listen={ledger_address}"), format!("--fund={}", funder.address())]);
        command.arg("--witness-beside").arg(file("witness"));
        let ledger = group.spawn(&mut command, &file("ledger.log"))?;
        until_ready(&url(ledger_address)).await.context("the ledger does not start")?;

        let servers = |count| try_join_all((0..count).map(|_| Server::bind(([127, 0, 0, 1], 0).into())));
        let (operators, key_nodes) = (servers(sizes.operators).await?, servers(sizes.key_nodes).await?);

        let (rpc, account) =
            (Rpc::new(url(ledger_address))?, identity_file::read_or_create(&file("identity.key"))?);
        let voters = Vec::from_iter(operators.iter().map(|_| identity()));
        let mut committee = committee(&sizes, &operators, &key_nodes, address);
        committee.operators.iter_mut().zip(&voters).for_each(|(info, voter)| info.address = voter.address());
        committee.gateways[0].address = account.address();
        let funder = Sender::new(&Watcher::start(rpc.clone()).await?, funder);
        deployment::fund(&funder, &[account.address()], U256::from(u64::MAX)).await?;
        let deployed = deployment::deploy(&funder, &committee).await?;
        let (network, peers) = (Arc::new(committee.on(&url(feed_address), deployed)), Peers::new());

        let chain = Chain::serve(
            TcpListener::bind(feed_address).await?,
            rpc,
            network.contracts.executor,
            peers.root(),
        )?;
        for (seat, (server, identity)) in operators.into_iter().zip(voters).enumerate() {
            let voter = Voter {
                identity,
                network: network.clone(),
                chain: chain.clone(),
                statement_lag_s: args.statement_lag_s,
                is_slow: seat + 1 >= sizes.operator_quorum,
            };
            tokio::spawn(server.run(peers.clone().operator(voter.into()), CancellationToken::new()));
        }
        for server in key_nodes {
            tokio::spawn(
                server.run(peers.clone().key_node(network.key_nodes.epoch), CancellationToken::new()),
            );
        }

        network_file::write(&file("network.toml"), &network)?;
        NodeConfig { io_threads: Some(args.threads), tls, ..NodeConfig::new("network.toml", address) }
            .write(&file("node.toml"))?;
        let mut command = Command::new("env");
        command.args(args.cores.iter().flat_map(|cores| ["taskset", "-c", cores])).arg(binary);
        let gateway =
            group.spawn(command.args(["gateway", "--config"]).arg(file("node.toml")), &file("node.log"))?;
        until_ready(&gateway_url)
            .await
            .with_context(|| std::fs::read_to_string(file("node.log")).unwrap_or_default())?;
        Ok(Self { network, chain, peers, gateway, url: gateway_url, _kept: (ledger, group, ports, dir) })
    }

    /// The gateway's counters that have no labels. They say where calls were lost, and how busy its pool was.
    pub async fn counters(&self) -> Result<BTreeMap<String, u64>> {
        let text = http::client().get(format!("{}/metrics", self.url)).send().await?.text().await?;
        let counter = |line: &str| {
            let (name, count) = line.strip_prefix("veilpay_")?.split_once("_total ")?;
            Some((name.to_owned(), count.parse().ok()?))
        };
        Ok(text.lines().filter_map(counter).collect())
    }
}

fn committee(
    sizes: &Options,
    operators: &[Server],
    key_nodes: &[Server],
    gateway: SocketAddr,
) -> CommitteeFile {
    let operator =
        |server: &Server| OperatorInfo { address: identity().address(), url: url(server.address()) };
    let key_node = |server: &Server| KeyNodeInfo {
        address: identity().address(),
        sealing_key: deployment::first_dealing_key(&identity()),
        url: url(server.address()),
    };
    let gateway = |_| GatewayInfo { address: identity().address(), url: url(gateway) };
    CommitteeFile {
        operator_quorum: sizes.operator_quorum,
        key_threshold: sizes.key_threshold,
        change_delay_s: deployment::default_change_delay_s(),
        registrar: None,
        registrar_url: None,
        operators: operators.iter().map(operator).collect(),
        key_nodes: key_nodes.iter().map(key_node).collect(),
        gateways: (0..sizes.gateways).map(gateway).collect(),
    }
}

fn identity() -> Identity {
    Identity::generate(&mut rand::thread_rng())
}

fn url(address: SocketAddr) -> String {
    format!("http://{address}")
}

/// Writes a certificate that this process trusts.
fn certify(certificate: PathBuf, key: PathBuf) -> Result<TlsFiles> {
    // The library's default is P-384, whose signature costs more than all the rest of a read.
    let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let made = rcgen::CertificateParams::new(["127.0.0.1".to_owned()])?.self_signed(&pair)?;
    std::fs::write(&certificate, made.pem())?;
    std::fs::write(&key, pair.serialize_pem())?;
    tls::trust(&certificate)?;
    Ok(TlsFiles { certificate, key })
}

async fn until_ready(url: &str) -> Result<()> {
    let (client, url) = (http::client(), format!("{url}/readyz"));
    let poll = async {
        while !client.get(&url).send().await.is_ok_and(|reply| reply.status().is_success()) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    Ok(timeout(PATIENCE, poll).await?)
}
