//! What a second approver is shown, whatever the employer does.

use std::{cell::RefCell, rc::Rc};

use futures::executor::block_on;
use serde_json::json;
use veilpay_payroll_client::{
    Amounts, Check, Contents, Employer, Error, Examined, Host, Items, Job, NewTerms, Opening, Order, Pay,
    Payday, PaymentId, ProposalFile, ProposalState, Submitted, abi::Contract,
};

use crate::rig::{Desk, Setup, dollars, month, payday, rows};

async fn open(has_wallets: bool) -> Desk {
    Desk::open(Setup { has_approver: true, has_wallets, ..Setup::default() }).await
}

async fn propose(desk: &Desk, job: &Job, checks: Vec<Check>) -> ProposalFile {
    let employer = desk.employer().await;
    let Submitted::Proposed(prepared) = employer.submit(job, None, None, |_| ()).await.unwrap() else {
        panic!("{job:?} was sent")
    };
    employer.propose(&Order::Job(job.clone()), &prepared, checks).await.unwrap()
}

async fn examine(desk: &Desk, file: &ProposalFile) -> Result<Examined, Error> {
    desk.officer("cfo").await.examine(file, Some(desk.party("cfo").sender())).await
}

/// The words, and then a line for each row. The employer is shown the same.
async fn shown(desk: &Desk, job: &Job) -> Vec<String> {
    let file = propose(desk, job, Vec::new()).await;
    let Contents { description, .. } = examine(desk, &file).await.unwrap().contents.unwrap();
    let own = desk.employer().await.examine(&file, None).await.unwrap().contents.unwrap();
    assert_eq!(json!(own.description), json!(description));
    let rows = description.rows.iter().map(|row| {
        let amounts = row.amounts.iter().map(|(column, amount)| format!(", {column} {amount}"));
        row.name.clone() + &String::from_iter(amounts)
    });
    [description.words.clone()].into_iter().chain(rows).collect()
}

async fn approve_and_send(desk: &Desk, mut file: ProposalFile) {
    let (cfo, employer) = (desk.officer("cfo").await, desk.employer().await);
    let (mut proposal, order) = cfo.open_order(&file, Some(desk.party("cfo").sender())).await.unwrap();
    let job = order.job().unwrap();
    cfo.countersign(&job, &mut proposal).await.unwrap();
    file.countersignature = proposal.countersignature;
    employer.finish(&job, employer.open_order(&file, None).await.unwrap().0, |_| ()).await.unwrap();
}

fn january(desk: &Desk, bonuses: [u64; 2]) -> Job {
    let pays = bonuses.map(|it| Pay { amounts: Amounts::Bonus(dollars(it)), note: String::new() });
    Job::Pay(Payday { rows: rows(desk.staff().into_iter().zip(pays)), ..payday(month(2027, 1), &[], true) })
}

fn raise(desk: &Desk, salary: u64) -> Job {
    Job::SetTerms(rows([(
        desk.staff()[0],
        NewTerms { salary: Some(dollars(salary)), ..NewTerms::default() },
    )]))
}

#[test]
fn an_approver_sees_what_a_run_its_reversal_and_its_correction_move() {
    for has_wallets in [false, true] {
        block_on(async {
            let desk = open(has_wallets).await;
            let (employer, [ann, _]) = (desk.employer().await, desk.staff());
            assert_eq!(
                shown(&desk, &january(&desk, [0, 150])).await,
                [
                    "Pay $8,150.00 to 2 workers for 2027-01-01 to 2027-01-31. Salaries are $8,000.00, and bonuses $150.00.",
                    "ann, gross $5,000.00, salary $5,000.00, bonus $0.00",
                    "bob, gross $3,150.00, salary $3,000.00, bonus $150.00"
                ]
            );
            desk.must(january(&desk, [0, 150])).await;
            assert_eq!(
                shown(&desk, &raise(&desk, 6_000)).await[1],
                "ann, old salary $5,000.00, salary $6,000.00"
            );
            desk.must(raise(&desk, 6_000)).await;

            let reversal =
                Job::Reverse { worker: ann, payment: PaymentId { run: 1, index: 0 }, note: "Oops".into() };
            let words = shown(&desk, &reversal).await;
            assert!(
                words[0].starts_with("Take back $5,000.00 ") && words[1] == "ann, gross $5,000.00",
                "{words:?}"
            );
            desk.must(reversal).await;

            let (corrected, before) = (january(&desk, [20, 150]), employer.treasury().await.unwrap());
            let words = shown(&desk, &corrected).await;
            assert!(words[0].starts_with("Pay $6,020.00 to 1 worker ") && words.len() == 2, "{words:?}");
            desk.must(corrected).await;
            assert_eq!(employer.treasury().await.unwrap().0, before.0 - 6_020_000_000);

            let reversed = employer.reversed_payments(&month(2027, 1)).await.unwrap();
            let reversed = Vec::from_iter(reversed.iter().map(|it| (it.name.as_str(), it.lines.gross)));
            assert_eq!(reversed, [("ann", dollars(5_000).into())]);
            let cost = employer.cost_of(&employer.firm().due().await.unwrap()).await.unwrap();
            assert_eq!(cost.total, Some(dollars(9_170).into()));
        })
    }
}

