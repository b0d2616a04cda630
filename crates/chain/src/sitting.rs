//! Who sits in a network's committees now. The network file says only who did at first.

use std::collections::BTreeMap;

use alloy_primitives::Bytes;
use veilpay_protocol::Network;
use veilpay_protocol::abi::Committees::{cardOfCall, epochsCall, sittingCall, sittingReturn};

use crate::{Rpc, RpcError, Tag};

impl Rpc {
    /// The view of `network` at a block, with its key nodes' public keys. Those are empty until the key is made.
    /// It takes one call, and so lacks the URLs that members have registered.
    pub async fn sitting(&self, network: &Network, tag: Tag) -> Result<(Network, Bytes), RpcError> {
        let sittingReturn { operators, keyNodes: key_nodes } =
            self.call(network.contracts.committees, &sittingCall, tag).await?;
        Ok((network.seated(&operators, &key_nodes, &BTreeMap::new()), key_nodes.publicKeys))
    }

    /// The view of `network` at a block, for whoever calls its members. They may register anything as
    /// their URL, so only what `is_safe` is taken.
    pub async fn sitting_with_urls(
        &self,
        network: &Network,
        tag: Tag,
        is_safe: fn(&str) -> bool,
    ) -> Result<Network, RpcError> {
        let contract = network.contracts.committees;
        let sittingReturn { operators, keyNodes: key_nodes } = self.call(contract, &sittingCall, tag).await?;
        let members = operators.members.iter().chain(&key_nodes.roster.members);
        let calls: Vec<_> = members.map(|&account| cardOfCall { account }).collect();
        let cards = self.call_each(contract, &calls, tag).await?;
        let urls = calls.iter().zip(cards).map(|(call, card)| (call.account, card.url));
        Ok(network.seated(&operators, &key_nodes, &urls.filter(|(_, url)| is_safe(url)).collect()))
    }

    /// Whether either committee has had a change that is final, since this view.
    pub async fn is_outdated(&self, network: &Network) -> Result<bool, RpcError> {
        let epochs = self.call(network.contracts.committees, &epochsCall, Tag::Finalized).await?;
        Ok(epochs.operators > network.operators.epoch || epochs.keyNodes > network.key_nodes.epoch)
    }
}
