//! Rosters, staff numbers and dated raises, on the real contracts.

use futures::executor::block_on;
use veilpay_payroll_client::{Job, Order, PayPeriod, Payday, Submitted};
use veilpay_payroll_rules::{Review, RosterOptions, Verdict, sheet::Layout};

use crate::rig::{Desk, Setup, dollars, month};

/// Each `@name` stands for that party's address.
fn addressed(desk: &Desk, text: &str) -> String {
    let with = |text: String, name| text.replace(&format!("@{name}"), &desk.address_of(name).to_string());
    ["ann", "bob", "cy", "new"].into_iter().fold(text.into(), with)
}

async fn plan(desk: &Desk, text: &str) -> (Job, Review) {
    let sheet = Layout::default().roster(addressed(desk, text).as_bytes()).unwrap();
    desk.employer().await.plan_roster(&sheet, RosterOptions::default()).await.unwrap()
}

/// Giving it again then finds nothing to do.
async fn update(desk: &Desk, text: &str) {
    desk.must(plan(desk, text).await.0).await;
    assert_eq!(plan(desk, text).await.0.workers().len(), 0, "{text}");
}

async fn review(desk: &Desk, period: PayPeriod, numbers: &[&str]) -> (Payday, Review) {
    let (employer, text) = (desk.employer().await, format!("staff_number,bonus\n{},0", numbers.join(",0\n")));
    let sheet = employer.identify(Layout::default().payments(text.as_bytes()).unwrap()).await.unwrap();
    let review = employer.review_pay(period, &sheet).await.unwrap();
    (Payday { period, pay_date: None, label: 0, is_held: false, rows: sheet.rows }, review)
}

/// Gives the register's numbers and gross pay, which must add up to what the review showed.
async fn pay(desk: &Desk, period: PayPeriod, numbers: &[&str]) -> Vec<String> {
    let (employer, (payday, review)) = (desk.employer().await, review(desk, period, numbers).await);
    if let Some(raises) = employer.due_raises(&payday).await.unwrap() {
        desk.must(raises).await;
    }
    desk.must(Job::Pay(payday)).await;
    let register = employer.register(&period).await.unwrap();
    let total: i128 = register.iter().map(|it| it.lines.gross.0).sum();
    assert_eq!(total, i128::from(review.cost().unwrap().1.0) * 10_000);
    register.iter().map(|it| format!("{} {}", it.number, it.lines.gross)).collect()
}

const NUMBERED: &str = "staff_number,address\nE1,@ann\nE2,@bob";

#[test]
fn a_raise_is_paid_from_its_date_through_a_change_of_keys() {
    for has_approver in [false, true] {
        block_on(async {
            let mut desk = Desk::open(Setup { has_approver, has_token: true, ..Setup::default() }).await;
            update(&desk, NUMBERED).await;
            update(&desk, "staff_number,salary,effective_date\nE1,5500,2027-02-01\nE2,3280,2027-02-15").await;
            assert_eq!(pay(&desk, month(2027, 1), &["E1", "E2"]).await, ["E1 $5,000.00", "E2 $3,000.00"]);
            desk.must(desk.handover("heir", has_approver.then_some("cfo")).await).await;
            desk.boss = "heir";
            let words = review(&desk, month(2027, 2), &["E1", "E2"]).await.1.to_string();
            assert!(
                words.contains("E2 (bob) has $3,280.00 from 2027-02-15, which is $140.00 more"),
                "{words}"
            );
            assert_eq!(pay(&desk, month(2027, 2), &["E1", "E2"]).await, ["E1 $5,500.00", "E2 $3,000.00"]);
            assert_eq!(pay(&desk, month(2027, 3), &["E1", "E2"]).await, ["E1 $5,500.00", "E2 $3,280.00"]);
            update(&desk, "staff_number,salary\nE1,5000").await;
            assert_eq!(pay(&desk, month(2027, 4), &["E1", "E2"]).await, ["E1 $5,000.00", "E2 $3,280.00"]);
        })
    }
}

#[test]
fn a_period_that_is_paid_late_gets_the_salary_of_its_time() {
    for has_approver in [false, true] {
        block_on(async {
            let mut desk = Desk::open(Setup { has_approver, has_token: true, ..Setup::default() }).await;
            update(&desk, NUMBERED).await;
            pay(&desk, month(2027, 1), &["E1", "E2"]).await;
            update(&desk, "staff_number,salary,effective_date\nE2,3600,2027-03-01").await;
            pay(&desk, month(2027, 4), &["E1", "E2"]).await;
            // These do not wait, since the day before them is paid.
            update(&desk, "staff_number,salary,effective_date\nE1,5500,2027-05-01\nE2,3900,2027-05-01").await;
            update(&desk, "staff_number,salary\nE1,5600").await;
            // Its reader has been granted no earlier salary.
            desk.must(desk.handover("heir", has_approver.then_some("cfo")).await).await;
            desk.boss = "heir";

            let words = async |number| review(&desk, month(2027, number), &["E1", "E2"]).await.1.to_string();
            assert!(words(2).await.contains("E2 (bob) gets $3,000.00"), "{}", words(2).await);
            assert!(!words(5).await.contains("when this period began"));
            assert_eq!(pay(&desk, month(2027, 2), &["E1", "E2"]).await, ["E1 $5,000.00", "E2 $3,000.00"]);
            assert_eq!(pay(&desk, month(2027, 3), &["E1", "E2"]).await, ["E1 $5,000.00", "E2 $3,600.00"]);
            assert_eq!(pay(&desk, month(2027, 5), &["E1", "E2"]).await, ["E1 $5,600.00", "E2 $3,900.00"]);
        })
    }
}

