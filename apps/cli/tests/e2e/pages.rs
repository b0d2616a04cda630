//! `veilpay pages`, for a network that `up` did not start.

use std::process::Stdio;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use veilpay_node::http;

use crate::{
    employer::Office,
    support::command::{command, veilpay},
};

#[tokio::test(flavor = "multi_thread")]
async fn the_pages_of_a_deployed_network_describe_it_and_give_away_no_other_file() {
    let office = Office::open().await;
    let line = format!("pages --listen 127.0.0.1:0 --network {}", office.net.network_file().display());
    let mut server = tokio::process::Command::from(command(office.dir.path(), &line));
    let mut server = server.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let said = BufReader::new(server.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    let url = said.strip_prefix("The pages are at ").unwrap();
    let get = async |path: &str| http::client().get(format!("{url}{path}")).send().await.unwrap();

    let network = get("/network.json").await;
    assert_eq!(network.headers()["content-security-policy"], "frame-ancestors 'none'");
    assert_eq!(network.json::<Value>().await.unwrap(), serde_json::to_value(office.net.network()).unwrap());
    for path in
        ["/sample.json", "/boss", "/..%2fpackage.json", &format!("/{}/boss", office.dir.path().display())]
    {
        assert_eq!(get(path).await.status(), 404, "{path}");
    }
}

#[tokio::test]
async fn the_pages_are_not_served_beyond_this_machine_without_tls() {
    let dir = tempfile::tempdir().unwrap();
    veilpay(dir.path(), "pages --listen 0.0.0.0:0").await.failed(3, "--tls-certificate");
}
