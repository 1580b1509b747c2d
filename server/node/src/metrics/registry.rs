//! Adds a metric to the registry that `/metrics` renders.

use prometheus::Registry;
use prometheus::core::Collector;

pub fn register<T: Collector + Clone + 'static>(registry: &Registry, metric: prometheus::Result<T>) -> T {
    let metric = metric.expect("the name is valid");
    registry.register(Box::new(metric.clone())).expect("the name is new");
    metric
}
