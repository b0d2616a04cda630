//! Giving a contract wallet this key as its reader, and the tokens that its earlier readers hold.

use anyhow::Result;
use veilpay_payroll::Native;
use veilpay_payroll_client::{Employer, Host, Left, Wallet, Why};
use veilpay_protocol::Address;

use crate::output::Output;

/// Replaces a reader from an earlier release. Another signer's stays, since replacing it would void that one's proposals.
pub async fn sign_in_employer(employer: &Employer<Native>, host: &Native, output: Output) -> Result<()> {
    let reader = employer.firm().summary().await?.officers.reader;
    if employer.has_earlier_reader().await? || is_outdated(reader, host).await {
        output.progress(format!("Naming {} as the key that reads for this wallet", host.reader()));
        employer.name_reader(host.reader()).await?;
        sign_in(employer.wallet(host.reader()).await?.as_ref(), host, output).await?;
    }
    Ok(())
}

/// Whether an earlier release's program has named `reader`. While the network runs that release too, it still has to do.
pub async fn is_outdated(reader: Address, host: &Native) -> bool {
    host.earlier_readers().contains(&reader) && host.check_version().await.is_ok()
}

pub async fn sign_in(wallet: Option<&Wallet<Native>>, host: &Native, output: Output) -> Result<()> {
    let Some(wallet) = wallet else { return Ok(()) };
    for Left { key, why } in wallet.sign_in(&host.earlier_readers()).await? {
        let fetch = "`veilpay token balance`, with --wallet and --shared-key, moves them all to this wallet";
        output.warn(match why {
            Why::NeedsKey => format!(
                "{key} got this wallet's money under an earlier release, and may still hold some. Only that key can \
                 send it on"
            ),
            Why::Shared(others) => {
                let others = String::from_iter(others.iter().map(|it| format!(" and of {it}")));
                format!("{key} holds tokens of several wallets: of this one{others}. Nothing tells them apart. {fetch}")
            }
            Why::Unchecked => format!(
                "{key} holds tokens, and the ledger does not show whether all are this wallet's. {fetch}"
            ),
        });
    }
    Ok(())
}
