//! Draws waits, backlogs and the use of resources over time as an SVG, with the faults marked.

use std::{collections::BTreeMap, ops::Add};

use veilpay_scenario::{Fault, PadMode, Scenario};

use super::resources::Timeline;
use crate::measure::{CLIENTS, Class, FAULTY_OPERATOR, Measurements, Metric};

const WIDTH: f64 = 960.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 190.0;
const PANEL_HEIGHT: f64 = 150.0;
const FAULT_ROW_HEIGHT: f64 = 15.0;
/// A longer run is drawn in wider steps, each showing the worst that it holds.
const MAX_POINTS: f64 = 400.0;
const FAULT_COLOUR: &str = "#c44e52";

const CLASSES: [(Class, &str); 11] = [
    (Class::Inclusion, "#8c8c8c"),
    (Class::Funded, "#b5bd61"),
    (Class::Credit, "#937860"),
    (Class::Flood, "#64b5cd"),
    (Class::OldValue, "#2a7f8f"),
    (Class::Hot, "#da8bc3"),
    (Class::ChainSum, "#8172b3"),
    (Class::FirmTotal, "#dd8452"),
    (Class::Statement, "#ccb974"),
    (Class::SmallFirmPayslip, "#55a868"),
    (Class::Payslip, "#1f4e9c"),
];

const ROLE_COLOURS: [(&str, &str); 8] = [
    ("ledger", "#937860"),
    ("mirror", "#ccb974"),
    ("operator", "#1f4e9c"),
    (FAULTY_OPERATOR, "#64b5cd"),
    ("key", "#55a868"),
    ("gateway", "#dd8452"),
    (CLIENTS, "#8172b3"),
    ("fronts", "#da8bc3"),
];
const OTHER_COLOUR: &str = "#8c8c8c";

/// A line's name, what it shows of which role, and how the role's processes are combined.
type Line = (&'static str, Metric, &'static str, fn(f64, f64) -> f64);

/// In the order in which a payment passes through the roles, so the first line that rises shows where a backlog stood.
const BACKLOGS: [(&str, &[Line]); 5] = [
    (
        "Transactions that are due, and in no block",
        &[("at the senders", Metric::NotIncluded, CLIENTS, Add::add)],
    ),
    (
        "Backlog, in operations",
        &[
            ("slowest operator", Metric::Backlog, "operator", f64::max),
            ("slowest faulty one", Metric::Backlog, FAULTY_OPERATOR, f64::max),
            ("not yet recorded", Metric::Unrecorded, CLIENTS, f64::max),
        ],
    ),
    ("Share of slots busy", &[("least busy operator", Metric::SlotsBusyS, "operator", f64::min)]),
    (
        "Requests that wait",
        &[
            ("all gateways", Metric::Waiting, "gateway", Add::add),
            ("all readers", Metric::Waiting, CLIENTS, Add::add),
        ],
    ),
    (
        "Wait in the benchmark's own queues, in seconds",
        &[("slowest machine", Metric::QueueS, CLIENTS, f64::max)],
    ),
];

const RESOURCES: [(&str, Metric); 5] = [
    ("Cores, of each role's busiest process", Metric::CpuS),
    ("Share of the machine busy, of each role's busiest", Metric::MachineBusyS),
    ("Memory, in MB, of each role's largest process", Metric::RssMb),
    ("Disk, in MB, of each role's largest folder", Metric::DiskMb),
    ("Sent, in MB a second, by each role's busiest machine", Metric::SentMb),
];

struct Series<'a> {
    name: &'a str,
    colour: &'static str,
    points: Vec<(f64, f64)>,
}

#[derive(Clone, Copy)]
enum Mark {
    Dots,
    Line,
}

struct Canvas {
    svg: String,
    end_s: f64,
    /// Where the next thing is drawn.
    top: f64,
}

