//! Workers who are hired without an address, and claim their pay with a link.

use alloy_primitives::Address;
use futures::executor::block_on;
use veilpay_payroll_client::{
    Employer, Enrolment, Error, Host, Job, Link, LinkStatus, Order, PaymentId, Submitted,
};
use veilpay_payroll_rules::{RosterOptions, Verdict, sheet::Layout};

use crate::rig::{Code, Desk, Party, Setup, dollars, month, payday};

const FILE: &str = "Employee ID,Name,Salary,Limit\nE7,Cy Fir,2000,300\nE8,Di Oak,1000,";
const PAGES: &str = "https://pay.example";

async fn hiring(desk: &Desk, file: &str) -> Job {
    let employer = desk.employer().await;
    let sheet = employer.identify_hires(Layout::default().newcomers(file.as_bytes()).unwrap()).await.unwrap();
    assert_eq!(employer.review_hire(&sheet).await.unwrap().verdict(), Verdict::Clean);
    Job::Hire { rows: sheet.rows, takes_back: false }
}

async fn enrolments(desk: &Desk) -> Vec<Enrolment> {
    desk.employer().await.enrolments(Some(PAGES)).await.unwrap()
}

async fn links<const N: usize>(desk: &Desk) -> [Link; N] {
    let all = enrolments(desk).await;
    let open = Vec::from_iter(all.iter().filter_map(|it| Some(it.link.as_ref()?.parse().unwrap())));
    open.try_into().unwrap_or_else(|_| panic!("{all:?}"))
}

async fn statuses(desk: &Desk) -> Vec<LinkStatus> {
    enrolments(desk).await.iter().map(|it| it.status).collect()
}

async fn hired(setup: Setup) -> (Desk, [Link; 2]) {
    let desk = Desk::open(setup).await;
    if setup.code != Code::Present {
        desk.world.upgrade();
    }
    desk.must(hiring(&desk, FILE).await).await;
    let links = links(&desk).await;
    (desk, links)
}

async fn claim(desk: &Desk, link: Link, party: &Party) -> Result<bool, Error> {
    link.claim(&desk.firm(party).await, party.sender()).await
}

async fn pay(desk: &Desk, number: usize, workers: &[Address], is_held: bool) {
    desk.must(Job::Pay(payday(month(2027, number), workers, is_held))).await;
}

#[test]
fn pay_from_before_and_after_the_claim_reaches_the_worker_in_every_kind_of_firm() {
    let token = Setup { has_token: true, ..Setup::PLAIN };
    for setup in [
        Setup::PLAIN,
        Setup { has_approver: true, has_wallets: true, ..token },
        Setup { code: Code::Released, ..token },
        Setup { code: Code::Last, has_approver: true, ..token },
    ] {
        block_on(async {
            let (desk, [link, other]) = hired(setup).await;
            let (cy, phone) = (link.account, desk.party("phone"));
            pay(&desk, 1, &[cy, other.account], false).await;
            // A held payment goes to the address without a key, and its reversal to the phone.
            pay(&desk, 2, &[cy], true).await;
            assert!(claim(&desk, link, &phone).await.unwrap());
            let payment = PaymentId { run: 2, index: 1 };
            desk.must(Job::Reverse { worker: cy, payment, note: "Oops".into() }).await;
            pay(&desk, 2, &[cy], true).await;
            let employer = desk.employer().await;
            employer.release(&employer.firm().due().await.unwrap()).await.unwrap();

            let (worker, mut slips) = (desk.worker(&phone).await.unwrap(), Vec::new());
            for posting in worker.postings(9).await.unwrap() {
                let it = worker.payslip(&posting).await.unwrap();
                slips.push(format!("{} {} {} {}", it.names.worker, it.note, it.lines.net, it.is_reversal));
            }
            let expected = [("Thanks", false), ("Oops", true), ("Thanks", true), ("Thanks", false)];
            assert_eq!(slips, expected.map(|(note, is_back)| format!("Cy Fir {note} $1,260.00 {is_back}")));
            assert_eq!(worker.year(2027).await.unwrap().net, dollars(2_520).into());
            assert!(worker.advance(dollars(50), "bike").await.unwrap());
            if setup.has_token {
                assert_eq!(worker.collect().await.unwrap(), dollars(2_520).into());
                assert_eq!(desk.tokens_of("phone"), dollars(2_570).into());
            }
            assert_eq!(statuses(&desk).await, [LinkStatus::Claimed, LinkStatus::Open], "{setup:?}");
        })
    }
}

