//! Puts a request on the ledger at its reader's expense, if no gateway will pay for that.

use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use tokio::time::sleep;
use veilpay_chain::{Sender, Tag, Tx};
use veilpay_protocol::abi::Decryption;
use veilpay_protocol::{RequestId, SignedRequest, Via};

use crate::Client;

/// For the other gateways to pay, since the one that refused may be lying.
const GRACE: Duration = Duration::from_secs(3);

pub(crate) type Payer = Shared<BoxFuture<'static, Option<Sender>>>;

/// Sends the request if it can be answered in no other way. `None` if nothing was sent.
pub(crate) async fn submit(
    client: &Client,
    id: RequestId,
    signed: &SignedRequest,
    payer: Payer,
) -> Option<()> {
    sleep(GRACE).await;
    let (rpc, decryption) = (client.rpc(), client.network().contracts.decryption);
    let head = rpc.header(Tag::Latest).await.ok()?.tag();
    let reads = vec![signed.to_read()];
    let access = rpc.call(decryption, &Decryption::mayReadCall { reads }, head).await.ok()?.pop()?;
    let is_direct = access.isPermanent && signed.request.via == Via::Any;
    let block = rpc.call(decryption, &Decryption::requestedAtCall { id }, head).await.ok()?;
    if !access.isAllowed || is_direct || block != 0 {
        return None;
    }
    let tx = Tx::call(decryption, &Decryption::submitCall { requests: vec![signed.to_abi()] });
    let sent = payer.await?.send(tx).await;
    let pending = sent.inspect_err(|error| tracing::debug!(%error, "cannot submit a request")).ok()?;
    drop(pending.included().await);
    Some(())
}
