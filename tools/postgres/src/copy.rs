//! Copies the tables from the snapshot of a new replication slot.

use std::time::Instant;

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use liana_data::KeyRegistry;

use crate::changes::StreamPosition;
use crate::lag::REPORT_INTERVAL;
use crate::left_out::LeftOut;
use crate::mapping::Mapping;
use crate::monitor::check_schema;
use crate::projection::{Projection, Schema};
use crate::retry::Temporary;
use crate::source::Postgres;
use crate::target::{Checkpoint, CheckpointStore, Progress, Step, Target, Writer};

#[derive(Clone)]
pub struct Reason {
    /// An earlier run has written to Liana, and so Liana may hold items whose rows have since been deleted.
    pub is_repeat: bool,
    /// See [`Checkpoint::Copying`].
    pub server_started: Option<String>,
    pub former: Option<Progress>,
}

impl Reason {
    /// Fails if nobody has asked for the copy, and the tables have changed in a way that stops a stream.
    fn check(&self, postgres: &mut Postgres, name: &str, schema: &Schema) -> Result<()> {
        let former = self.former.as_ref().filter(|_| self.server_started.is_some());
        former.map_or(Ok(()), |former| check_schema(postgres, name, schema, former).map(drop))
    }
}

/// Publishes the tables, and records that only a whole copy counts from now on.
pub async fn begin_copy(
    postgres: &mut Postgres,
    target: &Target<'_>,
    checkpoints: &mut CheckpointStore,
    name: &str,
    reason: &Reason,
) -> Result<()> {
    reason.check(postgres, name, target.schema)?;
    postgres.check_free_slots(name)?;
    for projection in &target.schema.projections {
        postgres.check_readable(projection)?;
    }
    let Reason { server_started, former, .. } = reason.clone();
    postgres.publish(name, target.schema, former.as_ref().map_or(&[], |former| &former.origins))?;
    target.define_link_types().await?;
    checkpoints.save(&Checkpoint::Copying { server_started, former }).await
}

/// Makes Liana equal to a new snapshot, and returns the progress from which the stream continues. It follows [`begin_copy`].
///
/// A snapshot ends with its connection, so an interrupted copy starts over. The progress is saved once the stream has given it a witness.
pub async fn copy(
    (postgres, other_session): (&mut Postgres, &mut Postgres),
    target: &Target<'_>,
    checkpoints: &mut CheckpointStore,
    mapping: &Mapping,
    reason @ &Reason { is_repeat, .. }: &Reason,
) -> Result<Progress> {
    let name = &mapping.name;
    postgres.drop_slot(name)?;
    checkpoints.raise_fence(&target.cluster).await?;
    if is_repeat {
        println!("Starting the copy again");
    }
    println!("Creating the replication slot '{name}', which waits for PostgreSQL's open transactions");
    let copy_id: u64 = rand::random();
    let temporary_slot = format!("liana_copy_{copy_id:x}");
    let start = StreamPosition::at(postgres.create_slot_and_begin_snapshot(&temporary_slot)?);
    // The stream then has a witness at once, however long the log grows during the copy.
    other_session.mark_log()?;
    postgres.lock_tables(target.schema)?;
    let fingerprints = target.schema.fingerprints();
    let origins = postgres.read_origins(name, target.schema)?;
    ensure!(
        postgres.read_schema(mapping)?.fingerprints() == fingerprints
            && postgres.is_published(name, target.schema)?,
        Temporary("the tables or their publication changed just as the copy began".to_owned())
    );
    reason.check(postgres, name, target.schema)?;

    let writer_for = |step| Writer::new(target, format!("{copy_id:x}"), checkpoints.fence(step));
    if is_repeat {
        delete_items_without_rows(postgres, target, &mut writer_for(Step::Clear)).await?;
    }
    let mut left_out = LeftOut::default();
    for projection in &target.schema.projections {
        copy_table(postgres, projection, &mut writer_for(Step::Write), &mut left_out).await?;
    }
    postgres.end_snapshot()?;
    postgres.keep_slot(&temporary_slot, name)?;

    Ok(Progress {
        copy_id,
        fingerprints,
        origins,
        copied_at: start.lsn,
        last_commit: None,
        witness: None,
        server_started: None,
        left_out,
        saved: start,
        writing: start,
    })
}

async fn copy_table(
    postgres: &mut Postgres,
    projection: &Projection,
    writer: &mut Writer<'_>,
    left_out: &mut LeftOut,
) -> Result<()> {
    let what = format!("rows of {} to '{}'", projection.rule.table, projection.rule.kind);
    let started_at = Instant::now();
    let mut reported_at = started_at;
    let mut rows = 0;
    let keys_per_item = projection.rule.ids.iter().filter(|column| column.space.is_named()).count();
    let mut scan = postgres.scan(projection)?;
    let (mut items, mut hashed, mut bytes, mut has_more) = (Vec::new(), Vec::new(), 0, true);
    while has_more {
        let page = scan.next_page(&mut hashed)?;
        has_more = page.is_some();
        items.extend(page.into_iter().flatten().inspect(|(_, value)| bytes += value.data.len()));
        if has_more && !hashed.is_empty() && !KeyRegistry::is_full_round(items.len(), bytes) {
            continue;
        }
        left_out.add(writer.claim(&hashed).await?);
        for (index, (key, value)) in items.drain(..).enumerate() {
            if !left_out.has_any(&hashed[index * keys_per_item..][..keys_per_item]) {
                writer.send(key, Some(value)).await?;
                rows += 1;
            }
        }
        hashed.clear();
        bytes = 0;
        if reported_at.elapsed() >= REPORT_INTERVAL {
            reported_at = Instant::now();
            println!("Copying {what}: {} so far", HumanCount(rows));
        }
    }
    writer.flush().await?;
    println!("Copied {} {what} in {:.1} s", HumanCount(rows), started_at.elapsed().as_secs_f64());
    Ok(())
}

async fn delete_items_without_rows(
    postgres: &mut Postgres,
    target: &Target<'_>,
    writer: &mut Writer<'_>,
) -> Result<()> {
    let mut deleted = 0;
    let visit = async |projection: &Projection, keys: Vec<_>, known| {
        let known = match known {
            Some(known) => known,
            None => postgres.find_keys(projection, &keys)?,
        };
        let rows = postgres.look_up(projection, &keys, &known)?;
        for key in keys.into_iter().filter(|key| !rows.contains_key(key)) {
            writer.send(key, None).await?;
            deleted += 1;
        }
        Ok(())
    };
    target.scan_keys(visit).await?;
    writer.flush().await?;
    println!("Deleted {} objects and links whose rows are gone", HumanCount(deleted));
    Ok(())
}
