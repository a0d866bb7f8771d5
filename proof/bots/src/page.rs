//! A run as one page of HTML, which needs no script and no other file.

mod plots;

use std::fmt::{self, Display, Formatter};

use self::plots::{Frame, LagPlot, ServerPlot, colour};
use crate::{Cause, Figures};

/// Writes the page when it is displayed.
pub struct Page<'a>(pub &'a Figures);

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Figures { workload, servers, run, report, .. } = self.0;
        let pace = if self.0.slow_time > 1 { ", in slowed time" } else { "" };
        let bots = if self.0.beside_servers { ", with the bots beside them" } else { "" };
        let title = escape(&format!("{workload} on {servers} servers{pace}{bots}"));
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
            writeln!(f, "<h2>{name} <small>{meaning}</small></h2>")?;
            writeln!(f, "{}", LagPlot { frame: Frame(run), timeline })?;
        }
        self.write_servers(f)?;
        if !run.faults.is_empty() {
            writeln!(f, "<h2>Faults</h2><ol>")?;
            self.0.faults.iter().try_for_each(|fault| writeln!(f, "<li>{}", escape(fault)))?;
            writeln!(f, "</ol>")?;
        }
        self.write_misses(f)?;
        writeln!(f, "<h2>Figures</h2><pre>{}</pre>", escape(&self.0.to_string()))
    }
}

impl Page<'_> {
    fn write_servers(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (frame, servers) = (Frame(&self.0.run), &self.0.server_loads[..]);
        if servers.is_empty() {
            return Ok(());
        }
        writeln!(
            f,
            "<h2>Load <small>what a step takes of its time, in percent, on each server</small></h2>"
        )?;
        writeln!(f, "{}", ServerPlot { frame, servers, value: |it| it.load_percent })?;
        writeln!(f, "<h2>Views <small>that each server computes</small></h2>")?;
        writeln!(f, "{}<p>Servers:", ServerPlot { frame, servers, value: |it| it.views })?;
        (0..servers.len())
            .try_for_each(|it| writeln!(f, "<b style='color:{}'>{it}</b>", colour(it)))
    }

    fn write_misses(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.0.misses.is_empty() {
            return Ok(());
        }
        writeln!(
            f,
            "<h2>Misses <small>the worst three of each second, in milliseconds</small></h2><table><tr>"
        )?;
        let headings =
            "changed at|miss|overdue|in, owner, out|network|unread|committing|feed|turn|held up by";
        headings.split('|').try_for_each(|heading| write!(f, "<th>{heading}"))?;
        for cause in &self.0.misses {
            let Cause { scheduled_s, viewer, object, overdue_ms, servers, network_ms, .. } = cause;
            let (promise, grazing) =
                (<&str>::from(cause.promise), if cause.is_grazing { ", grazing" } else { "" });
            let name = |server: Option<usize>| server.map_or("?".to_owned(), |it| it.to_string());
            let way = [servers.writer, servers.owner, servers.viewer].map(name).join(" → ");
            write!(f, "\n<tr><td>{scheduled_s:.3} s<td>{promise}{grazing}: {object} for {viewer}")?;
            write!(f, "<td>{overdue_ms:.0}<td>{way}<td>{network_ms:.0}")?;
            match cause.stages.map(|it| [it.unread_ms, it.committing_ms, it.feed_ms, it.turn_ms]) {
                Some(stages_ms) => stages_ms.iter().try_for_each(|ms| write!(f, "<td>{ms:.0}"))?,
                None => write!(f, "<td colspan='4'>{:.0}, untraced", cause.took_ms - network_ms)?,
            }
            write!(f, "<td>{}", cause.delays.join("<br>"))?;
        }
        writeln!(f, "</table>")
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
