//! Showing the review of a file, and getting a yes for what it doubts.

use std::io::{IsTerminal, stderr, stdin};

use anyhow::Result;
use clap::Args;
use veilpay_payroll_rules::{Cents, Finding, Review, Verdict};

use super::table::plain;
use crate::{exit::Exit, output::Output};

#[derive(Args)]
pub struct ReviewArgs {
    /// Print the review, and send nothing. Exits 0 only if the same command would go ahead without asking
    #[arg(long)]
    pub dry_run: bool,
    // Off by default. Gain: a script can send a file that a person would be asked about. Not measured. Why off: each
    // doubt has paid somebody a wrong amount. Turn on: after reading the review. See journal/reviewing-a-run.md.
    /// Accept all that the review marks "Check". What it marks "Wrong" is still refused
    #[arg(long, short)]
    pub yes: bool,
    /// Accept one kind of Check, such as staff-left-out. A command that stops names its kinds. May be repeated
    #[arg(long, value_name = "KIND", value_parser = parse_kind, value_delimiter = ',')]
    accept: Vec<&'static str>,
}

pub fn parse_kind(text: &str) -> Result<&'static str, &'static str> {
    let kind = Finding::KINDS.iter().find(|it| **it == text.replace('-', "_"));
    kind.copied().ok_or("that is no kind of Check. A command that stops names those that it has")
}

impl ReviewArgs {
    /// Shows the review, and fails unless the file may be sent.
    pub fn settle(&self, review: &Review, output: Output) -> Result<()> {
        let verdict = review.verdict();
        let can_ask = !self.dry_run && has_person(output);
        let open =
            Vec::from_iter(review.checks().into_iter().filter(|it| !self.yes && !self.accept.contains(it)));
        let refusal = match verdict {
            Verdict::Refused => Some(refusal(review)),
            _ if open.is_empty() => None,
            _ if can_ask => return ask(review, output),
            _ => Some(format!(
                "nothing was sent. If all that the review marks \"Check\" is meant, give --accept {}, or --yes",
                open.join(",").replace('_', "-")
            )),
        };
        match &refusal {
            _ if self.dry_run => output.result(review)?,
            Some(reason) => return Err(Exit::BadInput.because(format!("{reason}\n{review}"))),
            None if verdict == Verdict::Clean => output.progress(review),
            None => output.warn(format!("going on despite the review's doubts\n{review}")),
        }
        refusal.map_or(Ok(()), |reason| Err(Exit::BadInput.because(reason)))
    }
}

fn refusal(review: &Review) -> String {
    let advice = review.findings.iter().find_map(|it| match it {
        Finding::UnreadColumns { columns, .. } => {
            let options =
                columns.iter().map(|it| format!(" --ignore '{}'", plain(it).replace('\'', "'\\''")));
            Some(format!(
                ". For a column that is not read, give --column FIELD=HEADER, or{}",
                String::from_iter(options)
            ))
        }
        _ => None,
    });
    format!("nothing was sent, because of what the review marks \"Wrong\"{}", advice.unwrap_or_default())
}

fn ask(review: &Review, output: Output) -> Result<()> {
    match agrees(&format!("{review}\nIs all that is marked \"Check\" meant?"), output)? {
        true => Ok(()),
        false => Err(Exit::BadInput.because("nothing was sent")),
    }
}

fn has_person(output: Output) -> bool {
    !output.is_json() && stdin().is_terminal() && stderr().is_terminal()
}

/// Without a terminal, the answer is no.
pub fn agrees(question: &str, output: Output) -> Result<bool> {
    if !has_person(output) {
        return Ok(false);
    }
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}

pub fn unusual_raise(present: Cents, new: Cents) -> anyhow::Error {
    Exit::BadInput
        .because(format!("nothing was sent: the salary is {present}. If {new} is meant, give --yes"))
}
