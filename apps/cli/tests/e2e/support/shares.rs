//! Asks a key node for its share as a gateway does, with no gateway or client library between.

use std::time::Duration;

use veilpay_node::Peer;
use veilpay_protocol::stream::{Refused, Want, WantShares};
use veilpay_protocol::{Class, wire::Answer};

/// Only a bound on a hang.
const PATIENCE: Duration = Duration::from_secs(300);

/// What becomes of one want, on a stream of its own. A stream that ends or sheds it has said nothing, and another is
/// opened. Dropping the future cancels the want.
pub async fn outcome(key_node: &Peer, class: Class, want: Want) -> Result<Answer, Refused> {
    let attempt = async || {
        let (outbox, mut inbox) = key_node.subscribe::<WantShares>(class).await.ok()?;
        while inbox.recv().await?.credit == 0 {}
        outbox.send(WantShares { cancel: Vec::new(), add: vec![want.clone()] }).await.then_some(())?;
        loop {
            let mut push = inbox.recv().await?;
            match (push.answers.pop(), push.refused.pop()) {
                (Some((_, answer)), _) => return Some(Ok(answer)),
                (None, Some((_, refused))) => return (refused != Refused::Shed).then_some(Err(refused)),
                (None, None) => {}
            }
        }
    };
    let persist = async {
        loop {
            match attempt().await {
                Some(outcome) => return outcome,
                None => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    };
    tokio::time::timeout(PATIENCE, persist).await.expect("a key node settles every want")
}
