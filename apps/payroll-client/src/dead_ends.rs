//! The addresses from which nobody could ever get money out. The contracts take any, so their clients must ask.

use alloy_primitives::{Address, hex};
use veilpay_payroll_rules::is_contract;

use crate::{Error, Firm, Host};

const PROXY_RUNTIME: &str = include_str!("../../../contracts/artifacts/Proxy.runtime");

alloy_sol_types::sol! {
    function asset() returns (address);
}

/// Whether nobody has the key of this address: zero, a precompile, `0x…dEaD` or `0xff…ff`.
pub fn is_keyless(address: Address) -> bool {
    address[..18] == [0; 18] || address == Address::repeat_byte(0xff)
}

impl<H: Host> Firm<H> {
    /// Those of `addresses` that can hold no money: a keyless one, one of the network's contracts, any firm or token,
    /// and the ERC-20 that this firm pays in. A contract wallet is none of them.
    pub async fn dead_ends(&self, addresses: &[Address]) -> Result<Vec<Address>, Error> {
        let (known, codes) = (self.contracts().await?, self.host.codes(addresses).await?);
        // What comes before its first variable is the same in every proxy.
        let proxy =
            PROXY_RUNTIME.split('{').next().and_then(|it| hex::decode(it).ok()).expect("the artifact is hex");
        let found = addresses.iter().zip(codes);
        Ok(found
            .filter(|(it, code)| is_among(&known, **it) || code.starts_with(&proxy))
            .map(|(it, _)| *it)
            .collect())
    }

    /// Whether `address` is a contract, and so needs a key that reads for it.
    pub async fn is_wallet(&self, address: Address) -> Result<bool, Error> {
        Ok(is_contract(&self.host.codes(&[address]).await?[0]))
    }

    pub(crate) async fn refuse_dead_ends(&self, addresses: &[Address]) -> Result<(), Error> {
        self.dead_ends(addresses).await?.first().map_or(Ok(()), |&it| Err(Error::DeadEnd(it)))
    }

    /// Knows a dead end by its address alone, and so no other firm's contracts. That suits a long list of hired workers.
    pub(crate) async fn dead_end_test(&self) -> Result<impl Fn(Address) -> bool + use<H>, Error> {
        let known = self.contracts().await?;
        Ok(move |address| is_among(&known, address))
    }

    async fn contracts(&self) -> Result<Vec<Address>, Error> {
        let (summary, mut known) = (self.summary().await?, self.host.contracts());
        known.extend([self.address, summary.predecessor, summary.token]);
        if !summary.token.is_zero() {
            known.extend(self.view_at(summary.token, &[assetCall]).await?);
        }
        Ok(known)
    }
}

fn is_among(contracts: &[Address], address: Address) -> bool {
    is_keyless(address) || contracts.contains(&address)
}
