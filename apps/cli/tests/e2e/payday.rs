//! Payday from start to finish, on 20 operators and 13 key nodes.

use std::time::Duration;

use alloy_primitives::{Bytes, hex};
use alloy_sol_types::SolEvent;
use futures::future::join_all;
use tokio::time::sleep;
use veilpay_chain::{Pending, SendError, Sender, Tag, Tx};
use veilpay_client::{Attested, Error};
use veilpay_localnet::{Localnet, Options};
use veilpay_payroll::Cents;
use veilpay_payroll_client::{
    abi::{Contract, Credit::AdvanceRequest},
    bindings,
};
use veilpay_protocol::{Handle, Identity};

use crate::support::{
    firm::{LIMIT, Person, TestFirm, split},
    network::{PATIENCE, TestNet, full_size},
    search::{self, Search},
};

/// With no estimate, a call that will be refused is sent too.
const GAS: u64 = 2_000_000;

#[tokio::test(flavor = "multi_thread")]
async fn payday_equals_a_plaintext_run_and_no_amount_appears_in_the_clear() {
    let net = TestNet::start(full_size()).await;
    let firm = play(&net).await;
    // The last worker's amounts are all ones, which turn up anywhere.
    let amounts = firm.people[..3].iter().flat_map(|person| {
        let pay = person.salary.0 + person.bonus.0;
        let split = split(pay, 0);
        [person.salary.0, person.bonus.0, pay, split.gross.0 as u64, split.net.0 as u64]
    });
    let secrets = Search::for_amounts(amounts.filter(|&amount| amount != 0));
    let worker = firm.people[0].identity.address();
    let public = Search::new([worker.to_vec(), hex::encode(worker).into()]);

    // A store may compress its files, so the ledger is also searched as its clients see it.
    let ledger = search::ledger_as_text(net.rpc()).await;
    net.stop().await;
    assert!(public.is_in(&ledger) && public.first_file(net.plan().dir()).is_some(), "the search is blind");
    assert!(!secrets.is_in(&ledger), "an amount is on the ledger");
    assert_eq!(secrets.first_file(net.plan().dir()), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_advance_is_settled_with_the_signatures_of_twenty_seven_key_nodes() {
    let net = TestNet::start(Options { key_nodes: 27, key_threshold: 27, ..Options::small() }).await;
    let firm = TestFirm::found(&net).await;
    firm.people[0].worker.advance(Cents(10_000), "").await.unwrap();
}

/// Two runs, with outsiders prying and advances drawn between them.
pub async fn play(net: &Localnet) -> TestFirm {
    let mut firm = TestFirm::found(net).await;
    firm.pay_and_check(1).await;
    let ((), honest, (), raced) = tokio::join!(
        only_its_worker_opens_a_payslip(&firm),
        an_advance_within_the_limit_settles(&firm.people[0]),
        an_advance_over_the_limit_does_not(net, &firm, &firm.people[1]),
        only_one_of_two_racing_advances_does(net, &firm, &firm.people[2]),
    );
    (firm.people[0].owes, firm.people[2].owes) = (honest, raced);
    // The second payslips repay exactly what settled.
    firm.pay_and_check(2).await;
    firm
}

async fn only_its_worker_opens_a_payslip(firm: &TestFirm) {
    let (owner, colleague) = (&firm.people[3], &firm.people[0]);
    // One amount of a payslip's list. The client has to find that list for itself.
    let (net, paid_at) = ([owner.net_pay().await], owner.worker.posted_at().await.unwrap());
    let gross = [Handle(firm.employer.firm().run(1).await.unwrap().books[0])];
    for outsider in [&*colleague.identity, &Identity::generate(&mut rand::thread_rng())] {
        for secret in [net, gross] {
            assert!(matches!(firm.client.decrypt(outsider, &secret).await, Err(Error::Denied)));
        }
    }
    assert!(matches!(firm.client.decrypt_public(&net).await, Err(Error::Denied)));
    firm.client.decrypt(&owner.identity, &net).timeout(PATIENCE).await.unwrap();

    // Once the grant is no longer among the latest blocks, the operators say where to look.
    while firm.client.rpc().header(Tag::Latest).await.unwrap().number <= paid_at + 16 {
        sleep(Duration::from_millis(100)).await;
    }
    firm.client.decrypt(&owner.identity, &net).timeout(PATIENCE).await.unwrap();
}

async fn an_advance_within_the_limit_settles(person: &Person) -> Cents {
    assert!(person.worker.advance(LIMIT, "").await.unwrap());
    assert_eq!(person.worker.headroom().await.unwrap(), Cents(0).into());
    LIMIT
}

async fn an_advance_over_the_limit_does_not(net: &Localnet, firm: &TestFirm, person: &Person) {
    let cheat = Cheat::new(net, firm, person).await;
    let (check, attested) = cheat.request(LIMIT.0 + 1, 0).await;
    assert_eq!(attested.decrypted.values[0].value, -1);
    let settled = cheat.settle(check, &attested).await.finalized().await;
    assert!(matches!(settled, Err(SendError::Reverted(_))), "{settled:?}");
    assert_eq!(person.worker.headroom().await.unwrap(), LIMIT.into());
}

async fn only_one_of_two_racing_advances_does(net: &Localnet, firm: &TestFirm, person: &Person) -> Cents {
    let cheat = Cheat::new(net, firm, person).await;
    let draws = [LIMIT.0 - 100, LIMIT.0 - 200];
    let requests = join_all(draws.map(|draw| cheat.request(draw, LIMIT.0 - draw))).await;
    let mut settlements = Vec::new();
    for (check, attested) in &requests {
        assert_eq!(attested.decrypted.values[0].value, 0, "each fits by itself");
        settlements.push(cheat.settle(*check, attested).await);
    }
    settlements[0].finalized().await.unwrap();
    let Err(SendError::Reverted(second)) = settlements[1].finalized().await else { panic!("both settled") };
    assert!(second.is::<Contract::StaleHeadroom>(), "{second}");
    assert_eq!(person.worker.headroom().await.unwrap(), Cents(100).into());
    Cents(draws[0])
}

/// A worker whose client checks nothing before it sends.
struct Cheat<'a> {
    firm: &'a TestFirm,
    sender: Sender,
}

impl<'a> Cheat<'a> {
    async fn new(net: &Localnet, firm: &'a TestFirm, person: &Person) -> Self {
        // An honest draw of nothing proves that the limit is covered.
        person.worker.advance(Cents(0), "").await.unwrap();
        Self { firm, sender: Sender::new(net.watcher(), person.identity.clone()) }
    }

    async fn request(&self, draw: u64, remainder: u64) -> (Handle, Attested) {
        let (client, payroll, account) = (&self.firm.client, self.firm.address(), self.sender.address());
        let encrypt = async |cents| -> Bytes {
            client.encrypt(cents, 4, payroll, bindings::worker(account)).await.unwrap().bytes
        };
        let credit = self.firm.employer.firm().view(Contract::creditOfCall { account }).await.unwrap();
        let request = AdvanceRequest {
            account,
            idempotencyKey: rand::random::<[u8; 32]>().into(),
            creditVersion: credit.creditVersion,
            headroom: credit.headroom,
            draw: encrypt(draw).await,
            remainder: encrypt(remainder).await,
        };
        let request = Tx::call(payroll, &Contract::requestAdvanceCall { request }).gas(GAS).known_widths();
        let receipt = self.sender.send(request).await.unwrap().included().await.unwrap();
        let mut events = receipt.logs.iter().filter_map(|it| Contract::AdvanceRequested::decode_log(it).ok());
        let check = Handle(events.next().unwrap().check);
        (check, client.decrypt_public(&[check]).timeout(PATIENCE).await.unwrap())
    }

    async fn settle(&self, check: Handle, attested: &Attested) -> Pending {
        let call = Contract::settleAdvanceCall { check: check.0, signatures: attested.signatures[0].clone() };
        self.sender.send(Tx::call(self.firm.address(), &call).gas(GAS)).await.unwrap()
    }
}
