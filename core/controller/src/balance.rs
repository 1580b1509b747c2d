//! Measures the shards' loads, and records them in the config when some leader has long had too much work, or too little.
//!
//! Four things keep shards from swinging back and forth. The work must be uneven in every sample of a long period. The
//! loads that are recorded are that period's means, and do not change while the shards move. They are recorded only if
//! the moves that follow would bring a leader clearly nearer to its share, which none can for one shard that is too hot.
//! And a gain in misses counts only if it is large beside its differences from one sample to the next.

use std::collections::BTreeMap;

use liana_model::cluster::{Edit, Group, Loads, Measure, Rebalance, Shares, Topology};
use liana_model::{Millis, NodeId, RegionId, ShardId};
use liana_protocol::peer::SurveyAnswer;

use crate::controller::Change;

const SAMPLES_PER_PERIOD: Millis = 10;
/// A sample spans at least one round.
const MIN_SAMPLE_INTERVAL: Millis = 1000;
/// Work is uneven if a leader's is further than this from its share.
const TOLERANCE: f64 = 0.15;
const MIN_IMPROVEMENT: f64 = 0.05;
/// The region as a whole must keep this much of that leader's gain. A move that costs about as much in one measure as it
/// gains in another would be undone by the next period's noise.
const MIN_NET_GAIN: f64 = 0.5;
/// A gain of fewer standard errors than this, among the period's samples, may be chance. A region that cannot be even is tried
/// again in every period, so chance gets many attempts.
const STANDARD_ERRORS: f64 = 5.0;
/// Every shard counts as having this much more, so that nothing moves for the differences between trifles.
const BASE_BYTES: f64 = (4 << 20) as f64;
const BASE_MISSES_PER_SECOND: f64 = 1.0;
/// The same, for a whole period. Smaller counts differ by chance.
const BASE_MISSES: f64 = 100.0;
/// The loads in a config are scaled to this mean, which keeps them short.
const MEAN_LOAD: f64 = 100.0;

#[derive(Default)]
pub struct Balance {
    meters: BTreeMap<NodeId, Meter>,
    /// The size of each shard's largest replica, for which a receiver needs room.
    sizes: BTreeMap<ShardId, u64>,
    /// The size by which it is balanced. Replicas differ with their leaders' compactions, so this changes only when all of
    /// them are larger, or all smaller. Otherwise each move would change the sizes, and call for further moves.
    steady_sizes: BTreeMap<ShardId, u64>,
    next_sample_at: Millis,
    /// The rates of the last sample.
    rates: Rates,
    /// The loads of the last sample.
    pub latest: Loads,
    uneven: Option<UnevenPeriod>,
}

/// What one leader has last reported of its replicas.
#[derive(Default)]
struct Meter {
    read_at: Millis,
    bytes: BTreeMap<ShardId, u64>,
    misses: BTreeMap<ShardId, u64>,
    misses_per_second: BTreeMap<ShardId, f64>,
}

struct UnevenPeriod {
    since: Millis,
    /// The latest samples. There is at least one.
    samples: Vec<Rates>,
}

/// Misses a second, by region and shard.
type Rates = Vec<Vec<f64>>;

/// What some moves would do to the work of one region's leaders.
struct Effect {
    before: Shares,
    after: Shares,
}

impl Balance {
    pub fn note(&mut self, answer: &SurveyAnswer) {
        let is_too_soon = |meter: &Meter| answer.stamp < meter.read_at + MIN_SAMPLE_INTERVAL;
        if answer.loads.is_empty() || self.meters.get(&answer.leader).is_some_and(is_too_soon) {
            return;
        }
        let earlier = self.meters.remove(&answer.leader).unwrap_or_default();
        let seconds = answer.stamp.saturating_sub(earlier.read_at).max(1) as f64 / 1000.0;
        let mut meter = Meter { read_at: answer.stamp, ..Meter::default() };
        for load in &answer.loads {
            meter.bytes.insert(load.shard, load.bytes);
            meter.misses.insert(load.shard, load.misses);
            // A restart resets the counts.
            let added = earlier.misses.get(&load.shard).and_then(|&before| load.misses.checked_sub(before));
            meter.misses_per_second.extend(added.map(|added| (load.shard, added as f64 / seconds)));
            let size = self.sizes.entry(load.shard).or_default();
            *size = load.bytes.max(*size);
        }
        self.meters.insert(answer.leader, meter);
    }