#[test]
fn a_new_address_is_not_paid_a_raised_salary_for_an_earlier_period() {
    block_on(async {
        let desk = Desk::open(Setup::default()).await;
        update(&desk, NUMBERED).await;
        pay(&desk, month(2027, 2), &["E1", "E2"]).await;
        update(&desk, "staff_number,salary,effective_date\nE2,3300,2027-03-01").await;
        update(&desk, "staff_number,address\nE2,@new").await;
        let (employer, text) = (desk.employer().await, b"staff_number,bonus\nE2,0");
        let sheet = employer.identify(Layout::default().payments(text).unwrap()).await.unwrap();
        let refusal = employer.review_pay(month(2027, 1), &sheet).await.unwrap_err();
        assert!(refusal.to_string().contains("Pay it itemised"), "{refusal}");
        assert_eq!(pay(&desk, month(2027, 3), &["E2"]).await, ["E2 $3,300.00"]);
    })
}

#[test]
fn a_worker_at_a_new_address_is_not_paid_again_and_keeps_its_raise() {
    block_on(async {
        let desk = Desk::open(Setup::default()).await;
        update(&desk, NUMBERED).await;
        pay(&desk, month(2027, 1), &["E1", "E2"]).await;
        update(&desk, "staff_number,salary,effective_date\nE2,3300,2027-03-01").await;
        update(&desk, "staff_number,address,name\nE2,@new,Somebody Else").await;
        let (_, again) = review(&desk, month(2027, 1), &["E1", "E2"]).await;
        assert!(
            again.verdict() == Verdict::Refused && again.to_string().contains("earlier address"),
            "{again}"
        );
        assert_eq!(pay(&desk, month(2027, 2), &["E2"]).await, ["E2 $3,000.00"]);
        assert_eq!(pay(&desk, month(2027, 3), &["E2"]).await, ["E2 $3,300.00"]);
        assert_eq!(desk.employer().await.worker_numbered("e2").await.unwrap(), desk.address_of("new"));
    })
}

const WHOLE: &str = "staff_number,address,name,salary,effective_date,status\nE1,,,5500,2027-06-01,\nE2,@new,,,,\n\
    E3,@cy,Cy,2000,,active";

#[test]
fn a_roster_that_is_killed_at_any_point_is_finished_by_the_same_file() {
    block_on(async {
        let first = Desk::open(Setup::default()).await;
        update(&first, NUMBERED).await;
        for sent in 0..3 {
            let desk = first.fork();
            let clerk = desk.party("boss");
            clerk.kill_after(sent);
            let _ = desk.submit(&clerk, &plan(&desk, WHOLE).await.0).await;
            update(&desk, WHOLE).await;
            let staff = desk.employer().await.staff_with_terms(|it| it.is_employed).await.unwrap();
            let found =
                Vec::from_iter(staff.iter().map(|(it, (salary, _))| (&*it.number, it.worker, *salary)));
            let wanted = [("E1", "ann", 5_000), ("E2", "new", 3_000), ("E3", "cy", 2_000)];
            assert_eq!(
                found,
                wanted.map(|(number, name, salary)| (number, desk.address_of(name), dollars(salary)))
            );
        }
    })
}

#[test]
fn an_approver_sees_all_of_a_roster() {
    block_on(async {
        let desk = Desk::open(Setup { has_approver: true, ..Setup::default() }).await;
        update(&desk, NUMBERED).await;
        let (employer, (job, _)) = (desk.employer().await, plan(&desk, WHOLE).await);
        let Ok(Submitted::Proposed(prepared)) = employer.submit(&job, None, None, |_| ()).await else {
            panic!("it was not proposed")
        };
        let file = employer.propose(&Order::Job(job), &prepared, Vec::new()).await.unwrap();
        let examined = desk.officer("cfo").await.examine(&file, Some(desk.address_of("cfo"))).await;
        let shown = examined.unwrap().contents.unwrap().description;
        assert!(
            shown.words.starts_with("Hire 2 workers, for $5,000.00")
                && shown.words.ends_with("Dismiss 1 worker.")
        );
        let rows = Vec::from_iter(shown.rows.iter().map(|it| format!("{} {}", it.number, it.texts[0].1)));
        assert_eq!(rows, [" E2", " E3", "E1 to $5,500.00, from 2027-06-01", "E2 dismissed"]);
    })
}
