//! A histogram that takes many observations at once. The Prometheus library's histogram takes them one at a time,
//! with a contended write for each.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use liana_health::Latencies;
use prometheus::core::{Collector, Desc, Describer};
use prometheus::proto::{self, MetricFamily, MetricType};

use crate::mutex::lock;

/// One histogram, or one for each value of a label.
#[derive(Clone)]
pub struct Histogram {
    description: Desc,
    /// By the label's value, which is empty if there is no label.
    series: Arc<Mutex<BTreeMap<&'static str, Latencies>>>,
}

impl Histogram {
    pub fn new(name: &str, help: &str) -> prometheus::Result<Histogram> {
        let description = prometheus::Opts::new(name, help).describe()?;
        Ok(Histogram { description, series: Arc::new(Mutex::new([("", Latencies::default())].into())) })
    }

    /// A value of the label has a series only once it has been used, which keeps `/metrics` small.
    pub fn with_label(name: &str, help: &str, label: &str) -> prometheus::Result<Histogram> {
        let description = prometheus::Opts::new(name, help).variable_label(label).describe()?;
        Ok(Histogram { description, series: Arc::default() })
    }

    pub fn add(&self, more: &Latencies) {
        self.add_to("", more);
    }

    pub fn add_to(&self, value: &'static str, more: &Latencies) {
        lock(&self.series).entry(value).or_default().add(more);
    }

    /// Runs `work`, and records how long it took under that value of the label.
    pub fn time<T>(&self, value: &'static str, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = work();
        let took_us = began.elapsed().as_micros() as u64;
        lock(&self.series).entry(value).or_default().record(took_us, 1);
        result
    }

    /// The observations of a histogram that has no label.
    pub fn get(&self) -> Latencies {
        lock(&self.series)[""]
    }

    fn metric(&self, value: &str, latencies: &Latencies) -> proto::Metric {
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
        let labels = self.description.variable_labels.iter().map(|name| {
            let mut label = proto::LabelPair::default();
            label.set_name(name.clone());
            label.set_value(value.into());
            label
        });
        let mut metric = proto::Metric::default();
        metric.set_label(labels.collect());
        metric.set_histogram(histogram);
        metric
    }
}

impl Collector for Histogram {
    fn desc(&self) -> Vec<&Desc> {
        vec![&self.description]
    }

    fn collect(&self) -> Vec<MetricFamily> {
        let series = lock(&self.series).clone();
        let mut family = MetricFamily::default();
        family.set_name(self.description.fq_name.clone());
        family.set_help(self.description.help.clone());
        family.set_field_type(MetricType::HISTOGRAM);
        family.set_metric(series.iter().map(|(value, latencies)| self.metric(value, latencies)).collect());
        vec![family]
    }
}
