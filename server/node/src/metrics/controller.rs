//! Metrics about the controller. They are 0 on every leader but the one that runs it.

use liana_health::{ControllerReport, Outlook};
use liana_model::cluster::Measure;
use prometheus::{GaugeVec, IntGauge, IntGaugeVec, Opts, Registry};

use super::registry::register;

pub struct ControllerMetrics {
    running: IntGauge,
    away: IntGaugeVec,
    slow: IntGauge,
    moving: IntGauge,
    paused: IntGauge,
    busiest: GaugeVec,
}

impl ControllerMetrics {
    pub fn new(registry: &Registry) -> ControllerMetrics {
        let gauge = |name: &str, help: &str| register(registry, IntGauge::new(name, help));
        let away = Opts::new(
            "liana_controller_away_leaders",
            "Leaders that are away, by what becomes of their replicas",
        );
        let busiest = Opts::new(
            "liana_controller_busiest_ratio",
            "The work of the busiest leader of any region, divided by its share",
        );
        ControllerMetrics {
            running: gauge("liana_controller_running", "1 while this leader runs the controller"),
            away: register(registry, IntGaugeVec::new(away, &["outlook"])),
            slow: gauge(
                "liana_controller_slow_nodes",
                "Nodes that are relieved of work, because their machines are slow",
            ),
            moving: gauge("liana_controller_moving_shards", "Shards that are moving"),
            paused: gauge(
                "liana_controller_balancing_paused",
                "1 while an operator has paused the balancing",
            ),
            busiest: register(registry, GaugeVec::new(busiest, &["measure"])),
        }
    }

    pub fn update(&self, report: Option<&ControllerReport>) {
        self.running.set(report.is_some().into());
        let none = ControllerReport::default();
        let report = report.unwrap_or(&none);
        self.slow.set(report.slow.len() as i64);
        self.moving.set(report.moving as i64);
        self.paused.set(report.balancing_paused.into());
        for outlook in Outlook::ALL {
            let leaders = report.away.iter().filter(|leader| leader.outlook == outlook).count();
            self.away.with_label_values(&[outlook.as_str()]).set(leaders as i64);
        }
        for measure in Measure::ALL {
            let ratios = report.busiest.iter().filter(|it| it.measure == measure).map(|it| it.ratio);
            self.busiest.with_label_values(&[measure.as_str()]).set(ratios.fold(0.0, f64::max));
        }
    }
}