pub fn draw(measured: &Measurements) -> String {
    let scenario = &measured.scenario;
    let end_s = measured.ended_s.max(1.0);
    let step_s = (end_s / MAX_POINTS).max(1.0);
    let waits = CLASSES.map(|(class, colour)| {
        let waits = measured.offered.waits.iter().filter(|wait| wait.class == class);
        // One that never ended is drawn as long as it was when the run stopped.
        let points = waits.map(|wait| (wait.due_s, wait.ended_s.unwrap_or(end_s) - wait.due_s));
        Series { name: class.name(), colour, points: worst_per_step(points, step_s) }
    });
    let timeline = Timeline::new(measured, MAX_POINTS / 2.0);
    let line = |(name, metric, role, combine): (_, _, _, fn(f64, f64) -> f64)| {
        let steps = timeline.combined(metric, role, combine).into_iter();
        let colour =
            ROLE_COLOURS.iter().find(|(known, _)| *known == role).map_or(OTHER_COLOUR, |known| known.1);
        Series {
            name,
            colour,
            points: steps.map(|(step, value)| ((step as f64 + 0.5) * timeline.step_s, value)).collect(),
        }
    };

    let mut canvas = Canvas { svg: String::new(), end_s, top: 24.0 };
    let emulated = if scenario.pad.mode == PadMode::Wait { " (emulated: the pad waits)" } else { "" };
    let title = format!("{}, seed {}{emulated}", scenario.name, scenario.seed);
    canvas.text(LEFT, canvas.top, r#"font-size="16" font-weight="bold""#, &title);
    canvas.panel("Longest wait, in seconds, by when it was due", &waits, Mark::Dots, scenario);
    for (title, lines) in BACKLOGS {
        canvas.panel(title, &lines.iter().copied().map(line).collect::<Vec<_>>(), Mark::Line, scenario);
    }
    for (title, metric) in RESOURCES {
        let lines: Vec<_> = timeline.roles(metric).map(|role| line((role, metric, role, f64::max))).collect();
        canvas.panel(title, &lines, Mark::Line, scenario);
    }
    canvas.text((LEFT + RIGHT) / 2.0, canvas.top + 14.0, r#"text-anchor="middle""#, "seconds");
    canvas.top += 22.0;
    scenario.faults.iter().for_each(|fault| canvas.fault(fault));
    let Canvas { svg, top, .. } = canvas;
    let height = top + 10.0;
    format!(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 {WIDTH} {height}\" font-family=\"sans-serif\" \
         font-size=\"11\">\n<rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n{svg}</svg>\n"
    )
}

fn worst_per_step(points: impl Iterator<Item = (f64, f64)>, step_s: f64) -> Vec<(f64, f64)> {
    let mut worst = BTreeMap::<u64, (f64, f64)>::new();
    for point in points {
        let kept = worst.entry((point.0 / step_s) as u64).or_insert(point);
        if point.1 > kept.1 {
            *kept = point;
        }
    }
    worst.into_values().collect()
}

/// The smallest of 0.1, 0.2, 0.5, 1, 2, ... that covers `range` in at most `ticks` steps.
fn tick_step(range: f64, ticks: f64) -> f64 {
    let steps = (-1..).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(power)));
    steps.take(60).find(|step| step * ticks >= range).unwrap_or(range)
}

impl Canvas {
    fn x(&self, at_s: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (at_s / self.end_s).clamp(0.0, 1.0)
    }

    fn text(&mut self, x: f64, y: f64, style: &str, text: &str) {
        let text = text.replace('&', "&amp;").replace('<', "&lt;");
        self.svg += &format!("<text x=\"{x:.1}\" y=\"{y:.1}\" {style}>{text}</text>\n");
    }

    fn line(&mut self, (x1, y1): (f64, f64), (x2, y2): (f64, f64), style: &str) {
        self.svg += &format!("<path d=\"M{x1:.1} {y1:.1}L{x2:.1} {y2:.1}\" {style}/>\n");
    }

