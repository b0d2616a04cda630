//! The third release's firms keep their figures, their money and their references, whatever keys hold them.

use std::collections::BTreeMap;

use serde::Deserialize;
use veilpay_client::Client;

use super::{Read, Thawed, stores};

#[derive(Deserialize)]
pub struct Expected {
    pub(super) reads: Vec<Read>,
    /// For each firm's employer, commands to run in order.
    pub(super) sequels: BTreeMap<String, Vec<Read>>,
}

impl Thawed<Expected> {
    async fn assert_opens_whole(&self, client: &Client) {
        assert_eq!(stores::operators_that_worked(client).await, [0usize; 0]);
        self.assert_figures_and_sequels().await;
    }

    pub(super) async fn assert_figures_and_sequels(&self) {
        self.compare(&self.expected.reads).await;
        assert_eq!(self.expected.sequels.len(), 11);
        let play = async |sequel: &Vec<Read>| {
            for step in sequel {
                self.run(step).await;
            }
        };
        futures::future::join_all(self.expected.sequels.values().map(play)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_it_founded_opens_whole_and_its_money_can_be_spent() {
    let thawed = Thawed::<Expected>::of_release("45467612", "founded");
    thawed.assert_opens_whole(&thawed.up("").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_it_upgraded_opens_whole_and_its_money_can_be_spent() {
    let thawed = Thawed::<Expected>::of_release("45467612", "upgraded");
    thawed.assert_opens_whole(&thawed.up("").await).await;
}
