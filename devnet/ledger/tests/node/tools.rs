//! Foundry's tools, as `tools/install.sh` leaves them, work against the node unchanged.

use std::path::{Path, PathBuf};

use serde_json::Value;
use tokio::process::Command;

use crate::harness::*;

const CONTRACT: &str = r#"// SPDX-License-Identifier: MIT
pragma solidity ^0.8.24;
contract Till {
    uint256 public total;
    event Added(uint256 indexed amount);
    function add(uint256 amount) external { require(amount > 0, "nothing"); total += amount; emit Added(amount); }
}"#;

fn tool(name: &str) -> PathBuf {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools/bin").join(name);
    path.canonicalize().expect("the tools are missing: run tools/install.sh")
}

#[tokio::test]
async fn forge_deploys_and_cast_sends_calls_and_finds_logs() {
    let site = Site::new();
    let (ledger, _) = site.start(50).await;
    std::fs::create_dir_all(site.path("project/src")).unwrap();
    std::fs::write(site.path("project/src/Till.sol"), CONTRACT).unwrap();
    let settings = format!("[profile.default]\noffline = true\nsolc = {:?}", tool("solc"));
    std::fs::write(site.path("project/foundry.toml"), settings).unwrap();
    let run = async |line: String| {
        let mut words = line.split(' ');
        let mut command = Command::new(tool(words.next().unwrap()));
        command.args(words).current_dir(site.path("project")).env("ETH_RPC_URL", ledger.url());
        let output = command.output().await.unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    };
    let key = format!("--private-key {}", Wallet(0).secret());

    let created = run(format!("forge create src/Till.sol:Till --broadcast --json {key}")).await.unwrap();
    let created: Value = serde_json::from_str(&created).unwrap();
    let till = created["deployedTo"].as_str().unwrap();
    run(format!("cast send {till} add(uint256) 5 {key}")).await.unwrap();
    run(format!("cast send {till} add(uint256) 7 --legacy {key}")).await.unwrap();
    let refused = run(format!("cast send {till} add(uint256) 0 {key}")).await.unwrap_err();
    assert!(refused.contains("nothing"), "{refused}");

    assert_eq!(run(format!("cast call {till} total()(uint256)")).await.unwrap(), "12");
    let logs = run(format!("cast logs --json --from-block 0 --address {till} Added(uint256)")).await.unwrap();
    assert_eq!(serde_json::from_str::<Vec<Value>>(&logs).unwrap().len(), 2);
}