    fn band(&mut self, from_s: f64, until_s: f64, top: f64, height: f64, opacity: f64) {
        let (x, width) = (self.x(from_s), (self.x(until_s) - self.x(from_s)).max(1.0));
        self.svg += &format!(
            "<rect x=\"{x:.1}\" y=\"{top:.1}\" width=\"{width:.1}\" height=\"{height}\" fill=\"{FAULT_COLOUR}\" \
             opacity=\"{opacity}\"/>\n"
        );
    }

    fn panel(&mut self, title: &str, all: &[Series], mark: Mark, scenario: &Scenario) {
        if all.iter().all(|series| series.points.is_empty()) {
            return;
        }
        let top = self.top + 36.0;
        let bottom = top + PANEL_HEIGHT;
        self.text(LEFT, top - 10.0, r#"font-size="13""#, title);
        let highest = all.iter().flat_map(|series| &series.points).map(|point| point.1).fold(1.0, f64::max);
        let step = tick_step(highest, 6.0);
        let ticks = (highest / step).ceil();
        let y = |value: f64| bottom - PANEL_HEIGHT * value / (ticks * step);
        for value in (0..=ticks as u32).map(|tick| f64::from(tick) * step) {
            self.line((LEFT, y(value)), (RIGHT, y(value)), r##"stroke="#e4e4e4""##);
            self.text(LEFT - 6.0, y(value) + 4.0, r#"text-anchor="end""#, &super::rounded(value).to_string());
        }
        let step_s = tick_step(self.end_s, 12.0);
        for at_s in (0..=(self.end_s / step_s) as u32).map(|tick| f64::from(tick) * step_s) {
            self.text(
                self.x(at_s),
                bottom + 15.0,
                r#"text-anchor="middle""#,
                &super::rounded(at_s).to_string(),
            );
        }
        for fault in &scenario.faults {
            if let Some(until_s) = fault.until_s() {
                self.band(fault.at_s, until_s, top, PANEL_HEIGHT, 0.07);
            }
        }
        let reorgs = scenario.reorg_schedule();
        let dashed = format!(r#"stroke="{FAULT_COLOUR}" stroke-dasharray="2 3""#);
        for reorg in &reorgs {
            self.line((self.x(reorg.at_s), top), (self.x(reorg.at_s), bottom), &dashed);
        }
        if !reorgs.is_empty() {
            self.line((RIGHT + 12.0, bottom - 4.0), (RIGHT + 30.0, bottom - 4.0), &dashed);
            self.text(RIGHT + 36.0, bottom, "", "reorganization");
        }
        let drawn: Vec<_> = all.iter().filter(|series| !series.points.is_empty()).collect();
        for (row, Series { name, colour, points }) in drawn.iter().enumerate() {
            let points: Vec<_> =
                points.iter().map(|&(at_s, value)| format!("{:.1} {:.1}", self.x(at_s), y(value))).collect();
            let (path, width) = match mark {
                Mark::Dots => (points.join("h0M"), 4),
                Mark::Line => (points.join("L"), 2),
            };
            let pen =
                format!(r#"fill="none" stroke="{colour}" stroke-width="{width}" stroke-linecap="round""#);
            self.svg += &format!("<path d=\"M{path}h0\" {pen}/>\n");
            let legend_y = top + 16.0 * (drawn.len() - row) as f64;
            self.line((RIGHT + 12.0, legend_y - 4.0), (RIGHT + 30.0, legend_y - 4.0), &pen);
            self.text(RIGHT + 36.0, legend_y, "", name);
        }
        self.top = bottom + 15.0;
    }

    fn fault(&mut self, fault: &Fault) {
        self.band(fault.at_s, fault.until_s().unwrap_or(self.end_s), self.top + 3.0, 8.0, 0.6);
        let nodes = match fault.nodes.as_slice() {
            few @ ([_] | [_, _] | [_, _, _]) => format!("{few:?}"),
            many => format!("x{}", many.len()),
        };
        let label = format!("{} {} {nodes}", fault.kind.name(), fault.role.name());
        self.text(RIGHT + 12.0, self.top + 11.0, "", &label);
        self.top += FAULT_ROW_HEIGHT;
    }
}
