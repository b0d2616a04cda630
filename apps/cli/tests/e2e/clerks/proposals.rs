//! What a second approver must not sign, and what no officer may be told of a proposal.

use std::fs;

use serde_json::{Value, json};

use super::Desk;

impl Desk {
    pub(super) async fn appoint_cfo(&self) {
        let officers = format!("--employer {} --approver {}", self.party("boss"), self.party("cfo"));
        self.net.fund(&[self.party("cfo")]).await.unwrap();
        self.boss(&format!("officers {officers} {}", self.consent("cfo", &officers).await)).await.succeeded();
    }

    fn proposal(&self) -> Value {
        serde_json::from_slice(&fs::read(self.dir().join("job.json")).unwrap()).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_approver_checks_all_that_a_proposal_says() {
    let (desk, [ann, bob]) = Desk::staffed().await;
    desk.boss(&format!("dismiss {bob}")).await.succeeded();
    desk.appoint_cfo().await;
    desk.boss("hire staff.csv --rehire --proposal job.json").await.failed(5, "waits for");
    desk.run("cfo", "payroll hire staff.csv --proposal job.json").await.failed(3, "was dismissed");

    // None of these changes the steps of a raise.
    let raise = format!("payroll salary {ann} 5500 --proposal job.json");
    desk.run("boss", &raise).await.failed(5, "waits for");
    let honest = desk.proposal();
    let edits = [
        ("expires_at", json!(honest["expires_at"].as_u64().unwrap() + 3_600), "over four days"),
        ("secret", json!(format!("0x{}", "11".repeat(16))), "not for this file"),
        ("firm_name", json!("Zenith"), "not for this file"),
        ("note", json!("harmless"), "unknown field"),
    ];
    for (field, value, reason) in edits {
        let mut edited = honest.clone();
        edited[field] = value;
        desk.write("job.json", edited.to_string());
        desk.run("cfo", &raise).await.failed(3, reason);
    }

    desk.write("job.json", honest.to_string());
    let other = Desk { payroll: desk.create("--reference other").await, ..desk };
    other.boss("cancel job.json").await.failed(3, "is for the firm");
}
