//! A histogram that takes many observations at once. The Prometheus library's histogram takes them one at a time,
//! with a contended write for each.

use std::sync::{Arc, Mutex};

use liana_health::Latencies;
use prometheus::core::{Collector, Desc, Describer};
use prometheus::proto::{self, MetricFamily, MetricType};

#[derive(Clone)]
pub struct Histogram {
    description: Desc,
    latencies: Arc<Mutex<Latencies>>,
}

impl Histogram {
    pub fn new(name: &str, help: &str) -> prometheus::Result<Histogram> {
        Ok(Histogram {
            description: prometheus::Opts::new(name, help).describe()?,
            latencies: Arc::default(),
        })
    }

    pub fn add(&self, more: &Latencies) {
        super::lock(&self.latencies).add(more);
    }

    pub fn get(&self) -> Latencies {
        *super::lock(&self.latencies)
    }
}

impl Collector for Histogram {
    fn desc(&self) -> Vec<&Desc> {
        vec![&self.description]
    }

    fn collect(&self) -> Vec<MetricFamily> {
        let latencies = self.get();
        let mut cumulative_count = 0;
        let buckets = latencies.counts.iter().zip(Latencies::BOUNDS_US).map(|(count, bound)| {
            cumulative_count += count;
            let mut bucket = proto::Bucket::default();
            bucket.set_cumulative_count(cumulative_count);
            bucket.set_upper_bound(bound as f64 / 1e6);
            bucket
        });
        let mut histogram = proto::Histogram::default();
        histogram.set_bucket(buckets.collect());
        histogram.set_sample_count(latencies.count());
        histogram.set_sample_sum(latencies.sum_us as f64 / 1e6);
        let mut metric = proto::Metric::default();
        metric.set_histogram(histogram);
        let mut family = MetricFamily::default();
        family.set_name(self.description.fq_name.clone());
        family.set_help(self.description.help.clone());
        family.set_field_type(MetricType::HISTOGRAM);
        family.set_metric(vec![metric]);
        vec![family]
    }
}
