//! Describes what a plan will do, and what the operator must do afterwards.

use liana_health::admin::Action;
use liana_health::name_shards;
use liana_model::recovery::Doubt;

use super::listing::{unapplied_writes, without_primary};
use super::phrases::{UNSEEN_WRITES_WARNING, losses, time, title};
use crate::recover::assessment::Assessment;
use crate::recover::plan::Step;

const KEYS_NOTE: &str = "Unless you add --allow-duplicates, a recovery waits until its shard has been lost for six minutes, \
                         when the ONCE keys that the copy may lack have run out.";

/// What the steps lose. `is_confirmed` says whether they are about to be carried out.
pub fn steps(steps: &[Step], assessment: &Assessment, is_confirmed: bool) -> String {
    if steps.is_empty() {
        return without_primary(assessment).unwrap_or("There is nothing to do.".into());
    }
    let line = |step: &Step| {
        let copy = &step.copy;
        let shard = title(step.shard(), assessment);
        let source = format!("copy {} on {}", copy.report.number, copy.node);
        if !step.recovers() {
            format!("  Delete {source} of {shard}, which has writes until {}.", time(copy.report.wall_us))
        } else if copy.is_empty() {
            format!("  Start {shard} empty, on {}. This loses everything that it held.", copy.node)
        } else {
            format!("  Recover {shard} from {source}. This loses {}.", losses(copy, usize::MAX))
        }
    };
    let heading = if is_confirmed { "Carrying out:" } else { "With --accept-loss, this command would:" };
    let waits =
        |step: &Step| matches!(&step.action, Action::Recover(order) if !order.remedies.allows_duplicates);
    let wait = steps.iter().any(waits).then(|| KEYS_NOTE.to_owned());
    format!(
        "{heading}\n{}",
        steps.iter().map(line).chain(doubts(steps)).chain(wait).collect::<Vec<_>>().join("\n")
    )
}

/// What is done in place of a guess, for the copies that have lost rows.
fn doubts(steps: &[Step]) -> impl Iterator<Item = String> {
    let notes = [
        (
            Doubt::Log,
            "the copy may have lost rows, so its log is not run. The node saves the log's writes in a file.",
        ),
        (
            Doubt::LogAndBookkeeping,
            "the copy may have forgotten which writes it has made. Those that other shards still hold for it are skipped, and \
             saved too.",
        ),
    ];
    notes.into_iter().filter_map(|(doubt, note)| {
        let concerned = steps.iter().filter(|step| step.recovers() && step.copy.report.doubt >= doubt);
        let shards: Vec<_> = concerned.map(Step::shard).collect();
        (!shards.is_empty()).then(|| format!("In {}, {note}", name_shards(&shards)))
    })
}

/// What the operator should know and do after the steps.
pub fn summary(steps: &[Step], assessment: &Assessment, connect: &str, has_waited: bool) -> String {
    let recovered: Vec<_> = steps.iter().filter(|step| step.recovers()).map(Step::shard).collect();
    if recovered.is_empty() {
        return format!("Copies deleted: {}.", steps.len());
    }
    let state = if has_waited { "Serving again" } else { "Recovery has begun" };
    let mut lines = vec![format!("\n{state}: {}.", name_shards(&recovered))];
    lines.push(UNSEEN_WRITES_WARNING.into());
    lines.extend(unapplied_writes(assessment));
    if recovered.contains(&assessment.catalog_shard) {
        lines.push(
            "The catalog was recovered, so check LINK.TYPES. Lists refer to their types by number, and a missing type gets \
             its lists back\nonly with its old number: LINK.DEFINE type [INVERSE other] NUMBER n. Do that before an \
             application defines it anew.\nThe runbook's \"After writes have been lost\" says how types are numbered."
                .into(),
        );
    }
    lines.push(format!(
        "A link may now lack its inverse, and NX, LINK.RETYPE and LINK.CHECK may be refused. To repair that:\n  \
         liana check --connect {connect} --repair"
    ));
    lines.join("\n")
}