#[test]
fn a_hire_that_is_killed_and_repeated_gives_each_worker_one_address_and_the_links_stay() {
    let lines = String::from_iter((1..=30).map(|it| format!("\n{it},Worker {it},1000")));
    let file = format!("staff_number,name,salary{lines}");
    block_on(async {
        let start = Desk::open(Setup::PLAIN).await;
        for sent in 1..=3 {
            let (desk, job) = (start.fork(), hiring(&start, &file).await);
            let clerk = desk.party("boss");
            clerk.kill_after(sent);
            desk.carry_out(&clerk, &job).await.unwrap_err();
            let first = Vec::from_iter(enrolments(&desk).await.into_iter().map(|it| it.link.unwrap()));
            // A spreadsheet may have put zeros before the numbers since.
            desk.must(hiring(&desk, &file.replace('\n', "\n0")).await).await;
            let all = links::<30>(&desk).await.map(|it| it.url(PAGES));
            assert!(!first.is_empty() && all.starts_with(&first));
            assert_eq!(desk.employer().await.staff().await.unwrap().len(), 32);
        }
    })
}

#[test]
fn a_claim_counts_once_and_anybody_else_is_told_when_it_was() {
    block_on(async {
        let (desk, [link, other]) = hired(Setup::PLAIN).await;
        let phone = desk.party("phone");
        phone.kill_after(1);
        claim(&desk, link, &phone).await.unwrap_err();
        assert!(!claim(&desk, link, &desk.party("phone")).await.unwrap());
        let time = enrolments(&desk).await[0].claimed_at.unwrap();
        let late = claim(&desk, link, &desk.party("boss")).await;
        assert!(matches!(late, Err(Error::LinkClaimed(it)) if it == time), "{late:?}");
        let second = claim(&desk, other, &desk.party("phone")).await.unwrap_err();
        assert!(second.to_string().contains("with a new key"), "{second}");
        let replaced = desk.employer().await.plan_new_links(&[link.account]).await;
        assert!(matches!(replaced, Err(Error::HasOwnKey { claimed_at: Some(it), .. }) if it == time));
    })
}

#[test]
fn a_replacement_that_a_claim_overtakes_never_passes_for_done() {
    block_on(async {
        let (start, old @ [link, _]) = hired(Setup { has_approver: true, ..Setup::PLAIN }).await;
        let job = start.employer().await.plan_new_links(&old.map(|it| it.account)).await.unwrap();
        for calls in 0.. {
            let desk = start.fork();
            let (clerk, other) = (desk.party("boss"), desk.clone());
            clerk.overtake_after(calls, async move { _ = claim(&other, link, &other.party("thief")).await });
            let outcome = desk.carry_out(&clerk, &job).await;
            let (is_claimed, has_raced) =
                (statuses(&desk).await[0] == LinkStatus::Claimed, clerk.was_overtaken());
            match outcome {
                Err(Error::ClaimedFirst(workers)) => assert!(is_claimed && workers == [link.account]),
                done => assert!(done.is_ok() && !is_claimed, "after {calls} calls: {done:?}"),
            }
            assert!(matches!(claim(&desk, old[1], &desk.party("di")).await, Err(Error::LinkVoid)));
            let new = enrolments(&desk).await[1].link.as_ref().unwrap().parse().unwrap();
            assert!(claim(&desk, new, &desk.party("di")).await.unwrap());
            if !has_raced {
                break;
            }
        }
    })
}

