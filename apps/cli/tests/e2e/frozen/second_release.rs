//! The second release's firms keep their figures, their money and their references.

use serde::Deserialize;

use super::{Read, Thawed, stores};
use crate::support::command::veilpay;

#[derive(Deserialize)]
pub struct Expected {
    pub(super) reads: Vec<Read>,
    /// For each firm, commands to run in order.
    pub(super) sequels: Vec<Vec<Read>>,
}

async fn assert_opens_whole(name: &str) {
    let thawed = Thawed::<Expected>::of_release("4cd33282", name);
    let client = thawed.up("").await;
    assert_eq!(stores::operators_that_worked(&client).await, [0usize; 0]);
    assert_all_figures_and_sequels(&thawed).await;
}

pub async fn assert_all_figures_and_sequels(thawed: &Thawed<Expected>) {
    thawed.compare(&thawed.expected.reads).await;
    assert_eq!(thawed.expected.sequels.len(), 4);
    let mut withdrawing = Vec::new();
    for read in thawed.expected.reads.iter().filter(|it| it.command.starts_with("payroll treasury")) {
        let shown = veilpay(thawed.dir(), &format!("{} --json", read.command)).await.json();
        withdrawing.extend(shown["withdrawing"].as_str().map(String::from));
    }
    assert_eq!(withdrawing, ["5000.00"]);
    let play = async |sequel: &Vec<Read>| {
        for step in sequel {
            thawed.run(step).await;
        }
    };
    futures::future::join_all(thawed.expected.sequels.iter().map(play)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_it_founded_opens_whole_and_all_its_money_can_be_spent() {
    assert_opens_whole("founded").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_it_upgraded_opens_whole_and_all_its_money_can_be_spent() {
    assert_opens_whole("upgraded").await;
}
