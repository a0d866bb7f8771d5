//! A run as one page of HTML, which needs no script and no other file.

use std::fmt::{self, Display, Formatter};

use meridian_checker::{Percentiles, Run, Timeline};
use meridian_world::Moment;

use crate::Figures;

/// The plot's edges, in the drawing's units.
const LEFT: f64 = 60.0;
const RIGHT: f64 = 980.0;
const TOP: f64 = 22.0;
const BOTTOM: f64 = 200.0;
/// The scale is logarithmic, since a pause is ten times a normal lag.
const LAGS_MS: (f64, f64) = (10.0, 10_000.0);
const PROMISE_MS: f64 = 250.0;
const RECOVERY_US: u64 = 5_000_000;

/// Writes the page when it is displayed.
pub struct Page<'a>(pub &'a Figures);

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Figures { workload, servers, run, report, .. } = self.0;
        let pace = if self.0.slow_time > 1 { ", in slowed time" } else { "" };
        let title = escape(&format!("{workload} on {servers} servers{pace}"));
        let (class, verdict) = match self.0.failure() {
            Some(failure) => ("failed", escape(&format!("Failed: {failure}."))),
            None => ("passed", "No promise was broken.".to_owned()),
        };
        writeln!(f, "<!doctype html><html lang='en'><meta charset='utf-8'><title>{title}</title>")?;
        writeln!(f, "<style>{}</style>", include_str!("page.css"))?;
        writeln!(f, "<h1>{title}</h1><p class='{class}'>{verdict}</p>")?;
        writeln!(
            f,
            "<p>For each half second, the <b class='p50'>median</b>, <b class='p99'>99th \
             percentile</b> and <b class='max'>longest</b> of the lags that began in it. Shaded \
             time is excused, for some clients or all. It is plotted here, but left out of the table."
        )?;
        let lags = &report.timelines;
        for (name, meaning, timeline) in [
            ("Sight lag", "until a viewer's set agrees with the rule", &lags.sight_lag),
            ("State age", "until a viewer has a change to what it sees", &lags.state_age),
            ("Ack", "until a writer is answered", &lags.ack),
        ] {
            writeln!(f, "<h2>{name} <small>{meaning}</small></h2>{}", Plot { run, timeline })?;
        }
        if !run.faults.is_empty() {
            writeln!(f, "<h2>Faults</h2><ol>")?;
            self.0.faults.iter().try_for_each(|fault| writeln!(f, "<li>{}", escape(fault)))?;
            writeln!(f, "</ol>")?;
        }
        writeln!(f, "<h2>Figures</h2><pre>{}</pre>", escape(&self.0.to_string()))
    }
}

struct Plot<'a> {
    run: &'a Run,
    timeline: &'a Timeline,
}

impl Display for Plot<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "<svg viewBox='0 0 1000 225' role='img' aria-label='lag over time'>")?;
        self.faults(f)?;
        self.axes(f)?;
        self.line(f, "max", |spread| spread.max)?;
        self.line(f, "p50", |spread| spread.p50)?;
        self.line(f, "p99", |spread| spread.p99)?;
        writeln!(f, "</svg>")
    }
}

impl Plot<'_> {
    fn x(&self, at: Moment) -> f64 {
        let Run { timed_from, end, .. } = *self.run;
        let share = (at - timed_from).div_duration_f64(end - timed_from).min(1.0);
        (LEFT + (RIGHT - LEFT) * share).round()
    }

    fn y(lag_ms: f64) -> f64 {
        let (least, most) = LAGS_MS;
        (BOTTOM - (BOTTOM - TOP) * (lag_ms.clamp(least, most) / least).log(most / least)).round()
    }

    fn faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let faults = self.run.faults.iter().map(|fault| (fault.at, fault.at));
        for (from, until) in faults.chain(self.run.excuses.iter().map(|it| (it.from, it.until))) {
            let (from, until) = (self.x(from), self.x(Moment(until.0 + RECOVERY_US)));
            writeln!(f, "<path class='excused' d='M{from} {TOP}H{until}V{BOTTOM}H{from}z'/>")?;
        }
        for (number, fault) in (1..).zip(&self.run.faults) {
            let (x, what) = (self.x(fault.at), escape(&fault.what));
            writeln!(f, "<g class='fault'><title>{what}</title><path d='M{x} {TOP}V{BOTTOM}'/>")?;
            writeln!(f, "<text x='{x}' y='{}'>{number}</text></g>", TOP - 6.0)?;
        }
        Ok(())
    }

    fn axes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (lag_ms, label) in [
            (10.0, "10 ms"),
            (100.0, "100 ms"),
            (PROMISE_MS, "250 ms"),
            (1e3, "1 s"),
            (1e4, "10 s"),
        ] {
            let (y, class) =
                (Self::y(lag_ms), if lag_ms == PROMISE_MS { "promise" } else { "lag" });
            writeln!(f, "<g class='{class}'><path d='M{LEFT} {y}H{RIGHT}'/>")?;
            writeln!(f, "<text x='{}' y='{}'>{label}</text></g>", LEFT - 6.0, y + 4.0)?;
        }
        let [from_s, until_s] = [self.run.timed_from, self.run.end].map(|at| at.0 / 1_000_000);
        let stride_s = 5 * (until_s.saturating_sub(from_s) / 80 + 1);
        for second in (from_s + 1..=until_s).filter(|second| second % stride_s == 0) {
            let x = self.x(Moment(second * 1_000_000));
            writeln!(f, "<text x='{x}' y='{}'>{second} s</text>", BOTTOM + 18.0)?;
        }
        Ok(())
    }

    fn line(&self, f: &mut Formatter<'_>, class: &str, of: fn(Percentiles) -> f64) -> fmt::Result {
        write!(f, "<polyline class='{class}' points='")?;
        for (at, spread) in self.timeline.spreads() {
            write!(f, "{},{} ", self.x(at), Self::y(of(spread)))?;
        }
        writeln!(f, "'/>")
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
