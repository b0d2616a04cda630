//! Asking again for a change that took effect.

use alloy_primitives::Address;
use futures::executor::block_on;
use veilpay_payroll_client::{Error, Job, NewTerms, Order, Submitted, Withdrawal, abi::Contract};

use crate::rig::{Desk, Setup, dollars, rows};

/// `job` gives another for each number.
async fn is_done_while_it_holds(job: impl Fn(&Desk, u8) -> Job) {
    let desk = Desk::open(Setup { has_approver: true, ..Setup::default() }).await;
    let (employer, cfo) = (desk.employer().await, desk.officer("cfo").await);
    let (job, other) = (job(&desk, 6), job(&desk, 7));
    let submit = async |file| employer.submit(&job, file, None, |_| ()).await.unwrap();
    let Submitted::Proposed(prepared) = submit(None).await else { panic!("it was sent") };
    let mut file = employer.propose(&Order::Job(job.clone()), &prepared, Vec::new()).await.unwrap();
    let (mut proposal, _) = cfo.open_order(&file, Some(desk.address_of("cfo"))).await.unwrap();
    cfo.countersign(&job, &mut proposal).await.unwrap();
    file.countersignature = proposal.countersignature;
    for is_new in [true, false] {
        assert!(matches!(submit(Some(file.clone())).await, Submitted::Sent(it) if (it.steps != 0) == is_new));
    }
    desk.must(other).await;
    assert!(matches!(submit(Some(file)).await, Submitted::Proposed(_)));
}

#[test]
fn terms_that_their_proposal_has_set_are_done_while_they_hold() {
    block_on(is_done_while_it_holds(|desk, thousands| {
        let terms = NewTerms { salary: Some(dollars(1_000 * u64::from(thousands))), ..NewTerms::default() };
        Job::SetTerms(rows([(desk.staff()[0], terms)]))
    }))
}

#[test]
fn a_sponsor_that_its_proposal_has_named_is_done_while_it_is_named() {
    block_on(is_done_while_it_holds(|_, byte| {
        Job::call(Contract::setSponsorCall { sponsor: Address::repeat_byte(byte) })
    }))
}

#[test]
fn a_withdrawal_to_a_replaced_employer_is_known_by_its_reference() {
    block_on(async {
        let desk = Desk::open(Setup { has_token: true, ..Setup::default() }).await;
        let [boss, spare] = ["boss", "spare"].map(|it| desk.address_of(it));
        let of = |amount, to| Withdrawal {
            amount: dollars(amount).into(),
            to,
            reference: "out".into(),
            replaces: None,
        };
        desk.must(Job::Withdraw(of(900, boss))).await;
        desk.employer().await.name_spare(Some(spare), true).await.unwrap();
        let heir = desk.officer("spare").await;
        heir.take_over(spare).await.unwrap();
        assert!(
            matches!(heir.has_withdrawn(&of(900, spare)).await, Err(Error::WithdrawnTo(it)) if it == boss)
        );
        let other = heir.has_withdrawn(&of(901, spare)).await.unwrap_err();
        assert!(other.to_string().contains("another amount"), "{other}");
    })
}
