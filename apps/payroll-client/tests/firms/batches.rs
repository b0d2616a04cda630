//! What comes of paying in batches: one proof for many workers, and a funding that the last one asks for.

use futures::executor::block_on;
use veilpay_payroll_client::{
    Amounts, Employer, Error, Items, Job, Pay, PayPeriod, Payday, Step,
    abi::Contract::{self, ContractErrors as Refusal},
};
use veilpay_payroll_rules::{Cents, Micros};

use crate::rig::{Desk, Setup, dollars, month, payday, rows};

const BACKED: Setup = Setup { has_token: true, ..Setup::PLAIN };

#[test]
fn the_last_batch_asks_for_the_funding_so_one_more_transaction_pays_a_file_of_any_size_and_kind() {
    block_on(async {
        for setup in [Setup::PLAIN, BACKED] {
            let desk = Desk::open(setup).await;
            let hires =
                Vec::from_iter((0..Step::PAYMENTS).map(|it| desk.newcomer(&format!("w{it}"), 1_000, None)));
            let staff = Vec::from_iter(hires.iter().map(|it| it.0).chain(desk.staff()));
            desk.must(Job::Hire { rows: rows(hires), takes_back: false }).await;
            let mut file = payday(month(2027, 1), &staff, false);
            let items = Items {
                net: dollars(700),
                federal: dollars(200),
                reimbursement: dollars(5),
                ..Items::default()
            };
            file.rows[0].value = Pay { amounts: Amounts::Items(items), note: String::new() };

            let clerk = desk.party("boss");
            desk.carry_out(&clerk, &Job::Pay(file)).await.unwrap();
            // Ann has a limit, so a batch holds 25.
            assert_eq!(clerk.sent(), 3 + 1 + 1, "regular batches, an itemised one, and the key nodes' word");
            let (employer, regular) = (desk.employer().await, 1_100 * (Step::PAYMENTS as u64 - 1) + 8_200);
            assert_eq!(employer.treasury().await.unwrap(), dollars(1_000_000 - 905 - regular).into());
            assert_eq!(employer.firm().due().await.unwrap().runs, []);
            assert_eq!(employer.register(&month(2027, 1)).await.unwrap().len(), staff.len());
        }
    })
}

#[test]
fn a_batch_whose_proof_fails_is_named_cannot_be_paid_and_is_put_right_by_reversing_it() {
    block_on(async {
        for (setup, is_held) in [(Setup::PLAIN, false), (BACKED, false), (BACKED, true)] {
            let desk = Desk::open(setup).await;
            let (employer, [ann, bob]) = (desk.employer().await, desk.staff());
            let (faulty, period) = (desk.party("boss"), month(2027, 1));
            let job = Job::Pay(payday(period, &[ann, bob], is_held));
            faulty.spoil_proofs();
            let paid = desk.carry_out(&faulty, &job).await;

            let due = employer.firm().due().await.unwrap();
            let refusals =
                [employer.cost_of(&due).await.map(drop), employer.release(&due).await, employer.fund().await];
            for refused in refusals.into_iter().chain((!is_held).then_some(paid)) {
                assert!(matches!(&refused, Err(Error::BadProof(2))), "{refused:?}");
            }
            let again = desk.carry_out(&desk.party("boss"), &job).await.unwrap_err().to_string();
            assert!(again.contains("whose proof the operators rejected"), "{again}");

            for line in employer.register(&period).await.unwrap() {
                assert_eq!((line.is_lost, line.amounts), (true, Amounts::Bonus(Cents(0))));
                let payment = veilpay_payroll_client::PaymentId { run: line.run, index: line.index };
                desk.must(Job::Reverse { worker: line.worker, payment, note: String::new() }).await;
            }
            desk.must(Job::Pay(payday(period, &[ann, bob], false))).await;
            assert_eq!(employer.treasury().await.unwrap(), dollars(991_800).into());
            assert!(employer.register(&period).await.unwrap().iter().all(|it| !it.is_lost));
        }
    })
}

#[test]
fn a_pay_date_decides_the_tax_year_and_is_on_the_payslip_and_the_totals() {
    block_on(async {
        let desk = Desk::open(Setup::PLAIN).await;
        let pay_date = Some("2028-01-05".parse().unwrap());
        let job = Job::Pay(Payday { pay_date, ..payday(month(2027, 12), &desk.staff(), false) });
        let early = desk.carry_out(&desk.party("boss"), &job).await;
        assert!(matches!(early, Err(Error::Refused(Refusal::PayDateOutsideYear(_)))), "{early:?}");

        desk.must(Job::call(Contract::startYearCall { next: 2028 })).await;
        desk.must(job).await;
        let bob = desk.worker(&desk.party("bob")).await.unwrap();
        let slip = bob.payslip(&bob.postings(1).await.unwrap()[0]).await.unwrap();
        assert_eq!((slip.year, slip.pay_date, slip.period), (2028, pay_date, month(2027, 12)));
        assert_eq!(desk.employer().await.totals(1).await.unwrap().pay_date, pay_date);
    })
}

#[test]
fn an_early_payslip_takes_as_few_calls_however_many_follow_it_and_a_long_year_is_listed_whole() {
    block_on(async {
        let desk = Desk::open(Setup::PLAIN).await;
        let [_, bob] = desk.staff();
        let calls_for_the_first = async || {
            let party = desk.party("bob");
            let worker = desk.worker(&party).await.unwrap();
            let slip = worker.payslip(&worker.latest_in(&[1]).await.unwrap().unwrap()).await.unwrap();
            assert_eq!(slip.to_date.gross, dollars(100).into());
            party.calls()
        };
        let mut calls = Vec::new();
        for number in 1..=70 {
            let period = PayPeriod { off_cycle: format!("spot-{number}").parse().ok(), ..month(2027, 1) };
            desk.must(Job::Pay(payday(period, &[bob], false))).await;
            if [2, 44].contains(&number) {
                calls.push(calls_for_the_first().await);
            }
        }
        assert_eq!(calls[0], calls[1]);
        calls_for_the_first().await;
        let all = desk.worker(&desk.party("bob")).await.unwrap().postings(usize::MAX).await.unwrap();
        assert!(all.iter().map(|it| it.run).eq((1..=70).rev()));
    })
}

#[test]
fn a_firm_goes_on_and_its_pay_is_collected_though_the_ledger_has_pruned_its_tables() {
    block_on(async {
        let desk = Desk::open(BACKED).await;
        desk.must(Job::Pay(payday(month(2027, 1), &desk.staff(), false))).await;
        desk.must(Job::Pay(payday(month(2027, 2), &desk.staff(), true))).await;
        desk.world.prune();

        let employer = Employer::new(desk.firm(&desk.party("boss")).await);
        assert_eq!(employer.treasury().await.unwrap(), dollars(983_600).into());
        assert_eq!(employer.totals(1).await.unwrap().lines.gross, dollars(8_200).into());
        let register = employer.register(&month(2027, 1)).await.unwrap();
        assert_eq!(register.iter().map(|it| it.lines.gross.0).sum::<i128>(), Micros::from(dollars(8_200)).0);
        employer.release(&employer.firm().due().await.unwrap()).await.unwrap();
        let bob = desk.worker(&desk.party("bob")).await.unwrap();
        assert_eq!(bob.year(2027).await.unwrap().gross, dollars(6_200).into());
        assert_eq!(bob.uncollected().await.unwrap(), dollars(3_720).into());
        assert_eq!(bob.collect().await.unwrap(), dollars(3_720).into());
    })
}
