//! A gateway's refusal counts only if the ledger bears it out.

use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::sleep;
use veilpay_chain::{Header, RpcError, Tables, Tag};
use veilpay_protocol::abi::{Decryption, Executor::Access};
use veilpay_protocol::gateway::ProblemKind;
use veilpay_protocol::permit::NAMED_BLOCK_LIFETIME_S;

use crate::Client;
use crate::query::{Query, Way};

const HEAD_POLL: Duration = Duration::from_millis(200);

/// Why a read cannot be served as it was sent, by the ledger's word.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Refusal {
    Denied,
    /// The reader may see the values, but not by permanent grants alone.
    NeedsLedger,
    /// The block that the permit names is too old, or is gone. The client has dropped the permit.
    Outdated,
    /// The permit or the request does not count at the ledger's time.
    Misdated {
        ledger_time_s: u64,
    },
}

/// A backend that stopped on an abandoned fork can pass for the head. But it makes no higher block, so a denial
/// must hold in one of those too. So must a time that is earlier than the reader's own.
pub(crate) async fn confirm(
    client: &Client,
    query: &Query,
    said: ProblemKind,
    on_denial: &Notify,
) -> Result<Option<Refusal>, RpcError> {
    if let (Way::Direct(session), ProblemKind::Expired) = (&query.way, said) {
        let (rpc, named) = (client.rpc(), session.permit().permit.block());
        let (newest, found) = tokio::try_join!(rpc.header(Tag::Finalized), rpc.final_header(named.number))?;
        if found.hash != named.hash
            || newest.timestamp >= found.timestamp.saturating_add(NAMED_BLOCK_LIFETIME_S)
        {
            client.shared.permits.forget(session);
            return Ok(Some(Refusal::Outdated));
        }
    }
    let first = client.rpc().header(Tag::Latest).await?;
    match refusal_at(&first, client, query).await? {
        Some(Refusal::Denied) => on_denial.notify_one(),
        Some(Refusal::Misdated { ledger_time_s }) if ledger_time_s < expiry_of(query) => {
            // An idle ledger's time is always earlier.
            if said != ProblemKind::Expired {
                return Ok(None);
            }
        }
        settled => return Ok(settled),
    }
    loop {
        let head = client.rpc().header(Tag::Latest).await?;
        if head.number > first.number {
            return refusal_at(&head, client, query).await;
        }
        sleep(HEAD_POLL).await;
    }
}

fn expiry_of(query: &Query) -> u64 {
    match &query.way {
        Way::Direct(session) => session.permit().permit.expires_at,
        Way::Ledger(signed) => signed.request.expiry,
    }
}

async fn refusal_at(head: &Header, client: &Client, query: &Query) -> Result<Option<Refusal>, RpcError> {
    let (rpc, mut read) = (client.rpc(), query.read.to_abi(query.reader));
    let decryption = rpc.newest(&client.network().contracts, head.tag()).await?.decryption;
    if matches!(query.way, Way::Direct(_)) {
        // Such a read need not show its rows, so the ledger would deny it them.
        let tables = Tables::new(rpc.clone(), client.network(), 0).as_of(head, &query.read.handles).await?;
        read.handles.retain(|&handle| !tables.iter().any(|table| table.allows(query.reader, handle.into())));
    }
    let access = match read.handles.is_empty() {
        true => Access { isAllowed: true, isPermanent: true, ..Access::default() },
        false => {
            let call = Decryption::mayReadCall { reads: vec![read] };
            rpc.call(decryption, &call, head.tag()).await?.pop().unwrap_or_default()
        }
    };
    let misdated = Refusal::Misdated { ledger_time_s: head.timestamp };
    match &query.way {
        Way::Direct(_) if !access.isAllowed => Ok(Some(Refusal::Denied)),
        Way::Direct(_) if !access.isPermanent => Ok(Some(Refusal::NeedsLedger)),
        Way::Direct(session) => Ok((!session.permit().permit.is_current(head.timestamp)).then_some(misdated)),
        Way::Ledger(signed) if access.isAllowed && head.timestamp <= signed.request.expiry => Ok(None),
        Way::Ledger(_) => {
            // A request that got into a block while it was allowed is still owed its answer.
            let block =
                rpc.call(decryption, &Decryption::requestedAtCall { id: query.id }, head.tag()).await?;
            Ok((block == 0).then_some(if access.isAllowed { misdated } else { Refusal::Denied }))
        }
    }
}
