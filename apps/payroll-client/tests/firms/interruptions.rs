//! Each changing action, killed after each of its transactions or overtaken between any two of its calls.
//!
//! It must leave the firm just as one undisturbed run does.

use std::fmt::Write;

use alloy_primitives::Address;
use futures::executor::block_on;
use veilpay_payroll_client::{
    Amounts, Due, Employer, Error, Funds, Items, Job, NewTerms, PaymentId,
    abi::{Contract, Rates},
};
use veilpay_payroll_rules::Micros;

use crate::rig::{Desk, Party, Setup, dollars, month, payday, rows};

#[derive(Clone, Debug)]
enum Action {
    Job(Job),
    /// Consents hold for one version of the terms, so each try asks for them anew.
    Appoint(Option<&'static str>),
    Release,
    CallOff,
    Revoke(Address),
    Advance,
    Collect,
    NameSpare,
    Recover,
}

impl Action {
    fn party(&self, desk: &Desk) -> Party {
        desk.party(match self {
            Self::Advance | Self::Collect | Self::NameSpare => "ann",
            Self::Recover => "spare",
            _ => desk.boss,
        })
    }

    async fn run(&self, desk: &Desk, party: &Party) -> Result<(), Error> {
        let (employer, spare) = (Employer::new(desk.firm(party).await), desk.address_of("spare"));
        match self {
            Self::Job(job) => desk.carry_out(party, job).await,
            Self::Appoint(approver) => desk.carry_out(party, &desk.handover("boss", *approver).await).await,
            Self::Release => employer.release(&employer.firm().due().await?).await,
            Self::CallOff => match employer.firm().due().await?.withdrawal {
                Some(seen) => employer.call_off(seen).await,
                None => Ok(()),
            },
            Self::Revoke(outsider) => employer.revoke(*outsider).await.map(drop),
            Self::Advance => desk.worker(party).await?.advance(dollars(400), "rent").await.map(drop),
            Self::Collect => desk.worker(party).await?.collect().await.map(drop),
            Self::NameSpare => desk.worker(party).await?.name_spare(Some(spare), Some(true)).await,
            Self::Recover => {
                let worker = veilpay_payroll_client::Worker::open(desk.firm(party).await, desk.staff()[0]);
                worker.await?.recover(spare, spare, false).await.map(drop)
            }
        }
    }

