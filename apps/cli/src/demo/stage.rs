//! The demo's progress display: a line for each step, and on a terminal what the network is doing meanwhile.

use std::{
    fmt::Display,
    time::{Duration, Instant},
};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use veilpay_localnet::Localnet;
use veilpay_node::Peer;
use veilpay_operator::Status;

use crate::output::Output;

const REFRESH: Duration = Duration::from_millis(200);

pub struct Stage {
    output: Output,
    /// Stands for all operators, since they do the same work.
    operator: Option<Peer>,
}

impl Stage {
    pub fn new(output: Output) -> Self {
        Self { output, operator: None }
    }

    pub fn watching(self, net: &Localnet) -> Self {
        Self { operator: net.network().operators.first().map(|operator| Peer::new(&operator.url)), ..self }
    }

    /// Prints a paragraph between the steps.
    pub fn show(&self, text: impl Display) {
        let lines: Vec<_> = text.to_string().lines().map(|line| format!("    {line}\n")).collect();
        self.output.progress(format_args!("\n{}", lines.concat()));
    }

    pub async fn step<T, E>(&self, title: &str, work: impl Future<Output = Result<T, E>>) -> Result<T>
    where
        anyhow::Error: From<E>,
    {
        let started = Instant::now();
        let spinner = if self.output.is_json() { ProgressBar::hidden() } else { ProgressBar::new_spinner() };
        let style = ProgressStyle::with_template("{spinner} {prefix} ({elapsed})\n  {wide_msg:.dim}")?;
        let spinner =
            spinner.with_style(style).with_prefix(title.to_owned()).with_finish(ProgressFinish::AndClear);
        spinner.enable_steady_tick(REFRESH);
        let outcome = tokio::select! {
            outcome = work => outcome?,
            never = self.narrate(&spinner) => match never {},
        };
        spinner.finish_and_clear();
        self.output.progress(format_args!("✓ {title} ({:.1} s)", started.elapsed().as_secs_f64()));
        Ok(outcome)
    }

    async fn narrate(&self, spinner: &ProgressBar) -> std::convert::Infallible {
        loop {
            if let Some(Status { head, finalized, evaluated, backlog, .. }) = self.operator_status().await {
                spinner.set_message(format!(
                    "block {head}, final through {finalized}; an operator has done {evaluated} operations, \
                     with {backlog} to go"
                ));
            }
            tokio::time::sleep(REFRESH).await;
        }
    }

    async fn operator_status(&self) -> Option<Status> {
        let body = self.operator.as_ref()?.get("/v1/status", Duration::from_secs(5)).await.ok()?;
        serde_json::from_slice(&body).ok()
    }
}
