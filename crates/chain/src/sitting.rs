//! Who sits in a network's committees now. The network file says only who did at first.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes};
use veilpay_protocol::Network;
use veilpay_protocol::abi::Committees::{cardOfCall, epochsCall, revisionCall, sittingCall, sittingReturn};
use veilpay_protocol::abi::Spares::{Lineup, lineupCall};

use crate::{Rpc, RpcError, Tag};

impl Rpc {
    /// The view of `network` at a block, with its key nodes' public keys. Those are empty until the key is made.
    /// It takes one call, and so lacks the spares and the URLs that members have registered.
    pub async fn sitting(&self, network: &Network, tag: Tag) -> Result<(Network, Bytes), RpcError> {
        let sittingReturn { operators, keyNodes: key_nodes } =
            self.call(network.contracts.committees, &sittingCall, tag).await?;
        Ok((network.seated(&operators, &key_nodes, &[], &BTreeMap::new()), key_nodes.publicKeys))
    }

    /// The view of `network` at a block, for whoever calls its members and spares. They may register anything as
    /// their URL, so only what `is_safe` is taken.
    pub async fn sitting_with_urls(
        &self,
        network: &Network,
        tag: Tag,
        is_safe: fn(&str) -> bool,
    ) -> Result<Network, RpcError> {
        let contract = network.contracts.committees;
        // It is read first, so that a change between two calls makes the view look older than it is, and never newer.
        let revision = self.revision(network, tag).await?;
        let (sittingReturn { operators, keyNodes: key_nodes }, lineup) =
            tokio::try_join!(self.call(contract, &sittingCall, tag), self.lineup(network, tag))?;
        let (operators, spares) = lineup.map_or((operators, Vec::new()), |it| (it.operators, it.spares));
        let members = operators.members.iter().chain(&spares).chain(&key_nodes.roster.members);
        let calls: Vec<_> = members.map(|&account| cardOfCall { account }).collect();
        let cards = self.call_each(contract, &calls, tag).await?;
        let urls = calls.iter().zip(cards).map(|(call, card)| (call.account, card.url));
        let urls = urls.filter(|(_, url)| is_safe(url)).collect();
        Ok(Network { revision, ..network.seated(&operators, &key_nodes, &spares, &urls) })
    }

    /// The operators, the spares and the key nodes' marks. `None` while the network runs code that has no spares.
    pub async fn lineup(&self, network: &Network, tag: Tag) -> Result<Option<Lineup>, RpcError> {
        if_known(self.call(network.contracts.committees, &lineupCall, tag).await)
    }

    /// What a view's [`revision`](Network::revision) is at a block.
    pub async fn revision(&self, network: &Network, tag: Tag) -> Result<B256, RpcError> {
        Ok(if_known(self.call(network.contracts.committees, &revisionCall, tag).await)?.unwrap_or_default())
    }

    /// Whether either committee has had a change that is final, since this view. A swap is none.
    pub async fn is_outdated(&self, network: &Network) -> Result<bool, RpcError> {
        let epochs = self.call(network.contracts.committees, &epochsCall, Tag::Finalized).await?;
        Ok(epochs.operators > network.operators.epoch || epochs.keyNodes > network.key_nodes.epoch)
    }
}

fn if_known<T>(reply: Result<T, RpcError>) -> Result<Option<T>, RpcError> {
    match reply {
        Err(RpcError::Reverted(_)) => Ok(None),
        reply => reply.map(Some),
    }
}
