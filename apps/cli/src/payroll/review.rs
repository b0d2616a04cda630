//! Showing the review of a file, and getting a yes for what it doubts.

use std::io::{IsTerminal, stderr, stdin};

use anyhow::Result;
use clap::Args;
use veilpay_payroll::{Cents, Review, Verdict};

use crate::{exit::Exit, output::Output};

#[derive(Args)]
pub struct ReviewArgs {
    /// Print the review, and send nothing. Exits 0 only if the same command would go ahead without asking
    #[arg(long)]
    pub dry_run: bool,
    // Off by default. Gain: a script can send a file that a person would be asked about. Not measured. Why off: each
    // doubt has paid somebody a wrong amount. Turn on: after reading the review. See journal/reviewing-a-run.md.
    /// Accept what the review marks "Check". What it marks "Wrong" is still refused
    #[arg(long, short)]
    pub yes: bool,
}

impl ReviewArgs {
    /// Shows the review, and fails unless the file may be sent.
    pub fn settle(&self, review: &Review, output: Output) -> Result<()> {
        let verdict = review.verdict();
        let can_ask = !self.dry_run && !output.is_json() && stdin().is_terminal() && stderr().is_terminal();
        let refusal = match verdict {
            Verdict::Refused => Some("nothing was sent, because of what the review marks \"Wrong\""),
            Verdict::NeedsYes if !self.yes && can_ask => return ask(review),
            Verdict::NeedsYes if !self.yes => {
                Some("nothing was sent. If all that the review marks \"Check\" is meant, give --yes")
            }
            Verdict::NeedsYes | Verdict::Clean => None,
        };
        match refusal {
            _ if self.dry_run => output.result(review)?,
            Some(reason) => return Err(Exit::BadInput.because(format!("{reason}\n{review}"))),
            None if verdict == Verdict::Clean => output.progress(review),
            None => output.warn(format!("going on despite the review's doubts\n{review}")),
        }
        refusal.map_or(Ok(()), |reason| Err(Exit::BadInput.because(reason)))
    }
}

fn ask(review: &Review) -> Result<()> {
    eprint!("{review}\nIs all that is marked \"Check\" meant? [y/N] ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    match answer.trim().to_lowercase().as_str() {
        "y" | "yes" => Ok(()),
        _ => Err(Exit::BadInput.because("nothing was sent")),
    }
}

pub fn unusual_raise(present: Cents, new: Cents) -> anyhow::Error {
    Exit::BadInput
        .because(format!("nothing was sent: the salary is {present}. If {new} is meant, give --yes"))
}
