//! A worker who has no gas.

use std::fs;

use axum::{Router, http::StatusCode, routing::post};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use veilpay_localnet::Registrar;

use super::Desk;

#[tokio::test(flavor = "multi_thread")]
async fn an_advance_needs_no_gas_and_no_relayer_can_have_one_called_done_that_is_not() {
    let desk = Desk::with(Registrar::OnRequest).await;
    desk.write("staff.csv", format!("address,salary,limit\n{},5000,1000\n", desk.party("ann")));
    desk.boss("hire staff.csv").await.succeeded();
    assert_eq!(desk.run("ann", "advance 300").await.json()["headroom"], "700.00");
    // Both sign with one nonce. The relayer may turn one away as busy, but the firm must refuse neither.
    for ran in join_all([(); 2].map(|()| desk.run("ann", "advance 100 --reference a"))).await {
        assert!([0, 5, 8].contains(&ran.code), "{}", ran.stderr);
    }
    assert_eq!(desk.run("ann", "advance 100 --reference a").await.json()["headroom"], "600.00");

    let filter = json!([{ "fromBlock": "0x0", "address": desk.payroll }]);
    let logs: Value = desk.net.rpc().request("eth_getLogs", filter).await.unwrap();
    let lie = json!({ "hash": logs[0]["transactionHash"] }).to_string();
    let (file, url) = (desk.net.network_file(), desk.net.network().registrar_url.clone().unwrap());
    let network = fs::read_to_string(&file).unwrap();
    for (status, exit, words) in
        [(200, 8, "another transaction"), (403, 4, "does not pay"), (429, 5, "busy"), (502, 8, "no answer")]
    {
        let (listener, reply) = (
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
            (StatusCode::from_u16(status).unwrap(), lie.clone()),
        );
        fs::write(&file, network.replace(&url, &format!("http://{}", listener.local_addr().unwrap())))
            .unwrap();
        tokio::spawn(
            axum::serve(listener, Router::new().route("/v1/relay", post(async |_: String| reply)))
                .into_future(),
        );
        desk.run("ann", "advance 1").await.failed(exit, words);
    }
}
