//! One ceremony's dealings, read from final blocks and verified.

use std::sync::Arc;

use alloy_primitives::Bytes;
use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tokio::task::spawn_blocking;
use veilpay_chain::{Rpc, Tag};
use veilpay_cipher::{Error, PreviousCommittee, PublicKeys, Sharing, VerifiedDealing};
use veilpay_protocol::Network;
use veilpay_protocol::abi::Committees::{Ceremony, ceremonyOfCall, dealingOfCall};

/// The first valid dealings in the ledger's order make the shares, so every node picks the same without a word.
pub struct Dealings {
    pub sharing: Arc<Sharing>,
    valid: Vec<VerifiedDealing>,
    /// The same as the ledger has them, with their dealers.
    sources: Vec<(u8, Bytes)>,
    judged: usize,
}

impl Dealings {
    /// `ceremony` must be from a final block: whoever is dealt to gets the key, whatever a reorganization says later.
    pub async fn of(rpc: &Rpc, network: &Network, ceremony: &Ceremony) -> Result<Self> {
        let (contract, serial) = (network.contracts.committees, ceremony.roster.epoch);
        let mut previous = None;
        if ceremony.previous != serial {
            let dealers =
                rpc.call(contract, &ceremonyOfCall { serial: ceremony.previous }, Tag::Finalized).await?;
            let keys = PublicKeys::from_bytes(&dealers.publicKeys)?;
            previous = Some(PreviousCommittee { keys, threshold: dealers.roster.threshold });
        }
        let sharing = Sharing {
            chain_id: network.chain_id,
            contract: contract.into_array(),
            serial,
            threshold: ceremony.roster.threshold,
            dealing_keys: ceremony.dealingKeys.iter().map(|key| key.0).collect(),
            previous,
        };
        Ok(Self { sharing: Arc::new(sharing), valid: Vec::new(), sources: Vec::new(), judged: 0 })
    }

    /// The dealings that count, once these `dealers` have made enough valid ones. Each is verified only once.
    pub async fn chosen(&mut self, rpc: &Rpc, dealers: &[u8]) -> Result<Option<Vec<VerifiedDealing>>> {
        loop {
            let missing = self.sharing.dealings_needed() - self.valid.len();
            if missing == 0 {
                return Ok(Some(self.valid.clone()));
            }
            let next = dealers.iter().skip(self.judged).take(missing);
            let verdicts = try_join_all(next.map(|&dealer| self.verify(rpc, dealer))).await?;
            if verdicts.is_empty() {
                return Ok(None);
            }
            self.judged += verdicts.len();
            for (dealing, source) in verdicts.into_iter().flatten() {
                self.valid.push(dealing);
                self.sources.push(source);
            }
        }
    }

    /// Each dealer that [`Self::chosen`] has taken, with its dealing.
    pub fn into_chosen(self) -> Vec<(u8, Bytes)> {
        self.sources
    }

    /// `None` for a dealing that is wrong.
    async fn verify(&self, rpc: &Rpc, dealer: u8) -> Result<Option<(VerifiedDealing, (u8, Bytes))>> {
        let (sharing, serial) = (self.sharing.clone(), self.sharing.serial);
        let bytes =
            rpc.call(sharing.contract.into(), &dealingOfCall { serial, dealer }, Tag::Finalized).await?;
        ensure!(bytes.len() == sharing.dealing_len(), "the ledger lacks the dealing of key node {dealer}");
        let source = (dealer, bytes.clone());
        match spawn_blocking(move || sharing.verify(dealer, &bytes)).await? {
            Err(Error::BadDealing { .. }) => {
                tracing::warn!(serial, dealer, "passing over a dealing that is wrong");
                Ok(None)
            }
            verdict => Ok(Some((verdict?, source))),
        }
    }
}
