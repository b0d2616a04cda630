//! A network of the first release never gets a second upgrade, whichever release made the first.

use std::sync::Arc;

use serde::de::IgnoredAny;
use veilpay_chain::{Sender, Watcher};
use veilpay_localnet::upgrade;
use veilpay_node::network_file;
use veilpay_protocol::{Contracts, Founding, Network};

use super::Thawed;
use crate::support::command::veilpay;

async fn assert_is_found(release: &str) {
    let thawed = Thawed::<IgnoredAny>::of_release(release, "upgraded");
    let (client, dir) = (thawed.up("--block-ms 200 --pad-scale 0").await, thawed.dir());
    let upgraded = network_file::read(&dir.join(".veilpay/network.toml")).unwrap();
    let Contracts { executor, founding, .. } = upgraded.contracts;
    let founding = founding.map(|it| Founding { since: 0, seed: Default::default(), ..it });
    let contracts = Contracts { executor, founding, ..Contracts::default() };
    let first = Network { contracts, token: None, ..upgraded.clone() };

    // Anyone can make another, with which no key node has registered.
    let watcher = Watcher::start(client.rpc().clone()).await.unwrap();
    let stranger = Sender::new(&watcher, Arc::new(thawed.key(".veilpay/funder")));
    let other = upgrade::deploy(&stranger, &first, 77).await.unwrap();
    for (name, wrong) in [("first", &first), ("other", &other)] {
        network_file::write(&dir.join(name), wrong).unwrap();
        let line = format!("network upgrade --network {name} --out {name}.toml --key .veilpay/funder.key");
        veilpay(dir, &format!("{line} --change-delay 77")).await.failed(3, "has an upgrade already");
        veilpay(dir, &line).await.succeeded();
        assert_eq!(
            network_file::read(&dir.join(format!("{name}.toml"))).unwrap().contracts,
            upgraded.contracts
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_upgrade_that_the_second_release_made_is_found_and_a_strangers_is_not() {
    assert_is_found("4cd33282").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_upgrade_that_the_third_release_made_is_found_and_a_strangers_is_not() {
    assert_is_found("45467612").await;
}
