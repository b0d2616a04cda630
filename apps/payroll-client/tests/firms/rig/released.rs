//! What only the program of 0.2.0 could ask of its code.

use alloy_primitives::Bytes;
use alloy_sol_types::{SolStruct, eip712_domain, sol};
use veilpay_payroll_client::{
    Firm, Host, Job, Message,
    abi::{Contract, Officers},
};

use super::Party;

sol!(struct PayrollOffice { address employer; address approver; uint64 termsVersion; });

/// Its consents named no reader.
pub async fn handover(firm: &Firm<Party>, first: &Party, second: Option<&Party>) -> Job {
    let (employer, approver) = (first.actor(), second.map(Party::actor).unwrap_or_default());
    let office =
        PayrollOffice { employer, approver, termsVersion: firm.summary().await.unwrap().termsVersion };
    let domain = eip712_domain! {
        name: "Veilpay", version: "1", chain_id: first.network().chain_id, verifying_contract: firm.address(),
    };
    let message = Message { digest: office.eip712_signing_hash(&domain), typed_data: ().into() };
    let mut consents = [Bytes::new(), Bytes::new()];
    for (consent, party) in consents.iter_mut().zip([first].into_iter().chain(second)) {
        *consent = party.sign(party.actor(), &message).await.unwrap();
    }
    Job::call(Contract::setOfficersCall {
        next: Officers { employer, approver, reader: first.reader() },
        consents,
    })
}