    async fn must(&self, desk: &Desk, when: &str) -> Party {
        let party = self.party(desk);
        self.run(desk, &party).await.unwrap_or_else(|it| panic!("{self:?}, {when}: {it}"));
        party
    }
}

/// Each action, with the firm as the ones before it have left it.
async fn story(setup: Setup) -> Vec<(Desk, Action)> {
    let desk = Desk::open(setup).await;
    let ([ann, bob], [cy, auditor, bank]) =
        (desk.staff(), ["cy", "auditor", "bank"].map(|it| desk.address_of(it)));
    let mut itemised = payday(month(2027, 2), &[ann, bob], true);
    let items =
        Items { net: dollars(2_000), federal: dollars(300), garnishment: dollars(50), ..Items::default() };
    itemised.rows.iter_mut().for_each(|it| it.value.amounts = Amounts::Items(items));
    let terms = NewTerms {
        salary: Some(dollars(6_000)),
        limit: Some(dollars(700)),
        name: Some("Anna".into()),
        ..NewTerms::default()
    };
    let rates = Rates { federal: 1_000, state: 0, social: 700, retirement: 0 };
    let mut actions = vec![
        Action::Job(Job::Hire { rows: rows([desk.newcomer("cy", 2_000, Some(100))]), takes_back: false }),
        Action::Job(Job::Pay(payday(month(2027, 1), &[ann, bob, cy], false))),
        Action::Advance,
        Action::Job(Job::SetTerms(rows([(ann, terms)]))),
        Action::Job(Job::Pay(itemised)),
        Action::Job(Job::Reverse {
            worker: bob,
            payment: PaymentId { run: 2, index: 1 },
            note: "Oops".into(),
        }),
        Action::Release,
        Action::Job(Job::GrantAuditor { auditor, runs: vec![1, 2] }),
        Action::Job(Job::GrantTaxes { authority: auditor, year: 2027, workers: vec![ann, bob] }),
        Action::Revoke(auditor),
        Action::Job(Job::Name("Apex".into())),
        Action::Job(Job::call(Contract::setRatesCall { next: rates })),
        Action::Job(Job::Dismiss(vec![cy])),
        Action::Job(Job::call(Contract::startYearCall { next: 2028 })),
    ];
    actions.extend(match setup.has_token {
        true => vec![
            Action::Job(desk.withdrawal("loan")),
            Action::CallOff,
            Action::Job(Job::call(Contract::setPayeesCall { next: [bank; 6] })),
            Action::Collect,
        ],
        false => {
            vec![Action::Job(Job::Deposit { cents: dollars(70), reference: "wire".into(), is_whole: false })]
        }
    });
    actions.extend([
        Action::NameSpare,
        Action::Recover,
        Action::Appoint((!setup.has_approver).then_some("cfo")),
    ]);
    let mut story = Vec::new();
    for action in actions {
        if let Action::CallOff = action {
            desk.submit(&desk.party("boss"), &desk.withdrawal("mistake")).await.unwrap();
        }
        desk.file.take();
        story.push((desk.fork(), action.clone()));
        action.must(&desk, "undisturbed").await;
    }
    story
}

/// All that people can see of the firm.
#[derive(Debug, PartialEq)]
struct Picture {
    figures: String,
    set_aside: Micros,
}

/// Looking takes transactions, so it looks at a copy.
async fn picture(desk: &Desk) -> Picture {
    let desk = desk.fork();
    let (employer, mut text) = (desk.employer().await, String::new());
    let (firm, mut see) = (employer.firm(), |it: &dyn std::fmt::Debug| writeln!(text, "{it:?}").unwrap());
    let (it, Due { runs, withdrawal, .. }) = (firm.summary().await.unwrap(), firm.due().await.unwrap());
    see(&(&it.officers, &it.rates, it.year, it.runs, it.fundedRuns, it.awaitsFunding));
    see(&(employer.name().await.unwrap(), firm.view(Contract::payeesCall {}).await.unwrap()));
    let Funds { treasury, set_aside, withdrawing } = employer.funds().await.unwrap();
    see(&(treasury, withdrawing, runs.len(), withdrawal.map(|it| it.to)));
    see(&employer.staff_with_terms(|_| true).await.unwrap());
    see(&employer.years(2027, &Default::default()).await.unwrap());
    let (auditor, ann) = (desk.address_of("auditor"), firm.worker(desk.staff()[0]).await.unwrap());
    see(&(ann.owner, ann.reader, ann.recovery, ann.advances, desk.world.value(ann.owed)));
    let outsider = desk.firm(&desk.party("auditor")).await;
    for (run, worker) in (1..).zip(desk.staff()) {
        see(&outsider.audit(auditor, run).await.ok().map(|it| it.lines));
        see(&outsider.taxes(auditor, worker, 2027).await.ok().map(|it| it.gross));
    }
    see(&["ann", "spare", "bank", "payee"].map(|it| desk.tokens_of(it)));
    Picture { figures: text, set_aside }
}

async fn kill_and_repeat(setup: Setup) {
    for (before, action) in story(setup).await {
        let raise = NewTerms { name: Some("Robert".into()), ..NewTerms::default() };
        let other = Job::SetTerms(rows([(before.staff()[1], raise)]));
        for is_alone in [true, false] {
            // The other clerk has a proposal's file of its own.
            let meddle = async |desk: &Desk| {
                if !is_alone {
                    desk.with_own_file().must(other.clone()).await;
                }
            };
            let undisturbed = before.fork();
            let transactions = action.must(&undisturbed, "undisturbed").await.sent();
            meddle(&undisturbed).await;
            let expected = picture(&undisturbed).await;
            assert_ne!(expected, picture(&before).await, "{action:?}");
            for sent in 1..=transactions {
                let (desk, when) =
                    (before.fork(), format!("killed after {sent} transactions, alone: {is_alone}"));
                let party = action.party(&desk);
                party.kill_after(sent);
                let outcome = action.run(&desk, &party).await;
                meddle(&desk).await;
                match outcome {
                    Ok(()) => assert_eq!(picture(&desk).await, expected, "{action:?} said done, {when}"),
                    Err(error) => {
                        assert!(error.to_string().contains("outcome is unknown"), "{action:?}: {error}")
                    }
                }
                action.must(&desk, &when).await;
                assert_eq!(picture(&desk).await, expected, "{action:?}, {when}");
            }
        }
    }
}

async fn race_with_twin(setup: Setup) {
    for (before, action) in story(setup).await {
        let undisturbed = before.fork();
        let alone = action.must(&undisturbed, "undisturbed").await;
        let expected = picture(&undisturbed).await;
        let whole = (0..alone.calls()).map(|calls| (calls, usize::MAX));
        let under_way =
            alone.sent_after().into_iter().flat_map(|calls| (1..alone.sent()).map(move |it| (calls, it)));
        for (calls, sent) in whole.chain(under_way) {
            let desk = before.fork();
            let (party, other, twin) = (action.party(&desk), desk.with_own_file(), action.clone());
            party.overtake_after(calls, async move {
                let party = twin.party(&other);
                party.kill_after(sent);
                assert!(twin.run(&other, &party).await.is_ok() || party.sent() == sent, "{twin:?}");
            });
            let mut outcome = action.run(&desk, &party).await;
            // The twin has only renewed a secret, so that refusal is true.
            if outcome.is_err() && picture(&desk).await == picture(&before).await {
                outcome = action.run(&desk, &party).await;
            }
            let when = format!("{action:?}, overtaken after {calls} calls by {sent} transactions");
            outcome.unwrap_or_else(|it| panic!("{when}: {it}"));
            let found = picture(&desk).await;
            assert_eq!(found.figures, expected.figures, "{when}");
            // New terms set more aside until their own command has ended.
            assert!(
                found.set_aside == expected.set_aside
                    || sent != usize::MAX && found.set_aside > expected.set_aside,
                "{when}"
            );
        }
    }
}

macro_rules! in_each_firm {
    ($($firm:ident: $($feature:ident)*;)*) => {$(
        mod $firm {
            use super::*;

            #[test]
            fn each_action_that_is_killed_and_repeated_is_done_once() {
                block_on(kill_and_repeat(Setup { $($feature: true,)* ..Setup::default() }))
            }

            #[test]
            fn each_action_that_its_twin_overtakes_succeeds_and_is_done_once() {
                block_on(race_with_twin(Setup { $($feature: true,)* ..Setup::default() }))
            }
        }
    )*};
}

in_each_firm! {
    with_books_only: ;
    with_a_token: has_token;
    with_an_approver: has_approver;
    with_wallets: has_token has_approver has_wallets;
}

#[test]
fn a_proposal_that_is_sent_again_is_not_called_expired() {
    block_on(async {
        let desk = Desk::open(Setup { has_token: true, has_approver: true, ..Setup::default() }).await;
        for job in [desk.withdrawal("loan"), Job::Name("Apex".into())] {
            desk.carry_out(&desk.party("boss"), &job).await.unwrap();
            let (employer, file) = (desk.employer().await, desk.file.take().unwrap());
            let (proposal, _) = employer.open_proposal(&file, None).await.unwrap();
            assert!(matches!(employer.finish(&job, proposal, |_| ()).await, Err(Error::ProposalSpent)));
        }
    })
}
