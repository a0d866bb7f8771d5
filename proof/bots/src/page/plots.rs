//! The page's plots, which all have the run's time across and its faults marked.

use std::fmt::{self, Display, Formatter};

use meridian_checker::{Percentiles, Run, Timeline};
use meridian_world::Moment;

use super::escape;
use crate::LoadSample;

/// The plot's edges, in the drawing's units.
const LEFT: f64 = 60.0;
const RIGHT: f64 = 980.0;
const TOP: f64 = 22.0;
const BOTTOM: f64 = 200.0;
/// The scale is logarithmic, since a pause is ten times a normal lag.
const LAGS_MS: (f64, f64) = (10.0, 10_000.0);
const PROMISE_MS: f64 = 250.0;
const RECOVERY_US: u64 = 5_000_000;

/// What every plot has.
#[derive(Clone, Copy)]
pub struct Frame<'a>(pub &'a Run);

impl Frame<'_> {
    fn x(self, at: Moment) -> f64 {
        let Run { timed_from, end, .. } = *self.0;
        let share = (at - timed_from).div_duration_f64(end - timed_from).min(1.0);
        (LEFT + (RIGHT - LEFT) * share).round()
    }

    /// Begins a drawing, with the faults and the seconds.
    fn open(self, f: &mut Formatter<'_>, label: &str) -> fmt::Result {
        writeln!(f, "<svg viewBox='0 0 1000 225' role='img' aria-label='{label} over time'>")?;
        let faults = self.0.faults.iter().map(|fault| (fault.at, fault.at));
        for (from, until) in faults.chain(self.0.excuses.iter().map(|it| (it.from, it.until))) {
            let (from, until) = (self.x(from), self.x(Moment(until.0 + RECOVERY_US)));
            writeln!(f, "<path class='excused' d='M{from} {TOP}H{until}V{BOTTOM}H{from}z'/>")?;
        }
        for (number, fault) in (1..).zip(&self.0.faults) {
            let (x, what) = (self.x(fault.at), escape(&fault.what));
            writeln!(f, "<g class='fault'><title>{what}</title><path d='M{x} {TOP}V{BOTTOM}'/>")?;
            writeln!(f, "<text x='{x}' y='{}'>{number}</text></g>", TOP - 6.0)?;
        }
        let [from_s, until_s] = [self.0.timed_from, self.0.end].map(|at| at.0 / 1_000_000);
        let stride_s = 5 * (until_s.saturating_sub(from_s) / 80 + 1);
        for second in (from_s + 1..=until_s).filter(|second| second % stride_s == 0) {
            let x = self.x(Moment(second * 1_000_000));
            writeln!(f, "<text x='{x}' y='{}'>{second} s</text>", BOTTOM + 18.0)?;
        }
        Ok(())
    }
}

/// The height at which to draw a value that is this share of the way up the scale.
fn y(share: f64) -> f64 {
    (BOTTOM - (BOTTOM - TOP) * share).round()
}

fn rule(f: &mut Formatter<'_>, class: &str, y: f64, label: &str) -> fmt::Result {
    writeln!(f, "<g class='{class}'><path d='M{LEFT} {y}H{RIGHT}'/>")?;
    writeln!(f, "<text x='{}' y='{}'>{label}</text></g>", LEFT - 6.0, y + 4.0)
}

/// The spread of one kind of lag.
pub struct LagPlot<'a> {
    pub frame: Frame<'a>,
    pub timeline: &'a Timeline,
}

impl Display for LagPlot<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.frame.open(f, "lag")?;
        for (lag_ms, label) in [
            (10.0, "10 ms"),
            (100.0, "100 ms"),
            (PROMISE_MS, "250 ms"),
            (1e3, "1 s"),
            (1e4, "10 s"),
        ] {
            rule(f, if lag_ms == PROMISE_MS { "promise" } else { "lag" }, Self::y(lag_ms), label)?;
        }
        self.line(f, "max", |spread| spread.max)?;
        self.line(f, "p50", |spread| spread.p50)?;
        self.line(f, "p99", |spread| spread.p99)?;
        writeln!(f, "</svg>")
    }
}

impl LagPlot<'_> {
    fn y(lag_ms: f64) -> f64 {
        let (least, most) = LAGS_MS;
        y((lag_ms.clamp(least, most) / least).log(most / least))
    }

    fn line(&self, f: &mut Formatter<'_>, class: &str, of: fn(Percentiles) -> f64) -> fmt::Result {
        write!(f, "<polyline class='{class}' points='")?;
        for (at, spread) in self.timeline.spreads() {
            write!(f, "{},{} ", self.frame.x(at), Self::y(of(spread)))?;
        }
        writeln!(f, "'/>")
    }
}

/// One figure of every server, with a line for each.
pub struct ServerPlot<'a> {
    pub frame: Frame<'a>,
    pub servers: &'a [Vec<LoadSample>],
    pub value: fn(&LoadSample) -> u64,
}

impl Display for ServerPlot<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.frame.open(f, "each server")?;
        let moment = |sample: &LoadSample| Moment((sample.at_s * 1e6) as u64);
        let is_timed = |sample: &&LoadSample| moment(sample) >= self.frame.0.timed_from;
        let most = self.servers.iter().flatten().filter(is_timed).map(self.value).max();
        let most = most.unwrap_or(0).max(1).next_multiple_of(100);
        for value in [0, most / 2, most] {
            rule(f, "lag", y(value as f64 / most as f64), &value.to_string())?;
        }
        for (server, samples) in self.servers.iter().enumerate() {
            write!(f, "<polyline style='color:{}' points='", colour(server))?;
            for sample in samples.iter().filter(is_timed) {
                let share = (self.value)(sample) as f64 / most as f64;
                write!(f, "{},{} ", self.frame.x(moment(sample)), y(share))?;
            }
            writeln!(f, "'><title>server {server}</title></polyline>")?;
        }
        writeln!(f, "</svg>")
    }
}

/// Hues are the golden angle apart, so that neighbours differ however many there are.
pub fn colour(server: usize) -> String {
    format!("hsl({},70%,42%)", server * 137 % 360)
}
