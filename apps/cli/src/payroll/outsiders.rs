//! Auditors and tax authorities.

use anyhow::{Context, Result};
use jiff::Timestamp;
use veilpay_client::Error as ClientError;
use veilpay_payroll::{self as old, Micros, Native, Taxes, sheet::Layout};
use veilpay_payroll_client::{Error, Firm, Job};
use veilpay_protocol::Address;

use super::{
    command::{Change, Command},
    file::FileArgs,
    first_release::earlier,
    office::Office,
    party::AtFirm,
    periods::{Found, label},
    results::Done,
    revoke::nothing_revoked,
    selection::Selection,
};
use crate::{exit::Exit, output::Output, sample::Accounts};

/// The pages of a local network give the sample's keys to every visitor.
pub fn refuse_public_reader(command: &Command, at: &AtFirm) -> Result<()> {
    let Command::Change(
        Change::GrantAuditor { auditor: reader, sample, .. }
        | Change::GrantTax { authority: reader, sample, .. },
    ) = command
    else {
        return Ok(());
    };
    match Accounts::read_in(at.party.network.folder()) {
        Some(it) if !sample.yes && it.payroll != at.payroll && it.has(*reader) => Err(Exit::BadInput.because(format!(
            "nothing was sent: {reader} is one of the sample's accounts, whose keys are public, so anyone could read \
             these figures. If that is meant, give --yes"
        ))),
        _ => Ok(()),
    }
}

pub async fn taxes(
    firm: &Firm<Native>,
    at: &AtFirm,
    worker: Address,
    year: Option<u16>,
    output: Output,
) -> Result<()> {
    let (host, summary) = (at.party.host().await?, firm.summary().await?);
    let (year, worker) = (year.unwrap_or(summary.year), firm.resolve(&[worker]).await?[0]);
    let advice = format!("the employer has not granted this worker's {year} (`veilpay payroll grant-tax`)");
    output.progress("Asking the key nodes, who answer once the request is final");

    let before = earlier::taxes(firm, &at.party, worker, year, &advice).await?;
    let labelled = async |run: Option<u32>| match run {
        Some(run) => anyhow::Ok(Some(label(&(run, firm.run(run).await?)))),
        None => Ok(None),
    };
    let own = match (firm.taxes(host.actor(), worker, year).await, before) {
        (Err(Error::NotDisclosed), Some(before)) => {
            let since = labelled(firm.first_run_in(worker, year).await?).await?;
            return output.figures(&Taxes { outdated_by_run: before.outdated_by_run.or(since), ..before });
        }
        (own, _) => advise_if_denied(own, &advice)?,
    };
    let granted = host.client().rpc().final_header(own.block).await.map_err(old::Error::from)?;
    let sum = |own: Micros, part: fn(Taxes) -> Micros| Micros(own.0 + before.map_or(0, |it| part(it).0));
    let outdated_by_run = before.and_then(|it| it.outdated_by_run).or(labelled(own.outdated_by).await?);
    output.figures(&Taxes {
        worker,
        year,
        as_of: Timestamp::from_second(granted.timestamp.try_into()?)?,
        outdated_by_run,
        is_due: own.is_due,
        gross: sum(own.gross, |it| it.gross),
        federal: sum(own.federal, |it| it.federal),
        state: sum(own.state, |it| it.state),
        social: sum(own.social, |it| it.social),
    })
}

/// The network speaks of handles. An outsider needs to hear whom to ask, and for what.
pub fn advise_if_denied<T>(opened: Result<T, Error>, advice: &str) -> Result<T> {
    match opened {
        Err(error) if is_denial(&error) => Err(error).context(advice.to_owned()),
        _ => Ok(opened?),
    }
}

pub fn is_denial(error: &Error) -> bool {
    match error {
        Error::Host(veilpay_payroll_client::HostError::Other(error)) => {
            matches!(error.downcast_ref(), Some(old::Error::Client(ClientError::Denied)))
        }
        other => matches!(other, Error::NotDisclosed),
    }
}

impl Office<'_> {
    pub async fn grant_auditor(&self, auditor: Address, which: &Selection) -> Result<()> {
        if which.is_empty() {
            return Err(Exit::BadInput.because("say which run, with --period, --off-cycle or --run"));
        }
        let found = match which.find(self.firm(), &self.at.party, None).await? {
            Found::BeforeMove(earlier::Run { firm, number: Some(run) }) => {
                return self.grant_earlier_run(auditor, &firm, run).await;
            }
            found => found.here("grant")?,
        };
        let done = format!("{auditor} may read the totals for {}.", found.period);
        self.change(&Job::GrantAuditor { auditor, runs: found.numbers() }, done).await
    }

    pub async fn grant_taxes(&self, authority: Address, file: &FileArgs, year: Option<u16>) -> Result<()> {
        let sheet = self.identified(file.read(Layout::listed)?).await?;
        let (all, year) =
            (Vec::from_iter(sheet.rows.iter().map(|row| row.worker)), year.unwrap_or(self.summary.year));
        self.warn_of_due_pay(year).await?;
        if self.apply(&Job::GrantTaxes { authority, year, workers: all.clone() }).await?.is_none() {
            return Ok(());
        }
        self.grant_before_move(authority, year, &all).await?;
        self.output.result(&Done::new(format!(
            "{authority} may read the taxes of {} workers for {year}.",
            all.len()
        )))
    }

    pub async fn revoke(&self, reader: Address) -> Result<()> {
        self.host.wait_for_earlier().await?;
        let had_access = self.employer.revoke(reader).await? | self.revoke_before_move(reader).await?;
        let readers =
            async { Ok([self.employer.outsiders().await?, self.readers_before_move().await?].concat()) };
        self.output.result(&Done::new(match had_access {
            true => format!("{reader} may no longer read."),
            false => nothing_revoked(reader, readers.await)?,
        }))
    }
}
