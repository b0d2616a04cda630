//! Two firms that do the same with different amounts look alike on the ledger.

use serde_json::{Value, json};
use veilpay_chain::Tag;

use super::Desk;

impl Desk {
    /// What an onlooker can measure of each transaction since a block: its call, its size, and those of its events.
    async fn shapes_since(&self, first: u64) -> Vec<String> {
        let (rpc, mut shapes) = (self.net.rpc(), Vec::new());
        for number in first..=rpc.header(Tag::Latest).await.unwrap().number {
            let block: Value =
                rpc.request("eth_getBlockByNumber", json!([format!("{number:#x}"), true])).await.unwrap();
            for transaction in block["transactions"].as_array().unwrap() {
                if !transaction["to"].as_str().is_some_and(|it| it.eq_ignore_ascii_case(&self.payroll)) {
                    continue;
                }
                let input = transaction["input"].as_str().unwrap();
                shapes.push(format!("call {} of {}", &input[..10], input.len()));
                let receipt: Value =
                    rpc.request("eth_getTransactionReceipt", json!([transaction["hash"]])).await.unwrap();
                let size = |log: &Value| log["data"].as_str().unwrap().len();
                let logs = receipt["logs"].as_array().unwrap().iter();
                shapes.extend(logs.map(|log| format!("event {} of {}", log["topics"][0], size(log))));
            }
        }
        shapes
    }

    /// A month of a new firm, in which Ann has these figures.
    async fn month(
        &mut self,
        options: &str,
        [salary, limit, advance, bonus, tax]: [&str; 5],
        note: &str,
    ) -> Vec<String> {
        self.payroll = self.create(&format!("{options} --reference {salary}")).await;
        let ([ann, bob], first) = (
            ["ann", "bob"].map(|name| self.party(name)),
            self.net.rpc().header(Tag::Latest).await.unwrap().number,
        );
        self.write("staff.csv", format!("address,salary,limit\n{ann},{salary},{limit}\n{bob},300,\n"));
        self.write("pay.csv", format!("address,bonus,payslip note\n{ann},{bonus},{note}\n{bob},1,Thanks\n"));
        self.write("items.csv", format!("address,net,federal\n{ann},9,{tax}\n{bob},9,1\n"));
        for line in ["fund 10000", "hire staff.csv --yes"] {
            self.boss(line).await.succeeded();
        }
        self.run("ann", &format!("advance {advance} --payer boss")).await.succeeded();
        for file in ["pay.csv", "pay.csv --off-cycle a", "items.csv --off-cycle b"] {
            self.boss(&format!("pay {file} --period 2027-01 --yes")).await.succeeded();
        }
        self.boss(&format!("withdraw {advance} --reference out")).await.succeeded();
        self.shapes_since(first).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_transaction_or_event_of_a_month_depends_on_its_amounts() {
    let (mut desk, token) = Desk::backed().await;
    let options = format!("--token {token} --federal-to {}", desk.party("irs"));
    let small = desk.month(&options, ["10", "1", "0.01", "0", "0"], "").await;
    let large =
        desk.month(&options, ["5432.10", "1500", "1500", "255.99", "77.77"], "For the long night").await;
    assert!(small.iter().filter(|it| it.starts_with("call")).count() > 15, "{small:#?}");
    assert_eq!(small.iter().zip(&large).find(|(one, other)| one != other), None);
    assert_eq!(small.len(), large.len());
}
