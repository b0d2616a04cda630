//! The links between regions as they were measured, held against the scenario's.

use serde::Serialize;
use veilpay_scenario::Regions;

use crate::measure::{Measurements, Percentiles, RoundTrips};

/// So many standard deviations from the expected count are no accident.
const DEVIATIONS: f64 = 5.0;

#[derive(Debug, Serialize)]
pub struct Distance {
    pub congestion_control: String,
    pub links: Vec<Link>,
}

#[derive(Debug, Serialize)]
pub struct Link {
    pub between: [usize; 2],
    pub probes: usize,
    /// Of the probes that came back.
    pub round_trip_ms: Option<Percentiles>,
    /// The share of packets that was lost each way.
    pub loss: f64,
}

pub fn distance(measured: &Measurements) -> Option<Distance> {
    let link = |(between, trips): (_, &RoundTrips)| {
        let came_back = 1.0 - trips.lost() as f64 / trips.sent.max(1) as f64;
        Link {
            between,
            probes: trips.sent,
            round_trip_ms: Percentiles::of(trips.times_ms.iter().copied()),
            loss: ((1.0 - came_back.sqrt()) * 1e5).round() / 1e5,
        }
    };
    measured.scenario.regions.map(|_| Distance {
        congestion_control: measured.congestion_control.clone(),
        links: Regions::PAIRS.into_iter().zip(&measured.round_trips).map(link).collect(),
    })
}

/// A run on better links than the scenario's says nothing about the scenario. Worse ones only show in the figures.
pub fn errors(measured: &Measurements) -> Vec<String> {
    // Probes are gathered while the ledger is saved. A run that has not come so far has another error.
    let Some(regions) = measured.scenario.regions.filter(|_| !measured.is_unfinished) else {
        return Vec::new();
    };
    let error = |(pair, trips): (usize, &RoundTrips)| {
        let ([one, other], lost, sent) = (Regions::PAIRS[pair], trips.lost(), trips.sent);
        let expected = sent as f64 * (1.0 - (1.0 - regions.loss).powi(2));
        let flaw = match trips.quickest_ms() {
            None => "no probe came back".into(),
            Some(ms) if ms < *regions.allowed_round_trip_ms(pair).start() => {
                format!("a round trip took only {ms} ms")
            }
            _ if (lost as f64) < expected - DEVIATIONS * expected.sqrt() => {
                format!("only {lost} of {sent} probes were lost, and not about {expected:.0}")
            }
            _ => return None,
        };
        Some(format!("between regions {one} and {other}, {flaw}"))
    };
    measured.round_trips.iter().enumerate().filter_map(error).collect()
}

/// The most by which a link's slow round trips exceeded the scenario's.
pub fn excess_s(measured: &Measurements) -> f64 {
    let planned_ms = measured.scenario.regions.into_iter().flat_map(|regions| regions.round_trip_ms);
    let excess_ms = |(trips, planned_ms): (&RoundTrips, f64)| {
        Some(Percentiles::of(trips.times_ms.iter().copied())?.p99 - planned_ms)
    };
    measured.round_trips.iter().zip(planned_ms).filter_map(excess_ms).fold(0.0, f64::max) / 1e3
}
