//! Turns a seed into a whole run: a cluster, its traffic, and the trials that the cluster is put through.
//!
//! A run alternates between periods with faults, in which a command may fail but no answer may be wrong or take
//! over five seconds, and periods without faults, in which every command must succeed. After each period of faults,
//! the cluster must converge within five seconds. `run` has the order of the trials.
//!
//! | Module | Its part |
//! |---|---|
//! | `setup` | Draws the cluster, with tiny caches and logs |
//! | `traffic`, `commands` | Draw the clients' commands, which continue through every trial |
//! | `random_faults` | A trial of overlapping faults, from `faults` and `disk_rollbacks` |
//! | `failover` | A trial in which one node or region is lost, and writes must resume |
//! | `partition_after_faults` | A trial in which a region is cut off before it has caught up |
//! | `reconfiguration` | A trial in which the `operator` changes the cluster config |
//! | `upgrade` | A trial in which nodes change their release, and the `upgrader` finalises a new format |
//! | `growth` | A second run for some seeds, in which a small cluster goes through `stages` of growth |
//! | `throttling` | A second run for some seeds, in which a fault strikes the pipeline of a throttled connection |
//! | `absent_leader` | A second run for some seeds, in which leaders restart while another stays down |
//! | `upkeep` | A second run for some seeds, in which the controller and a `rival` repair the cluster |
//! | `isolation` | A second run for some seeds, in which the `contenders` send isolated blocks, and an `audience` reads others with `ATOMIC` |
//! | `lasting_faults` | The trial of `liana-sim --fleet` |
//! | `damage` | The trials of `liana-sim --damage` |

mod absent_leader;
mod audience;
mod bulk_load;
mod commands;
mod contenders;
mod damage;
mod disk_rollbacks;
mod failover;
mod faults;
mod feed_traffic;
mod growth;
mod isolation;
mod lasting_faults;
mod loader;
mod operator;
mod partition_after_faults;
mod plans;
mod random_faults;
mod reconfiguration;
mod rival;
mod run;
mod setup;
mod slow_machines;
mod stages;
mod state;
mod throttling;
mod totals;
mod traffic;
mod upgrade;
mod upgrader;
mod upkeep;

pub use damage::simulate_damage;
pub use loader::{Loader, Round};
pub use operator::{Operator, add_node};
pub use run::{simulate, simulate_fleet, simulate_isolation, simulate_upkeep};
pub use stages::Stage;
pub use totals::Totals;