#[test]
fn a_change_of_keys_or_a_restore_voids_every_link_until_it_is_replaced() {
    block_on(async {
        let (mut desk, old) = hired(Setup::PLAIN).await;
        let replace = async |desk: &Desk| {
            desk.must(desk.employer().await.plan_new_links(&old.map(|it| it.account)).await.unwrap()).await;
            links::<2>(desk).await[0]
        };
        desk.must(desk.handover("heir", None).await).await;
        desk.boss = "heir";
        assert_eq!(desk.employer().await.firm().void_links().await.unwrap(), 2);
        assert_eq!(statuses(&desk).await, [LinkStatus::Void; 2]);
        assert!(matches!(claim(&desk, old[0], &desk.party("boss")).await, Err(Error::LinkVoid)));
        let second = replace(&desk).await;
        desk.world.mark_restore();
        assert_eq!(statuses(&desk).await, [LinkStatus::Void; 2]);
        let phone = desk.party("phone");
        assert!(matches!(claim(&desk, second, &phone).await, Err(Error::LinkVoid)));
        let third = replace(&desk).await;
        for void in [old[0], second] {
            assert!(matches!(claim(&desk, void, &phone).await, Err(Error::LinkVoid)));
        }
        assert!(claim(&desk, third, &phone).await.unwrap());
    })
}

#[test]
fn the_firms_reader_sees_who_has_not_claimed_and_can_work_out_no_link() {
    block_on(async {
        let (desk, _) = hired(Setup::PLAIN).await;
        let reader = Employer::new(desk.firm(&desk.party("boss").with_only_its_reader()).await);
        let seen = reader.enrolments(Some(PAGES)).await.unwrap();
        assert_eq!(
            Vec::from_iter(seen.iter().map(|it| (it.name.as_str(), it.status, it.link.is_some()))),
            [("Cy Fir", LinkStatus::Unknown, false), ("Di Oak", LinkStatus::Unknown, false)]
        );
    })
}

#[test]
fn a_claim_adds_nothing_to_a_payday_and_a_later_takeover_renews_the_secret() {
    block_on(async {
        let (desk, [link, _]) = hired(Setup::PLAIN).await;
        let job = Job::Pay(payday(month(2027, 1), &[link.account], false));
        let cost = async || {
            let employer = desk.employer().await;
            (employer.prepare(&job, 60).await.unwrap().steps(), employer.work(&job).await.unwrap().unwrap())
        };
        let before = cost().await;
        claim(&desk, link, &desk.party("phone")).await.unwrap();
        assert_eq!(cost().await, before);

        let (phone, spare) = (desk.party("phone"), desk.party("spare"));
        desk.worker(&phone).await.unwrap().name_spare(Some(spare.actor()), None).await.unwrap();
        let lost = veilpay_payroll_client::Worker::open(desk.firm(&spare).await, phone.actor()).await;
        lost.unwrap().recover(spare.actor(), spare.actor(), false).await.unwrap();
        assert_eq!(cost().await.1.inputs, before.1.inputs + 2);
    })
}

#[test]
fn a_contract_wallet_claims_with_its_reader() {
    block_on(async {
        let (desk, [link, _]) = hired(Setup { has_token: true, ..Setup::PLAIN }).await;
        pay(&desk, 1, &[link.account], false).await;
        let mut safe = desk.party("signer");
        safe.wallet = Some(desk.world.wallet("signer"));
        assert!(claim(&desk, link, &safe).await.unwrap());
        assert_eq!(desk.worker(&safe).await.unwrap().collect().await.unwrap(), dollars(1_260).into());
    })
}

