//! Changes of terms, and the credit that they leave.

use futures::executor::block_on;
use veilpay_payroll_client::{
    Error, Job, NewTerms,
    abi::{Contract, Rates},
};

use crate::rig::{Desk, RATES, Setup, dollars, month, payday, rows};

fn anns(desk: &Desk, salary: Option<u64>, limit: Option<u64>) -> Job {
    let terms = NewTerms { salary: salary.map(dollars), limit: limit.map(dollars), ..NewTerms::default() };
    Job::SetTerms(rows([(desk.address_of("ann"), terms)]))
}

fn rates(federal: u16) -> Job {
    Job::call(Contract::setRatesCall { next: Rates { federal, ..RATES } })
}

async fn draw(desk: &Desk, amount: u64, reference: &str) -> Result<bool, Error> {
    desk.worker(&desk.party("ann")).await?.advance(dollars(amount), reference).await
}

/// Pays a month, and gives what that repaid of Ann's advances.
async fn repaid_in(desk: &Desk, number: usize) -> i128 {
    desk.must(Job::Pay(payday(month(2027, number), &desk.staff(), false))).await;
    let ann = desk.worker(&desk.party("ann")).await.unwrap();
    ann.payslip(&ann.postings(1).await.unwrap()[0]).await.unwrap().lines.repaid.0 / 1_000_000
}

#[test]
fn of_two_changes_that_fit_only_apart_one_takes_effect_wherever_they_meet() {
    block_on(async {
        let start = Desk::open(Setup::default()).await;
        for calls in 0.. {
            let desk = start.fork();
            let (clerk, other) = (desk.party("boss"), desk.clone());
            clerk.overtake_after(calls, async move {
                _ = other.carry_out(&other.party("boss"), &anns(&other, None, Some(2_900))).await;
            });
            let outcome = desk.carry_out(&clerk, &anns(&desk, Some(2_000), None)).await;
            if !clerk.was_overtaken() {
                break;
            }
            let terms = desk.employer().await.terms(&desk.staff()[..1]).await.unwrap()[0];
            let wanted = if outcome.is_ok() { (2_000, 1_000) } else { (5_000, 2_900) };
            assert_eq!(terms, (dollars(wanted.0), Some(dollars(wanted.1))), "after {calls} calls");
        }
    })
}

#[test]
fn a_rise_of_the_rates_freezes_no_credit_wherever_a_first_advance_meets_it() {
    block_on(async {
        let start = Desk::open(Setup::default()).await;
        for calls in 0.. {
            let desk = start.fork();
            let (clerk, other) = (desk.party("boss"), desk.clone());
            clerk.overtake_after(calls, async move { _ = draw(&other, 100, "first").await.unwrap() });
            desk.carry_out(&clerk, &rates(2_010)).await.unwrap();
            if !clerk.was_overtaken() {
                break;
            }
            assert_eq!(repaid_in(&desk, 1).await, 100, "after {calls} calls");
            assert!(draw(&desk, 50, "next").await.unwrap());
        }
    })
}

#[test]
fn terms_can_be_changed_after_a_worker_came_back_without_credit() {
    block_on(async {
        let desk = Desk::open(Setup::default()).await;
        desk.must(Job::Dismiss(vec![desk.address_of("ann")])).await;
        let back = Job::Hire { rows: rows([desk.newcomer("ann", 4_200, None)]), takes_back: true };
        for job in [back.clone(), back, anns(&desk, Some(5_000), None), rates(2_300)] {
            desk.must(job).await;
        }
    })
}

#[test]
fn a_worker_is_shown_no_credit_that_cannot_be_drawn_and_is_told_why() {
    block_on(async {
        let desk = Desk::open(Setup::default()).await;
        let refusal = async || {
            let headroom = desk.worker(&desk.party("ann")).await.unwrap().headroom().await;
            assert!(!headroom.is_ok_and(|it| it.0 > 0));
            draw(&desk, 1, "more").await.unwrap_err().to_string()
        };
        draw(&desk, 500, "first").await.unwrap();
        desk.must(anns(&desk, None, Some(100))).await;
        assert!(refusal().await.contains("nothing can be drawn"));

        // The debt is now repaid in instalments.
        desk.must(anns(&desk, Some(1_000), Some(600))).await;
        assert!(refusal().await.contains("until the debt is repaid"));

        let account = desk.address_of("ann");
        for job in [Job::Dismiss(vec![account]), Job::call(Contract::closeDebtCall { account })] {
            desk.must(job).await;
            assert!(refusal().await.contains("does not work"));
        }
    })
}

#[test]
fn an_advance_where_all_pay_is_withheld_is_not_blamed_on_a_change() {
    block_on(async {
        let desk = Desk::open(Setup::default()).await;
        for job in [anns(&desk, None, Some(0)), rates(8_000)] {
            desk.must(job).await;
        }
        let refusal = draw(&desk, 0, "nothing").await.unwrap_err();
        assert!(
            !matches!(refusal, Error::KeepsChanging) && !refusal.to_string().contains("changed"),
            "{refusal}"
        );
    })
}
