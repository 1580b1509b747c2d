//! Reports as text.

use std::fmt;
use std::time::Duration;

use super::stats::NEVER;
use super::{Report, Stats};
use crate::targets::{Hedges, ProcessMetrics};
use crate::workload::READS_PER_RENDER;

/// A load generator thread that is busier than this may be what limits the rate.
const BUSY: f64 = 0.85;

impl Report {
    pub fn one_line(&self) -> String {
        let summary = self.summary();
        let total = self.total();
        format!(
            "{:>9.0} renders/s: {:>7.3}% on time in the worst region, p99 {} ms, {:.2} server cores, \
             load generator {:.0}% busy: {}",
            summary.renders_per_s,
            100.0 * summary.on_time_worst_region,
            millis(total.latency.quantile(0.99)),
            summary.server_cores,
            100.0 * total.busiest_thread_cpu_seconds / self.seconds,
            self.failure_reason().unwrap_or("passed"),
        )
    }

    fn row(&self, out: &mut fmt::Formatter, region: Option<&str>, stats: &Stats) -> fmt::Result {
        let sum = |counter: fn(&ProcessMetrics) -> f64| self.servers_sum(region, counter);
        let worst_second = stats.seconds.iter().map(|second| second.share_on_time()).fold(1.0, f64::min);
        let mut cells = [
            format!("{:.0}", stats.overall().renders as f64 / self.seconds),
            format!("{:.3}%", 100.0 * stats.overall().share_on_time()),
            format!("{:.1}%", 100.0 * worst_second),
            millis(stats.latency.quantile(0.5)),
            millis(stats.latency.quantile(0.99)),
            millis(stats.latency.quantile(0.999)),
            hit_rate(sum(|server| server.misses), sum(|server| server.hits + server.misses)),
            hit_rate(sum(|server| server.store_reads), sum(|server| server.fills)),
            millis(stats.write_latency.quantile(0.5)),
            millis(stats.write_latency.quantile(0.99)),
            format!("{:.2}", sum(|server| server.cpu_seconds) / self.seconds),
        ];
        if stats.has_only_writes() {
            [1, 2, 3, 4, 5, 10].into_iter().for_each(|column| cells[column] = "-".into());
        }
        line(out, region.unwrap_or("all"), &cells)
    }

    fn footer(&self, out: &mut fmt::Formatter, total: &Stats) -> fmt::Result {
        let mebibytes =
            |counter: fn(&ProcessMetrics) -> f64| self.servers_sum(None, counter) / f64::from(1 << 20);
        let renders = total.overall().renders;
        let busiest = total.busiest_thread_cpu_seconds / self.seconds;
        writeln!(
            out,
            "renders:   {renders} in {} s, {} failed, {} rounds retried; {} writes, {} failed",
            self.seconds,
            total.failed,
            total.retried_rounds,
            total.writes,
            total.failed_writes(),
        )?;
        if let Some(error) = &total.first_error {
            writeln!(out, "           the first error: {error}")?;
        }
        let reads = total.reads.iter().sum::<u64>() as f64;
        let mix = total.reads.map(|of_kind| format!("{:.1}", 100.0 * of_kind as f64 / reads)).join(",");
        writeln!(out, "reads:     {:.2} for each render, in the mix {mix}", reads / renders as f64)?;
        writeln!(
            out,
            "answers:   {} wrong; {} stale ({:.4}% of reads), by {:.3} s at most",
            total.wrong,
            total.stale_reads,
            100.0 * total.stale_reads as f64 / (renders * u64::from(READS_PER_RENDER)).max(1) as f64,
            total.stalest_seconds,
        )?;
        self.hedges(out)?;
        writeln!(
            out,
            "servers:   {} of {} answered; {:.2} cores, {:.0} MiB resident, {:.0} MiB in caches",
            self.servers.values().flatten().count(),
            self.servers.len(),
            self.server_cores(),
            mebibytes(|server| server.resident_bytes),
            mebibytes(|server| server.cache_bytes),
        )?;
        self.fan_out(out)?;
        write!(
            out,
            "load:      the load generator used {:.2} cores, its busiest thread {:.0}%; 99.9% of renders started within {} ms{}",
            total.load_generator_cpu_seconds / self.seconds,
            100.0 * busiest,
            millis(total.start_delay.quantile(0.999)),
            if busiest > BUSY {
                "\n           the load generator may be the bottleneck: give it more --threads"
            } else {
                ""
            },
        )
    }

    fn hedges(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let most = |share: fn(&Hedges) -> f64| {
            100.0 * self.regions.values().map(|stats| share(&stats.hedges)).fold(0.0, f64::max)
        };
        if self.total().hedges.reads == 0 {
            return Ok(());
        }
        writeln!(
            out,
            "hedges:    in any region, at most {:.3}% of reads hedged, {:.3}% repeated as too old, and {:.2}% kept off a slow follower",
            most(|hedges| hedges.hedged as f64 / hedges.reads as f64),
            most(|hedges| hedges.discarded as f64 / hedges.reads as f64),
            most(|hedges| hedges.ids_moved as f64 / hedges.ids as f64),
        )
    }

    fn fan_out(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let followers =
            self.servers.values().flatten().filter(|server| server.watermarks > 0.0).count().max(1);
        let each = |counter: fn(&ProcessMetrics) -> f64| {
            self.servers_sum(None, counter) / self.seconds / followers as f64
        };
        writeln!(
            out,
            "fan-out:   each follower was sent {:.0} changes/s and {:.0} watermarks/s; {:.1} µs of CPU for a render",
            each(|server| server.changes),
            each(|server| server.watermarks),
            1e6 / self.renders_per_core(),
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        line(
            out,
            "",
            &["", "", "worst", "p50", "p99", "p99.9", "follower", "leader", "write", "write", "server"],
        )?;
        let units =
            ["renders/s", "on time", "second", "ms", "ms", "ms", "hits", "hits", "p50 ms", "p99 ms", "cores"];
        line(out, "region", &units)?;
        self.regions.iter().try_for_each(|(region, stats)| self.row(out, Some(region), stats))?;
        let total = self.total();
        self.row(out, None, &total)?;
        self.footer(out, &total)
    }
}

fn line(out: &mut fmt::Formatter, name: &str, cells: &[impl fmt::Display; 11]) -> fmt::Result {
    const WIDTHS: [usize; 11] = [9, 9, 7, 7, 7, 7, 9, 7, 7, 7, 7];
    write!(out, "{name:<12}")?;
    cells.iter().zip(WIDTHS).try_for_each(|(cell, width)| write!(out, " {cell:>width$}"))?;
    writeln!(out)
}

fn millis(latency: Duration) -> String {
    if latency >= NEVER { "inf".into() } else { format!("{:.1}", latency.as_secs_f64() * 1e3) }
}

fn hit_rate(misses: f64, all: f64) -> String {
    if all > 0.0 { format!("{:.1}%", 100.0 * (1.0 - misses / all)) } else { "-".into() }
}