#[test]
fn a_roster_hires_by_link_and_its_approver_is_shown_that_but_gets_no_link() {
    block_on(async {
        let desk = Desk::open(Setup { has_approver: true, ..Setup::PLAIN }).await;
        let text = format!(
            "staff_number,name,wallet,salary\nE7,Cy Fir,,2000\nE9,Ed Yew,{},900",
            desk.address_of("ed")
        );
        let (employer, sheet) = (desk.employer().await, Layout::default().roster(text.as_bytes()).unwrap());
        let (job, review) = employer.plan_roster(&sheet, RosterOptions::default()).await.unwrap();
        assert!(
            review.verdict() == Verdict::Clean && review.to_string().contains("No address: 1 of"),
            "{review}"
        );
        let Submitted::Proposed(prepared) = employer.submit(&job, None, None, |_| ()).await.unwrap() else {
            panic!("it was sent")
        };
        let file = employer.propose(&Order::Job(job.clone()), &prepared, Vec::new()).await.unwrap();
        let cfo = desk.officer("cfo").await;
        let shown = cfo.examine(&file, Some(desk.address_of("cfo"))).await.unwrap().contents.unwrap();
        let has_link =
            shown.description.rows.iter().map(|it| it.texts.iter().any(|it| it.1.contains("link")));
        assert_eq!(Vec::from_iter(has_link), [true, false]);

        desk.must(job).await;
        assert!(matches!(cfo.enrolments(Some(PAGES)).await, Err(Error::NumbersAreSealed)));
        assert_eq!(
            employer.plan_roster(&sheet, RosterOptions::default()).await.unwrap().0.workers().len(),
            0
        );
        assert_eq!(statuses(&desk).await, [LinkStatus::Open]);
    })
}

#[test]
fn a_fresh_start_moves_later_pay_only_and_pays_no_day_twice() {
    block_on(async {
        let (start, [link, _]) = hired(Setup { has_token: true, ..Setup::PLAIN }).await;
        claim(&start, link, &start.party("thief")).await.unwrap();
        pay(&start, 1, &[link.account], false).await;
        for sent in [1, 2] {
            let desk = start.fork();
            let (clerk, employer) = (desk.party("boss"), desk.employer().await);
            clerk.kill_after(sent);
            desk.carry_out(&clerk, &employer.plan_fresh_start("e7").await.unwrap()).await.unwrap_err();
            desk.must(employer.plan_fresh_start("e7").await.unwrap()).await;
            let [_, fresh] = links(&desk).await;
            assert_eq!(employer.worker_numbered("E7").await.unwrap(), fresh.account);
            assert_eq!(
                employer.terms(&[fresh.account]).await.unwrap(),
                [(dollars(2_000), Some(dollars(300)))]
            );

            let sheet = Layout::default().payments(b"staff_number,bonus\nE7,0").unwrap();
            let again = employer.review_pay(month(2027, 1), &employer.identify(sheet).await.unwrap()).await;
            assert_eq!(again.unwrap().verdict(), Verdict::Refused);
            pay(&desk, 2, &[fresh.account], false).await;
            let phone = desk.party("phone");
            claim(&desk, fresh, &phone).await.unwrap();
            assert_eq!(desk.worker(&phone).await.unwrap().collect().await.unwrap(), dollars(1_260).into());
        }
    })
}

#[test]
fn a_line_without_an_address_hires_nobody_unless_it_has_a_name_and_a_link() {
    block_on(async {
        let desk = Desk::open(Setup::PLAIN).await;
        let (employer, read) = (desk.employer().await, |it: &str| Layout::default().newcomers(it.as_bytes()));
        let nameless = employer.identify_hires(read("staff_number,salary\nE7,100").unwrap()).await;
        assert!(nameless.unwrap_err().to_string().contains("line 2: no worker has the staff number \"E7\""));
        let forgotten = Job::Hire { rows: read(FILE).unwrap().rows, takes_back: false };
        let refusal = Employer::apply(&employer, &forgotten, |_| ()).await.unwrap_err();
        assert!(refusal.to_string().contains("has no key"), "{refusal}");
    })
}