#[test]
fn an_approver_sees_only_those_whom_a_job_changes_and_their_names() {
    block_on(async {
        let desk = open(false).await;
        let [ann, bob] = desk.staff();
        let staff = [desk.newcomer("bob", 3_000, None), desk.newcomer("cy", 2_000, Some(100))];
        assert_eq!(
            shown(&desk, &Job::Hire { rows: rows(staff), takes_back: false }).await,
            [
                "Hire 1 worker, for $2,000.00 each period. The file has 1 more, hired before.",
                "cy, salary $2,000.00, limit $100.00"
            ]
        );
        let items = Items {
            net: dollars(700),
            federal: dollars(200),
            reimbursement: dollars(50),
            ..Items::default()
        };
        let pay = Pay { amounts: Amounts::Items(items), note: String::new() };
        let itemised = Job::Pay(Payday { rows: rows([(bob, pay)]), ..payday(month(2027, 1), &[], true) });
        assert!(shown(&desk, &itemised).await[0].starts_with("Pay $950.00 to 1 worker"));
        desk.must(itemised).await;
        let reversal =
            Job::Reverse { worker: bob, payment: PaymentId { run: 1, index: 0 }, note: String::new() };
        assert!(shown(&desk, &reversal).await[0].starts_with("Take back $950.00"));
        desk.must(Job::Dismiss(vec![bob])).await;
        assert_eq!(shown(&desk, &Job::Dismiss(vec![ann, bob])).await, ["Dismiss 1 worker.", "ann"]);

        // None of these rests on a salary.
        let cfo = desk.party("cfo");
        for number in desk.staff().map(|account| Contract::salaryAtCall { account, number: 1 }) {
            let salary = desk.world.view(desk.address, number);
            assert!(cfo.open(cfo.sender(), &[salary], Opening::Values).await.is_err());
        }
    })
}

#[test]
fn no_employer_can_show_a_smaller_sum_than_the_steps_move() {
    block_on(async {
        let desk = open(false).await;
        let (employer, job) = (desk.employer().await, january(&desk, [0, 9_000]));
        let proposal = employer.prepare(&job, 3_600).await.unwrap().proposal;
        let sealed =
            async |job: Job| employer.seal_proposal(&proposal, &json!(Order::Job(job))).await.unwrap();
        let withheld = examine(&desk, &sealed(job.clone()).await).await;
        assert!(matches!(withheld, Err(Error::FiguresNotShared)));

        let checks =
            vec![Check { message: "These amounts are unusually large.".into(), details: Vec::new() }];
        let honest = propose(&desk, &job, checks.clone()).await;
        assert_eq!(examine(&desk, &honest).await.unwrap().contents.unwrap().checks, checks);
        let Job::Pay(mut shorter) = job.clone() else { unreachable!() };
        shorter.rows.pop();
        for lie in [january(&desk, [0, 9]), Job::Pay(shorter)] {
            assert!(examine(&desk, &sealed(lie).await).await.unwrap().contents.is_none());
        }

        // A raise that lands at any moment of the examination voids the pay, or comes after all of it.
        for calls in 0.. {
            let (desk, raised) = (desk.fork(), Rc::new(RefCell::new(false)));
            let (cfo, other, has_raised) = (desk.party("cfo"), desk.clone(), raised.clone());
            cfo.overtake_after(calls, async move {
                other.must(raise(&other, 1_700)).await;
                has_raised.replace(true);
            });
            let examined = Employer::new(desk.firm(&cfo).await).examine(&honest, Some(cfo.sender())).await;
            if let Ok(Examined { contents: Some(it), .. }) = examined {
                assert!(it.description.words.starts_with("Pay $17,000.00"), "after {calls} calls");
            }
            if !raised.take() {
                assert!(calls > 10);
                break;
            }
        }
    })
}

#[test]
fn a_request_is_called_what_has_become_of_it() {
    block_on(async {
        let desk = open(false).await;
        let cfo = desk.officer("cfo").await;
        let state = async |file| {
            let Examined { status, contents } = examine(&desk, file).await.unwrap();
            assert_eq!(contents.is_some(), status.state == ProposalState::Open);
            status.state
        };
        let mut files = Vec::new();
        for job in [january(&desk, [0, 0]), january(&desk, [1, 1]), raise(&desk, 5_100), raise(&desk, 5_200)]
        {
            files.push(propose(&desk, &job, Vec::new()).await);
        }
        let [pay, twin, unwanted, late] = &files[..] else { unreachable!() };
        assert_eq!(state(pay).await, ProposalState::Open);
        assert!(!cfo.cancel_file(unwanted).await.unwrap().leaves_some);
        assert_eq!(state(unwanted).await, ProposalState::Cancelled);

        approve_and_send(&desk, pay.clone()).await;
        assert_eq!([state(pay).await, state(twin).await], [ProposalState::Sent, ProposalState::Overtaken]);
        let fork = desk.fork();
        assert!(fork.officer("cfo").await.cancel_file(pay).await.unwrap().words.contains("held now"));
        let employer = desk.employer().await;
        employer.release(&employer.firm().due().await.unwrap()).await.unwrap();
        assert!(matches!(cfo.cancel_file(pay).await, Err(Error::TooLateToCancel)));

        desk.must(raise(&desk, 5_300)).await;
        assert_eq!(state(late).await, ProposalState::Overtaken);
    })
}

#[test]
fn a_new_tax_year_is_doubted_before_december() {
    block_on(async {
        let desk = open(false).await;
        let words = shown(&desk, &Job::call(Contract::startYearCall { next: 2028 })).await;
        assert!(words[0].contains("it is only 2027-01-01"), "{words:?}");
        let firm = desk.firm(&desk.party("boss")).await;
        let doubt = firm.doubt_about_year(2028).await.unwrap().unwrap();
        assert!(doubt.contains("the rest of 2027"), "{doubt}");
        assert_eq!(firm.doubt_about_year(2027).await.unwrap(), None);
    })
}