    pub fn size_of(&self, shard: ShardId) -> u64 {
        self.sizes.get(&shard).copied().unwrap_or(0)
    }

    pub fn largest_size(&self) -> u64 {
        self.sizes.values().copied().max().unwrap_or(0)
    }

    /// Takes a sample if one is due, and returns whether it did. The leaders must then be asked for their loads.
    pub fn sample(&mut self, config: &Topology, clock: Millis) -> bool {
        let interval =
            (config.spec().controller.balance_after() / SAMPLES_PER_PERIOD).max(MIN_SAMPLE_INTERVAL);
        if clock < self.next_sample_at && self.next_sample_at <= clock + interval {
            return false;
        }
        self.next_sample_at = clock + interval;
        self.meters.retain(|&leader, _| {
            usize::from(leader) < config.nodes().len()
                && !config.upkeep().is_away(leader)
                && !config.is_removed(leader)
        });
        let mut sizes = BTreeMap::<ShardId, Vec<u64>>::new();
        for (&shard, &bytes) in self.meters.values().flat_map(|meter| &meter.bytes) {
            sizes.entry(shard).or_default().push(bytes);
        }
        for (shard, mut sizes) in sizes {
            sizes.sort_unstable();
            let (smallest, median, largest) = (sizes[0], sizes[sizes.len() / 2], sizes[sizes.len() - 1]);
            self.sizes.insert(shard, largest);
            let steady = self.steady_sizes.entry(shard).or_insert(median);
            *steady = (*steady).clamp(smallest, largest);
        }
        self.update_rates(config);
        self.latest = self.loads(config, std::slice::from_ref(&self.rates));
        if outliers(config, &self.latest).is_empty() {
            self.uneven = None;
        } else if let Some(period) = self.uneven.as_mut().filter(|it| it.samples[0].len() == self.rates.len())
        {
            period.samples.drain(..period.samples.len().saturating_sub(SAMPLES_PER_PERIOD as usize));
            period.samples.push(self.rates.clone());
        } else {
            self.uneven = Some(UnevenPeriod { since: clock, samples: vec![self.rates.clone()] });
        }
        true
    }

    /// A shard keeps its earlier rate while a replica has been read only once, as after a move or a restart.
    fn update_rates(&mut self, config: &Topology) {
        self.rates.resize(config.regions().len(), vec![0.0; config.shards().len()]);
        for shard in config.shards() {
            let mut sums = BTreeMap::<RegionId, Option<f64>>::new();
            for leader in config.placement(shard).holders().filter(|&leader| !config.upkeep().is_away(leader))
            {
                let rate = self.meters.get(&leader).and_then(|meter| meter.misses_per_second.get(&shard));
                let sum = sums.entry(config.region_of(leader)).or_insert(Some(0.0));
                *sum = sum.zip(rate).map(|(sum, rate)| sum + rate);
            }
            for (region, sum) in sums {
                let rate = &mut self.rates[usize::from(region)][usize::from(shard)];
                *rate = sum.unwrap_or(*rate);
            }
        }
    }

    /// The mean loads of these samples.
    fn loads(&self, config: &Topology, samples: &[Rates]) -> Loads {
        let bytes =
            config.shards().map(|shard| *self.steady_sizes.get(&shard).unwrap_or(&0) as f64 + BASE_BYTES);
        let base =
            BASE_MISSES_PER_SECOND + BASE_MISSES * 1000.0 / config.spec().controller.balance_after() as f64;
        let of_region = |region: usize| {
            let sum = |shard| samples.iter().map(|rates| rates[region][usize::from(shard)]).sum::<f64>();
            scaled(config.shards().map(|shard| sum(shard) / samples.len() as f64 + base))
        };
        Loads { bytes: scaled(bytes), misses: (0..samples[0].len()).map(of_region).collect() }
    }

