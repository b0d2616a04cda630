//! What the audit relies on to see a vote that comes too soon.

use veilpay_localnet::{NodeId, Options};
use veilpay_node::Peer;
use veilpay_operator::Status;

use crate::support::{
    calculator::Calculator,
    network::{PATIENCE, TestNet},
};

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_shows_the_head_of_its_first_push_and_of_no_later_one() {
    let net = TestNet::start(Options { operators: 1, operator_quorum: 1, ..Options::small() }).await;
    let calculator = Calculator::deploy(&net).await;
    let operator = Peer::new(net.plan().node(NodeId::operator(0)).direct_url());
    let shown = async || {
        let status = operator.get("/v1/status", PATIENCE).await.unwrap();
        serde_json::from_slice::<Status>(&status).unwrap().head_at_first_push
    };
    let compute_and_read = async |value| {
        let (block, handles) = calculator.run(&[calculator.encrypt(value, 1).await]).await.unwrap();
        calculator.read(&handles).await;
        block
    };

    assert_eq!(shown().await, None);
    let block = compute_and_read(1).await;
    let first = shown().await;
    assert!(first >= Some(block), "{first:?} is before block {block}");
    compute_and_read(2).await;
    assert_eq!(shown().await, first);
}
