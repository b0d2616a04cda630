//! A service manager restarts no node that ends with 3, so only a wrong setting may end one so.

use std::{fs, net::TcpListener};

use futures::future::join_all;
use rustix::io::Errno;
use veilpay_localnet::{NodeId, Options, Ports, ProcessGroup};

use crate::support::{
    command::{build_library, command, veilpay},
    network::{TestNet, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_error_that_may_pass_is_not_called_a_bad_configuration() {
    let (net, dir) = (TestNet::start(Options::small()).await, tempfile::tempdir().unwrap());
    let library = build_library("tests/e2e/failing_open.c", dir.path());
    let group = ProcessGroup::new().unwrap();
    for (id, role) in
        [(NodeId::operator(0), "operator"), (NodeId::key(0), "keynode"), (NodeId::gateway(0), "gateway")]
    {
        net.kill(id);
        for file in ["node.lock", "node.toml", "identity.key"] {
            for errno in [Errno::IO, Errno::ROFS, Errno::NOSPC, Errno::NOENT] {
                let mut node = command(&net.plan().node(id).dir, role);
                node.env("LD_PRELOAD", &library).env("FAILING_FILE", file);
                node.env("FAILING_ERRNO", errno.raw_os_error().to_string());
                let log = dir.path().join(format!("{role}-{file}-{}", errno.raw_os_error()));
                let mut node = group.spawn(&mut node, &log).unwrap();
                let outcome = eventually("it ends, or tries again", async || {
                    let stays = || fs::read_to_string(&log).ok()?.contains("starting again").then_some(None);
                    node.exit_status().map(|status| Some(status.code())).or_else(stays)
                });
                assert_eq!(
                    outcome.await,
                    (errno == Errno::NOENT).then_some(Some(3)),
                    "{role}, {file}, {errno}"
                );
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_port_is_taken_for_a_while_starts_once_it_is_free() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let nodes = [NodeId::LEDGER, NodeId::operator(0), NodeId::key(0), NodeId::gateway(0)];
    let outlast = async |id| {
        net.kill(id);
        let squatter = TcpListener::bind(net.plan().node(id).listen).unwrap();
        net.start(id).unwrap();
        let log = net.plan().node(id).log_file();
        eventually("it has tried", async || fs::read_to_string(&log).ok()?.find("cannot listen")).await;
        drop(squatter);
        net.wait_ready(id).await.unwrap();
    };
    join_all(nodes.map(outlast)).await;
}

#[tokio::test]
async fn a_lone_ledger_whose_log_was_cut_short_ends_with_code_3() {
    let (dir, group) = (tempfile::tempdir().unwrap(), ProcessGroup::new().unwrap());
    let (line, log) =
        ("ledger --data data --witness-beside witness --listen 127.0.0.1:0", dir.path().join("log"));
    let node = group.spawn(&mut command(dir.path(), line), &log).unwrap();
    eventually("it is ready", async || fs::read_to_string(&log).ok()?.find("ledger ready")).await;
    drop(node);
    let blocks = fs::File::options().write(true).open(dir.path().join("data/blocks.log")).unwrap();
    blocks.set_len(200).unwrap();
    veilpay(dir.path(), line).await.failed(3, "final blocks may be lost");
}

#[tokio::test]
async fn replicas_on_a_full_disk_start_again_by_themselves() {
    let (dir, group) = (tempfile::tempdir().unwrap(), ProcessGroup::new().unwrap());
    let (dir, mut ports) = (dir.path(), Ports::new(dir.path()));
    veilpay(dir, "keygen secret").await.succeeded();
    let [a, b, c] = [(); 3].map(|()| ports.take().unwrap());
    let all = format!(
        "--replicas http://{a},http://{b},http://{c} --secret-file secret --witness-beside witness --min-free-mb {}",
        u32::MAX
    );
    let stays = async |(seat, listen)| {
        let (line, log) = (
            format!("ledger --data {seat} --seat {seat} --listen {listen} {all}"),
            dir.join(format!("{seat}.log")),
        );
        let mut node = group.spawn(&mut command(dir, &line), &log).unwrap();
        let tries_again = async || {
            let logged = fs::read_to_string(&log).ok()?;
            assert_eq!(node.exit_status(), None, "{logged}");
            logged
                .lines()
                .any(|line| line.contains("starting again") && line.contains("the disk is full"))
                .then_some(())
        };
        eventually("it tries again", tries_again).await;
        node
    };
    join_all((0..3).zip([a, b, c]).map(stays)).await;
}
