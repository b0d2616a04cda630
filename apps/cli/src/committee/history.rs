//! Whether a change that is asked for has been made, or the network only looks as if it had.

use anyhow::Result;
use veilpay_chain::{Rpc, RpcError, Tag};
use veilpay_localnet::Role;
use veilpay_localnet::changes::same_roster;
use veilpay_protocol::abi::Committees::{ceremonyOfCall, formerOperatorsCall};
use veilpay_protocol::{Address, Network};

/// Each committee's rosters, the newest first. The code of 0.2.0 kept none of the operators'.
pub struct History([Vec<Vec<Address>>; 2]);

impl History {
    pub async fn read(rpc: &Rpc, network: &Network) -> Result<Self> {
        let former = match rpc.call(network.contracts.committees, &formerOperatorsCall, Tag::Finalized).await
        {
            Err(RpcError::Reverted(_)) => Vec::new(),
            former => former?,
        };
        let [present, first] =
            [network, network.as_deployed()].map(|view| same_roster(view, Role::Operator).members);
        let operators = [present].into_iter().chain(former.into_iter().rev()).chain([first]);
        let (mut key_nodes, mut serial) = (Vec::new(), network.key_nodes.epoch);
        while serial != 0 {
            let ceremony =
                rpc.call(network.contracts.committees, &ceremonyOfCall { serial }, Tag::Finalized).await?;
            key_nodes.push(ceremony.roster.members);
            serial = if ceremony.previous < serial { ceremony.previous } else { 0 };
        }
        key_nodes.push(same_roster(network.as_deployed(), Role::Key).members);
        Ok(Self([operators.collect(), key_nodes]))
    }

    /// The committee that `member` has left, in a change that seated `successor` if one is named.
    pub fn left_by(&self, member: Address, successor: Option<Address>) -> Option<Role> {
        let is_the_change = |pair: &[Vec<Address>]| {
            let sits = |account| [&pair[1], &pair[0]].map(|roster| roster.contains(&account));
            sits(member) == [true, false] && successor.is_none_or(|it| sits(it) == [false, true])
        };
        let mut committees = [Role::Operator, Role::Key].into_iter().zip(&self.0);
        committees.find(|(_, rosters)| rosters.windows(2).any(is_the_change)).map(|(role, _)| role)
    }
}
