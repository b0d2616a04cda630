//! Firms on an earlier release's code, before and after the release of this one's.

use futures::executor::block_on;
use veilpay_payroll_client::{
    Employer, Error, Founding, Host, Job, abi::Contract::ContractErrors::UnknownFunction,
};

use crate::rig::{Code, Desk, RATES, Setup, dollars, month, payday};

#[test]
fn earlier_code_is_read_and_nothing_is_sent_to_it_until_the_release() {
    block_on(async {
        for code in [Code::Released, Code::Last] {
            let desk = Desk::open(Setup { code, has_token: true, ..Setup::default() }).await;
            let pay = |number| Job::Pay(payday(month(2027, number), &desk.staff(), false));
            desk.pay_under_0_2_0(pay(1)).await;
            let [mut boss, mut ann] = ["boss", "ann"].map(|it| desk.party(it));
            (boss.is_of_this_release, ann.is_of_this_release) = (true, true);
            let (employer, worker) =
                (Employer::new(desk.firm(&boss).await), desk.worker(&ann).await.unwrap());

            assert_eq!(employer.treasury().await.unwrap(), dollars(991_800).into());
            assert_eq!(employer.totals(1).await.unwrap().lines.gross, dollars(8_200).into());
            assert_eq!(employer.firm().unpaid(&month(2027, 2)).await.unwrap().missed, desk.staff());
            assert_eq!(employer.firm().due().await.unwrap().runs, []);
            assert_eq!(worker.headroom().await.unwrap(), dollars(1_000).into());

            let founding = Founding {
                rates: RATES,
                year: 2027,
                reader: boss.reader(),
                predecessor: None,
                reference: "second".into(),
                backing: None,
            };
            for refused in [
                desk.carry_out(&boss, &pay(2)).await,
                employer.void_approvals().await,
                worker.advance(dollars(10), "bike").await.map(drop),
                worker.collect().await.map(drop),
                Employer::create(boss.clone(), &founding, "Beta").await.map(drop),
            ] {
                assert!(matches!(refused, Err(Error::Refused(UnknownFunction(_)))), "{code:?}: {refused:?}");
            }
            assert_eq!((boss.sent(), ann.sent()), (0, 0));

            desk.world.upgrade();
            desk.carry_out(&boss, &pay(2)).await.unwrap();
            assert_eq!(worker.collect().await.unwrap(), dollars(6_120).into());
        }
    })
}

#[test]
fn a_firm_that_got_its_approver_under_0_2_0_pays_and_only_its_officers_open_the_proposal() {
    block_on(async {
        for has_wallets in [false, true] {
            let setup = Setup {
                code: Code::Released,
                has_token: true,
                has_approver: true,
                has_wallets,
                has_moved: false,
            };
            let desk = Desk::open(setup).await;
            desk.world.upgrade();
            desk.employer().await.name_reader(desk.party("boss").reader()).await.unwrap();
            let job = Job::Pay(payday(month(2027, 1), &desk.staff(), false));
            desk.carry_out(&desk.party("boss"), &job).await.unwrap();
            let totals = desk.employer().await.totals(1).await.unwrap();
            assert_eq!((totals.is_due, totals.lines.gross), (false, dollars(8_200).into()));

            let file = desk.file.borrow().clone().unwrap();
            for stranger in ["ann", "founder"] {
                let key = Some(desk.address_of(stranger));
                assert!(desk.officer(stranger).await.open_proposal(&file, key).await.is_err());
            }
        }
    })
}
