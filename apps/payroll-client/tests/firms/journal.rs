//! What a firm's history lists beside its runs. `figures` holds the runs against plain books.

use futures::executor::block_on;
use veilpay_payroll_client::{Backing, Job};

use crate::rig::{Code, Desk, Setup, dollars, month, payday};

/// Each entry's kind and change, which must add up to the treasury.
async fn entries(desk: &Desk) -> Vec<String> {
    let employer = desk.employer().await;
    let history = employer.history("2027-01-01..2027-12-31".parse().unwrap()).await.unwrap();
    assert_eq!(history.sums.change, employer.treasury().await.unwrap());
    history.entries.iter().map(|it| format!("{:?} {}", it.kind, it.change)).collect()
}

#[test]
fn a_new_reader_gets_deposits_withdrawals_and_debts_from_a_ledger_without_logs() {
    block_on(async {
        let mut desk = Desk::open(Setup { has_token: true, ..Setup::default() }).await;
        desk.must(Job::Pay(payday(month(2027, 1), &desk.staff(), false))).await;
        desk.must(desk.withdrawal("loan")).await;
        // A handover calls this one off.
        desk.submit(&desk.party("boss"), &desk.withdrawal("never")).await.unwrap();
        desk.worker(&desk.party("ann")).await.unwrap().advance(dollars(120), "bike").await.unwrap();
        desk.must(Job::Dismiss(vec![desk.address_of("ann")])).await;
        desk.must(desk.handover("heir", None).await).await;
        desk.boss = "heir";
        desk.world.prune();
        let all = ["Deposit $1,000,000.00", "Withdrawal -$900.00", "Debt -$120.00", "Run -$8,200.00"];
        assert_eq!(entries(&desk).await, all);
    })
}

#[test]
fn a_treasury_that_is_replaced_is_a_correction() {
    block_on(async {
        let desk = Desk::open(Setup::default()).await;
        desk.must(Job::Deposit { cents: dollars(400_000), reference: "typo".into(), is_whole: true }).await;
        let token = desk.create_token().await.1;
        desk.must(Job::AdoptToken(Backing { token, payees: [desk.address_of("payee"); 6] })).await;
        let all = ["Deposit $1,000,000.00", "Correction -$600,000.00", "Correction -$400,000.00"];
        assert_eq!(entries(&desk).await, all);
    })
}

#[test]
fn a_firm_of_an_earlier_release_is_told_what_its_history_lacks() {
    block_on(async {
        let desk = Desk::open(Setup { code: Code::Last, ..Setup::default() }).await;
        desk.world.upgrade();
        desk.deposit(dollars(50), "more").await;
        let of = async |days: &str| desk.employer().await.history(days.parse().unwrap()).await.unwrap();
        let january = of("2027-01").await;
        assert!(
            january.sums.deposited == dollars(50).into() && january.notes[0].contains("an earlier release")
        );
        assert!(of("2027-02").await.notes.is_empty());
    })
}
