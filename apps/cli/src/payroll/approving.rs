//! The file that goes to the second approver: writing it, showing what it does, signing it and cancelling it.

use std::{fmt, fs, io::ErrorKind, path::Path};

use alloy_primitives::B256;
use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::Serialize;
use serde_json::Value;
use veilpay_node::whole_file;
use veilpay_payroll_client::{Check, Description, Job, Order, Prepared, Proposal, ProposalFile};
use veilpay_protocol::Address;

use super::{office::Office, results::Done, review::agrees, table::plain};
use crate::exit::Exit;

/// What a proposal does.
#[derive(Serialize)]
struct Shown {
    /// What `--sign` takes.
    id: B256,
    #[serde(flatten)]
    description: Description,
    employers_checks: Vec<Check>,
}

impl fmt::Display for Shown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for row in &self.description.rows {
            let amounts = row.amounts.iter().map(|(column, amount)| format!("{column} {amount}"));
            let texts = row.texts.iter().map(|(column, text)| format!("{column} {text:?}"));
            writeln!(
                f,
                "{} {:?}  {}",
                row.worker,
                format!("{} {}", row.number, row.name).trim(),
                Vec::from_iter(amounts.chain(texts)).join(", ")
            )?;
        }
        if !self.employers_checks.is_empty() {
            writeln!(f, "The employer says that its review marked these \"Check\":")?;
        }
        for line in self.employers_checks.iter().flat_map(|it| [&it.message].into_iter().chain(&it.details)) {
            writeln!(f, "  > {}", plain(line))?;
        }
        // Last, so that no text of the employer's can push it off the screen.
        write!(
            f,
            "The amounts and names are checked against the ledger and the signed steps. Notes and Checks are only the \
             employer's word.\n\n{}",
            plain(&self.description.words)
        )
    }
}

impl Office<'_> {
    /// Shows what a proposal does. Signs it if it is the one that `sign` names, or if the approver agrees now.
    pub async fn approve(&self, path: &Path, sign: Option<B256>) -> Result<()> {
        let file = must_read(path)?;
        let examined = self.employer.examine(&file, self.key()?).await?;
        let contents = examined.contents.ok_or_else(|| Exit::Refused.because(examined.status.words))?;
        let shown = Shown {
            id: examined.status.id,
            description: contents.description,
            employers_checks: contents.checks,
        };
        match sign {
            Some(_) if !self.is_approver() => {
                return Err(
                    Exit::Refused.because(format!("only {} can approve it", self.summary.officers.approver))
                );
            }
            Some(id) if id != shown.id => {
                return Err(
                    Exit::BadInput.because("nothing was signed: that is not the proposal that --sign names")
                );
            }
            Some(_) => self.output.progress(&shown),
            None => {
                self.output.result(&shown)?;
                if !self.is_approver() {
                    return Ok(());
                }
                if !agrees("Approve it?", self.output)? {
                    self.output.progress(format!(
                        "Nothing was signed. To approve just this, add --sign {}",
                        shown.id
                    ));
                    return Ok(());
                }
            }
        }
        let (proposal, _) = self.employer.open_proposal(&file, self.key()?).await?;
        self.sign(path, file, &contents.order.job()?, proposal, "You have approved it.").await
    }

    /// For an approver who gives the employer's very command, with a file of its own.
    pub(super) async fn countersign(&self, job: &Job) -> Result<()> {
        let path = self.proposal_file()?;
        let file = must_read(path)?;
        let (proposal, _) = self.employer.open_proposal(&file, self.key()?).await?;
        self.output.progress(Shown {
            description: self.employer.describe(job, &proposal, self.key()?).await?,
            id: self.employer.status_of(&file).await?.id,
            employers_checks: proposal.checks.clone(),
        });
        if self.host.only_reads() {
            return Ok(());
        }
        let done = "The proposal does just what this command says, and you have approved it.";
        self.sign(path, file, job, proposal, done).await
    }

    pub(super) async fn propose(&self, job: &Job, prepared: &Prepared, checks: Vec<Check>) -> Result<()> {
        let (path, approver) = (self.proposal_file()?, self.summary.officers.approver);
        let file = self.employer.propose(&Order::Job(job.clone()), prepared, checks).await?;
        // The approver may have signed that very file meanwhile.
        if read(path)?.is_none_or(|it| !it.outline().is_same(&prepared.proposal)) {
            write(path, &file)?;
        }
        Err(Exit::Delayed.because(format!(
            "this change was not sent: {} waits for {approver}, who signs it with `veilpay payroll approve`. Then run \
             this again",
            path.display()
        )))
    }

    pub async fn cancel(&self, path: &Path) -> Result<()> {
        let cancellation = self.employer.cancel_file(&must_read(path)?).await?;
        self.warn_of_withdrawal().await?;
        self.output.result(&Done::new(cancellation.words))
    }

    /// What `--proposal` holds. Fails if the firm needs that option and lacks it, or the other way round.
    pub fn earlier_proposal(&self) -> Result<Option<ProposalFile>> {
        match self.summary.officers.approver.is_zero() {
            true if self.at.proposal.is_some() => {
                Err(Exit::BadInput
                    .because("nothing was sent: this firm has no second approver to propose to"))
            }
            true => Ok(None),
            false => read(self.proposal_file()?),
        }
    }

    async fn sign(
        &self,
        path: &Path,
        mut file: ProposalFile,
        job: &Job,
        mut proposal: Proposal,
        done: &str,
    ) -> Result<()> {
        self.employer.countersign(job, &mut proposal).await?;
        file.countersignature = proposal.countersignature;
        write(path, &file)?;
        let until = Timestamp::from_second(proposal.expires_at.try_into()?)?.strftime("%F %R UTC");
        self.output.result(&Done::new(format!("{done} The employer can send it until {until}.")))
    }

    /// With which this officer opens proposals. The employer has the firm's reader.
    fn key(&self) -> Result<Option<Address>> {
        Ok(self.is_approver().then_some(self.at.party.identity()?.address()))
    }

    fn proposal_file(&self) -> Result<&Path> {
        let approver = self.summary.officers.approver;
        self.at.proposal.as_deref().ok_or_else(|| {
            Exit::BadInput.because(format!(
                "nothing was sent: {approver} must approve each change, so give --proposal FILE"
            ))
        })
    }
}

/// `None` if there is no such file. Any other file is refused, so that none is overwritten.
fn read(file: &Path) -> Result<Option<ProposalFile>> {
    let bad =
        |why: &dyn fmt::Display| Exit::BadInput.because(format!("{} is no proposal: {why}", file.display()));
    match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        // One of 0.2.0 is not sealed, and counts as none.
        Ok(bytes)
            if serde_json::from_slice(&bytes).is_ok_and(|it: Value| {
                ["root", "seed", "secret"].iter().all(|name| it[name].is_string())
            }) =>
        {
            Ok(None)
        }
        bytes => serde_json::from_slice(&bytes.map_err(|error| bad(&error))?)
            .map(Some)
            .map_err(|error| bad(&error)),
    }
}

fn must_read(file: &Path) -> Result<ProposalFile> {
    read(file)?.ok_or_else(|| {
        Exit::BadInput.because(format!(
            "there is no {} of this release. The employer's command writes it, and `veilpay payroll abandon` voids all \
             earlier ones",
            file.display()
        ))
    })
}

fn write(file: &Path, proposal: &ProposalFile) -> Result<()> {
    whole_file::replace(file, whole_file::SECRET, &serde_json::to_vec(proposal)?)
        .with_context(|| format!("cannot write {}", file.display()))
}
