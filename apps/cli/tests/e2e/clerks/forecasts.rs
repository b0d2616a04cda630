//! What a command says that it will take, of a quota and of a block, against what it takes.

use veilpay_localnet::Options;
use veilpay_protocol::Address;

use super::Desk;
use crate::{anvil::on_anvil, support::command::veilpay};

impl Desk {
    async fn quota_ms(&self) -> u64 {
        let line = format!("quota show {} --json --network network.toml", self.payroll);
        veilpay(self.net.plan().dir(), &line).await.json()["quota"]["available_ms"].as_u64().unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_file_takes_more_of_the_quota_than_was_forecast() {
    let (desk, _) = Desk::backed().await;
    let [ann, bob] = ["ann", "bob"].map(|name| desk.party(name));
    desk.write("items.csv", format!("address,federal,garnishment,net\n{ann},50,5,600\n{bob},50,5,600\n"));
    desk.boss("fund 20000").await.succeeded();
    for line in ["hire staff.csv", "pay pay.csv --period 2027-01", "pay items.csv --period 2027-02"] {
        if line.contains("items") {
            desk.run("ann", "advance 900").await.succeeded();
        }
        desk.set_quota("0.001").await;
        let forecast = desk.boss(&format!("{line} --check-quota")).await.json();
        let forecast_ms = forecast["shortfall"]["cost_ms"].as_u64().unwrap();
        desk.set_quota("100").await;
        desk.boss(line).await.succeeded();
        let taken_ms = 100_000 - desk.quota_ms().await;
        assert!((taken_ms..taken_ms + 4_000).contains(&forecast_ms), "{line}: {forecast_ms} for {taken_ms}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_batch_fits_a_block_of_fifteen_million() {
    on_anvil(Options::small(), &["--gas-limit", "15000000"], async |net| {
        let mut desk = Desk { net, dir: tempfile::tempdir().unwrap(), payroll: String::new() };
        desk.net.fund(&[desk.party("boss")]).await.unwrap();
        for (file, header, cells) in [
            ("staff", "salary,limit", "4200,100"),
            ("raises", "salary,limit", "4300,200"),
            ("pay", "bonus", "1"),
            ("items", "federal,net", "1,900"),
        ] {
            let row = |n| format!("{},{cells}\n", Address::repeat_byte(n));
            desk.write(file, format!("address,{header}\n{}", String::from_iter((1..=33).map(row))));
        }
        let grant = format!("grant-tax {} pay", desk.party("tax"));
        let revoke = format!("revoke {}", desk.party("tax"));
        let both =
            ["fund 900000", "hire staff", "pay pay --run 1 --period 2027-01", &grant, &revoke, "statements"];
        desk.payroll = desk.create("--books-only").await;
        for line in
            both.iter().chain(&["terms raises", "pay items --period 2027-02", "dismiss-file pay --yes"])
        {
            desk.boss(line).await.succeeded();
        }
        desk.create_old().await;
        for line in ["fund 900000", "hire staff", "pay pay --run 1 --period 2027-01 --only 1"] {
            desk.before(line).await;
        }
        for line in both[2..].iter().chain(&["move --paid-until 2027-01-31"]) {
            desk.boss(line).await.succeeded();
        }
    })
    .await;
}
