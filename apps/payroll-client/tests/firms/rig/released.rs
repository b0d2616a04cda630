//! What only the program of 0.2.0 could ask of its code.

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::{SolCall, SolInterface, SolStruct, SolValue, eip712_domain, sol};
use veilpay_payroll_client::{
    Firm, Host, Job, Message, Plaintext,
    abi::{Contract, Contract::ContractCalls, Officers},
    bindings,
};

use veilpay_payroll_rules::Cents;

use super::{Desk, Party};

sol!(struct PayrollOffice { address employer; address approver; uint64 termsVersion; });

/// For a view that came later, the answer with which today's client does as that program did.
pub fn answer(call: &[u8]) -> Option<Bytes> {
    let output = match ContractCalls::abi_decode(call).ok()? {
        ContractCalls::dues(_) => (0u64, Vec::<u32>::new(), 0u64, 0u32).abi_encode(),
        ContractCalls::keyChangesOf(it) => vec![U256::ZERO; it.accounts.len()].abi_encode(),
        ContractCalls::secretOf(_) => [B256::ZERO; 2].abi_encode(),
        ContractCalls::wasRecovered(_) | ContractCalls::linesWaiting(_) | ContractCalls::unsummedOf(_) => {
            U256::ZERO.abi_encode()
        }
        ContractCalls::surplusReserves(_) => Vec::<B256>::new().abi_encode(),
        ContractCalls::isWithdrawalVoid(_) => false.abi_encode(),
        _ => return None,
    };
    Some(output.into())
}

pub fn never_sent(call: &[u8]) -> bool {
    call.starts_with(&Contract::keepSecretCall::SELECTOR)
}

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

impl Desk {
    /// Its fundings had no parts.
    pub async fn pay_under_0_2_0(&self, job: Job) {
        self.submit(&self.party(self.boss), &job).await.unwrap();
        self.employer().await.fund().await.unwrap();
    }

    /// That code took only cents.
    pub async fn withdraw_under_0_2_0(&self, amount: Cents, to: Address) {
        let (boss, key) = (self.party(self.boss), B256::repeat_byte(7));
        let value =
            Plaintext { value: amount.0, limbs: 6, sender: bindings::deposit(key), seed: boss.random() };
        let cents = boss.encrypt(self.address, vec![value]).await.unwrap().remove(0);
        self.must(Job::call(Contract::withdrawCall { idempotencyKey: key, to, cents })).await;
        self.employer().await.fund().await.unwrap();
    }
}
