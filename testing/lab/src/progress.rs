//! Once a second, saves the waits that have ended and samples those that have not, for the report and for whoever is
//! watching.

use std::{
    io::{IsTerminal, stderr},
    sync::Arc,
};

use anyhow::anyhow;

use crate::{
    context::LoadContext,
    indexer::ChainIndexer,
    measure::{Class, JsonLines, Metric, Values, Wait},
    open_files,
};

/// A terminal's one line is rewritten each second. A log gets a line this often.
const SAMPLES_PER_LOG_LINE: usize = 10;

pub struct Progress {
    pub ctx: Arc<LoadContext>,
    pub indexer: Arc<ChainIndexer>,
    pub waits_file: Arc<JsonLines>,
    pub samples: usize,
    pub has_lacked_files: bool,
}

impl Progress {
    pub fn sample(&mut self) -> Values {
        let ctx = &self.ctx;
        let ended = ctx.waits.save_ended(&self.waits_file).unwrap_or_else(|error| {
            ctx.note_error(&error);
            Vec::new()
        });
        if !self.has_lacked_files && open_files::are_used_up() {
            self.has_lacked_files = true;
            ctx.note_error(&anyhow!(
                "the load ran out of open files at {:.0} s; raise `ulimit -Hn`, or add load machines",
                ctx.now_s()
            ));
        }
        let payslips = ended.iter().filter(|wait| wait.class == Class::Payslip);
        let (waiting, unrecorded) = (ctx.waits.open_requests(), self.indexer.counter.lock().backlog());
        if !ctx.is_closed() {
            let (at_s, last_due_s) = (ctx.now_s().max(0.0), ctx.deadline_s - ctx.population.scenario.drain_s);
            let plaintexts = ctx.plaintexts.counts().iter().sum::<u32>();
            let line = format!(
                "{at_s:5.0} s of {last_due_s:.0}: {unrecorded} operations not recorded; {plaintexts} plaintexts, {waiting} waiting"
            );
            if stderr().is_terminal() {
                eprint!("{line}\x1b[K\r");
            } else if self.samples.is_multiple_of(SAMPLES_PER_LOG_LINE) {
                eprintln!("{line}");
            }
            self.samples += 1;
        }
        Values::from([
            (Metric::Waiting, waiting as f64),
            (Metric::NotIncluded, ctx.waits.open(Class::Inclusion) as f64),
            (Metric::Unrecorded, unrecorded as f64),
            (Metric::QueueS, ctx.delays.take_longest_s()),
            (Metric::PayslipS, payslips.map(Wait::length_s).fold(0.0, f64::max)),
            (Metric::ColdArrivalS, std::mem::take(&mut ctx.cold_arrival_s.lock())),
        ])
    }

    pub fn clear_line() {
        if stderr().is_terminal() {
            eprint!("\x1b[K");
        }
    }
}