    pub fn next(&mut self, config: &Topology, clock: Millis) -> Option<Change> {
        let (policy, upkeep) = (config.spec().controller, config.upkeep());
        let is_free = !policy.balancing_paused && !upkeep.is_held;
        let period =
            self.uneven.take_if(|period| is_free && clock - period.since >= policy.balance_after())?;
        let loads = self.loads(config, &period.samples);
        let next = config.edited(&[Edit::Measured(loads.clone())]).ok()??;
        debug_assert_eq!(next.upkeep().rebalance, Rebalance::Replicas);
        let moves: BTreeMap<_, _> = next.wanted_moves().into_iter().collect();
        let group = |shard| -> &Group { moves.get(&shard).unwrap_or(config.group(shard)) };
        let samples = Vec::from_iter(period.samples.chunks(1).map(|sample| self.loads(config, sample)));
        let mut effects = BTreeMap::new();
        let (leader, measure, ratio) =
            outliers(config, &loads).into_iter().find(|&(leader, measure, ratio)| {
                let region = config.region_of(leader);
                let (effect, sure_gain) = effects.entry(region).or_insert_with(|| {
                    let under = |loads| Effect {
                        before: Shares::of(config, region, loads, config.shards().map(|it| config.group(it))),
                        after: Shares::of(config, region, loads, config.shards().map(group)),
                    };
                    let gains = Vec::from_iter(samples.iter().map(|sample| under(sample).net_gain(config)));
                    let effect = under(&loads);
                    let sure_gain = effect.sure_gain(standard_error(&gains), config);
                    (effect, sure_gain)
                });
                (ratio - 1.0).abs() - (effect.after.ratio(leader, measure) - 1.0).abs() >= MIN_IMPROVEMENT
                    && *sure_gain >= MIN_NET_GAIN * effect.gain(leader, measure, config)
            })?;
        let (name, measure) = (&config.node(leader).name, measure.as_str());
        let reason = format!(
            "{name}: has {:.0}% of its share of {measure}, so the shards are balanced",
            100.0 * ratio
        );
        Some(Change { config: next, reason: Some(reason) })
    }
}

impl Effect {
    /// How far the moves lower the leader's weighted, squared distance from its share.
    fn gain(&self, leader: NodeId, measure: Measure, config: &Topology) -> f64 {
        let square = |shares: &Shares| (shares.ratio(leader, measure) - 1.0).powi(2);
        f64::from(config.node(leader).weight()) * (square(&self.before) - square(&self.after))
    }

    fn gain_in(&self, measure: Measure, config: &Topology) -> f64 {
        self.after.leaders().map(|leader| self.gain(leader, measure, config)).sum()
    }

    fn net_gain(&self, config: &Topology) -> f64 {
        Measure::ALL.into_iter().map(|measure| self.gain_in(measure, config)).sum()
    }

    /// The net gain, without that in misses if it may be chance. So unsteady misses do not keep bytes from being balanced.
    fn sure_gain(&self, standard_error: f64, config: &Topology) -> f64 {
        let net_gain = self.net_gain(config);
        match net_gain >= STANDARD_ERRORS * standard_error {
            true => net_gain,
            false => net_gain - self.gain_in(Measure::Misses, config).max(0.0),
        }
    }
}

/// The standard error of the values' mean.
fn standard_error(values: &[f64]) -> f64 {
    fail::fail_point!("chance-moves-shards", |_| 0.0);
    let count = values.len() as f64;
    let mean = values.iter().sum::<f64>() / count;
    let squares: f64 = values.iter().map(|value| (value - mean).powi(2)).sum();
    (squares / (count - 1.0).max(1.0) / count).sqrt()
}

/// The work of each region's leaders under these loads.
pub fn shares<'a>(config: &'a Topology, loads: &'a Loads) -> impl Iterator<Item = (RegionId, Shares)> + 'a {
    let groups = || config.shards().map(|shard| config.group(shard));
    config.present_regions().map(move |(region, _)| (region, Shares::of(config, region, loads, groups())))
}

/// The leaders that are far from their shares, the farthest first.
fn outliers(config: &Topology, loads: &Loads) -> Vec<(NodeId, Measure, f64)> {
    let mut outliers = Vec::new();
    for (_, shares) in shares(config, loads) {
        let ratios = shares
            .leaders()
            .flat_map(|it| Measure::ALL.map(|measure| (it, measure, shares.ratio(it, measure))));
        outliers.extend(ratios.filter(|(.., ratio)| (ratio - 1.0).abs() > TOLERANCE));
    }
    outliers.sort_by(|(.., one), (.., other)| (other - 1.0).abs().total_cmp(&(one - 1.0).abs()));
    outliers
}

fn scaled(loads: impl ExactSizeIterator<Item = f64> + Clone) -> Vec<u32> {
    let scale = MEAN_LOAD * loads.len() as f64 / loads.clone().sum::<f64>();
    loads.map(|load| ((load * scale).round() as u32).max(1)).collect()
}
