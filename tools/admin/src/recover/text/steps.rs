//! Describes what a plan will do, and what the operator must do afterwards.

use liana_health::name_shards;
use liana_model::recovery::{CopyReport, Unreadable};

use super::listing::without_primary;
use super::phrases::{UNSEEN_WRITES_WARNING, losses, time, title};
use crate::recover::assessment::Assessment;
use crate::recover::plan::Step;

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
            let (losses, doubt) = (losses(copy, usize::MAX), doubt_about_log(&copy.report));
            format!("  Recover {shard} from {source}. This loses {losses}.{doubt}")
        }
    };
    let heading = if is_confirmed { "Carrying out:" } else { "With --accept-loss, this command would:" };
    format!("{heading}\n{}", steps.iter().map(line).collect::<Vec<_>>().join("\n"))
}

/// The log holds commands and not their outcomes, so those that a copy has yet to apply are decided without its lost rows.
fn doubt_about_log(report: &CopyReport) -> String {
    if report.unapplied == 0 || report.unreadable.iter().all(|part| *part == Unreadable::Log) {
        return String::new();
    }
    format!(
        "\n    The end of its log (entries: {}) is applied without the lost rows. A write there, to any id, may be lost in whole or \
         in part\n    although it was acknowledged, or be made although it was refused.",
        report.unapplied
    )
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
    if recovered.contains(&assessment.catalog_shard) {
        lines.push(
            "The catalog was recovered, so check LINK.TYPES. Lists refer to their types by number, and a missing type gets \
             its lists back\nonly with its old number: LINK.DEFINE type [INVERSE other] NUMBER n. Do that before an \
             application defines it anew.\nThe runbook's \"After writes have been lost\" says how types are numbered."
                .into(),
        );
    }
    lines.push(format!(
        "A link may now lack its inverse. To repair that:\n  liana check --connect {connect} --repair"
    ));
    lines.join("\n")
}
