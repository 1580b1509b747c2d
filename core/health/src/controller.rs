//! What the controller is doing, and why.

use liana_model::ShardId;
use liana_model::cluster::Measure;
use serde::{Deserialize, Serialize};

use crate::problems::{line, name_shards};

/// The controller's view of the cluster, as of its last round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ControllerReport {
    /// The leaders that are away.
    pub away: Vec<AwayLeader>,
    /// The leaders that would have been given a replica, and had no room.
    pub full: Vec<String>,
    /// The nodes that are relieved of work, because their machines are slow or have a hot shard.
    #[serde(default)]
    pub slow: Vec<String>,
    /// The followers that have lent some of their slots.
    #[serde(default)]
    pub lending: Vec<String>,
    /// How many shards are moving.
    pub moving: usize,
    /// Whether an operator has paused the balancing.
    pub balancing_paused: bool,
    /// The shards of which an operator has placed a replica.
    pub pinned: Vec<ShardId>,
    /// For each region and measure, the leader with the most work for its weight.
    pub busiest: Vec<Busiest>,
    /// The latest decisions that this controller has committed, oldest first.
    pub decisions: Vec<Decision>,
}

/// A leader that is away.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AwayLeader {
    /// The leader's name.
    pub node: String,
    /// The name of its region.
    pub region: String,
    /// How long it has been away.
    pub seconds: u64,
    /// How many shards still count on its replicas.
    pub replicas: usize,
    /// What becomes of those.
    pub outlook: Outlook,
}

/// What becomes of the replicas of a leader that is away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outlook {
    /// The leader may yet return.
    Waiting,
    /// They are being rebuilt on other leaders.
    Rebuilding,
    /// None is left to rebuild.
    Rebuilt,
    /// Too many of the region's leaders are away.
    MassAbsence,
    /// No other leader of the region can take them.
    NoRoom,
    /// Their shards cannot change their members.
    NoMajority,
}

/// The leader that has the most of one kind of work in its region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Busiest {
    /// The region's name.
    pub region: String,
    /// The kind of work.
    pub measure: Measure,
    /// The leader's name.
    pub node: String,
    /// Its work, divided by its share.
    pub ratio: f64,
}

/// One change of the cluster config that the controller has made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Decision {
    /// The epoch of the config that it made.
    pub epoch: u64,
    /// When, in seconds since the Unix epoch.
    pub at: u64,
    /// What it decided, and why.
    pub reason: String,
}

impl Outlook {
    /// Every outlook.
    pub const ALL: [Outlook; 6] = [
        Outlook::Waiting,
        Outlook::Rebuilding,
        Outlook::Rebuilt,
        Outlook::MassAbsence,
        Outlook::NoRoom,
        Outlook::NoMajority,
    ];

    /// The outlook's name in reports and metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Outlook::Waiting => "waiting",
            Outlook::Rebuilding => "rebuilding",
            Outlook::Rebuilt => "rebuilt",
            Outlook::MassAbsence => "mass_absence",
            Outlook::NoRoom => "no_room",
            Outlook::NoMajority => "no_majority",
        }
    }

    fn needs_operator(self) -> bool {
        !matches!(self, Outlook::Waiting | Outlook::Rebuilding)
    }

    fn in_words(self) -> &'static str {
        match self {
            Outlook::Waiting => {
                "away; learners take its votes where there are any, and its replicas will be rebuilt unless it returns"
            }
            Outlook::Rebuilding => "away, and its replicas are being rebuilt on other leaders",
            Outlook::Rebuilt => {
                "away, and holds no replica; start it, or if it is gone for good, run `liana reconfigure remove`"
            }
            Outlook::MassAbsence => {
                "over a tenth of the region's leaders are away, so nothing is copied there; start them, or run \
                 `liana reconfigure remove` for those that are gone for good"
            }
            Outlook::NoRoom => {
                "away, and no other leader of its region has room for its replicas; add a leader"
            }
            Outlook::NoMajority => {
                "away, and its remaining replicas cannot be rebuilt until their shards have a majority"
            }
        }
    }
}

impl ControllerReport {
    /// What the controller is doing by itself, and what an operator has told it not to do.
    pub fn notes(&self) -> Vec<String> {
        let mut notes = self.absences(false);
        notes.extend(line(
            "on a slow machine, or busy with a hot shard, so other nodes take the work",
            "node",
            &self.slow,
        ));
        notes.extend(line("some slots are lent to other followers", "node", &self.lending));
        notes.extend((self.moving > 0).then(|| format!("the controller is moving {} shard(s)", self.moving)));
        notes.extend(
            self.balancing_paused
                .then(|| "balancing is paused; `liana reconfigure balancing on` resumes it".into()),
        );
        if !self.pinned.is_empty() {
            notes.push(format!("{}: placed by an operator, so not balanced", name_shards(&self.pinned)));
        }
        notes
    }

    /// What the controller leaves to an operator.
    pub fn warnings(&self) -> Vec<String> {
        let mut warnings = self.absences(true);
        warnings.extend(line("has no room for another replica", "node", &self.full));
        warnings
    }

    fn absences(&self, needs_operator: bool) -> Vec<String> {
        let line_for = |outlook: Outlook| {
            let nodes = self.away.iter().filter(|it| it.outlook == outlook).map(|it| it.node.clone());
            line(outlook.in_words(), "node", &nodes.collect::<Vec<_>>())
        };
        Outlook::ALL
            .into_iter()
            .filter(|it| it.needs_operator() == needs_operator)
            .filter_map(line_for)
            .collect()
    }
}
