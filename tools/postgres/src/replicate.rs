//! Applies the stream to Liana, one batch at a time. The crate's introduction explains why that survives a crash.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pg_walstream::format_lsn;
use tokio::sync::Notify;
use tokio::task::block_in_place;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::batch::{Batch, Batcher};
use crate::changes::{Decoder, Lsn};
use crate::continuity::{Commits, Heartbeat};
use crate::lag::LagMeter;
use crate::projection::{Key, Projection};
use crate::retry::Temporary;
use crate::source::{ChangeStream, Event, Postgres};
use crate::target::{CheckpointStore, Freshness, Progress, Step, Target, Writer};

/// How often the position is confirmed, which also tells PostgreSQL that this process is alive. While no mapped table
/// changes, the checkpoint follows the log at the same pace.
const CONFIRM_INTERVAL: Duration = Duration::from_millis(250);
/// PostgreSQL follows each commit with a few records of its own. They get no heartbeat, so that an idle server stays idle, unless
/// they could be a commit that waits for this command.
const IDLE_BYTES: u64 = 4096;
/// Begins the failure with which the stream leaves a commit unconfirmed.
pub const UNIQUENESS_CHANGED: &str = "what kept the ids of";

/// What the reader of the stream and the writer of batches share. Both run in one task.
pub struct Replicator<'r> {
    target: &'r Target<'r>,
    lag: &'r Mutex<LagMeter>,
    batcher: RefCell<Batcher>,
    commits: RefCell<Commits>,
    has_changes: Notify,
    has_room: Notify,
    can_confirm: Notify,
    /// What the last checkpoint that this stream has led to has saved, up to its witness. No later position is ever confirmed.
    checkpointed: Cell<Lsn>,
}

impl<'r> Replicator<'r> {
    /// Takes the position at which the stream starts, which may be before the checkpoint.
    pub fn new(target: &'r Target<'r>, lag: &'r Mutex<LagMeter>, start: Lsn, progress: &Progress) -> Self {
        Replicator {
            target,
            lag,
            batcher: RefCell::new(Batcher::new(progress.saved, progress.writing)),
            commits: RefCell::new(Commits::new(
                start,
                progress.writing,
                progress.last_commit,
                progress.witness,
            )),
            has_changes: Notify::new(),
            has_room: Notify::new(),
            can_confirm: Notify::new(),
            checkpointed: Cell::new(start),
        }
    }

    /// Fills the next batch, and confirms positions. It takes no row of a table that may have been altered, unless
    /// `catalog` shows that its ids have stayed unique. The monitor's session will not do, since it waits for locks.
    pub async fn read_stream(
        &self,
        mut stream: ChangeStream,
        mut catalog: Postgres,
        Progress { origins, left_out, .. }: &Progress,
    ) -> Result<Infallible> {
        let mut decoder = Decoder::new(self.target.schema, left_out.clone());
        let mut heartbeat = Heartbeat::default();
        let mut confirm_timer = interval(CONFIRM_INTERVAL);
        confirm_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            // Buffered messages never make the task yield, which would hold up the writer and the timers.
            tokio::task::coop::consume_budget().await;
            let is_full = self.batcher.borrow().is_full();
            let event = tokio::select! {
                event = stream.next(), if !is_full => event?,
                () = self.has_room.notified(), if is_full => continue,
                () = self.can_confirm.notified() => {
                    stream.confirm(self.checkpointed.get(), !is_full).await?;
                    continue;
                }
                _ = confirm_timer.tick() => {
                    // A stream that has changes waiting needs no heartbeat yet, and should not wait for a query.
                    let is_idle = !self.batcher.borrow().has_changes();
                    let may_be_standby = !is_idle || block_in_place(|| catalog.may_be_standby())?;
                    stream.confirm(self.checkpointed.get(), !is_full).await?;
                    if !may_be_standby {
                        stream.report_received(heartbeat.reached, self.checkpointed.get()).await?;
                    }
                    if is_idle && heartbeat.bytes_held_back() > if may_be_standby { 0 } else { IDLE_BYTES } {
                        heartbeat.awaited = Some(block_in_place(|| catalog.commit_message(Heartbeat::CONTENT))?.1);
                    }
                    continue;
                }
            };
            let (open, was_awaited) = (decoder.commit, heartbeat.awaited.is_some());
            let changes = match event {
                Event::Message(message) => {
                    heartbeat.note_message(&message);
                    let changes = decoder.decode(&message)?;
                    for Projection { index, table_oid, sql_table, .. } in decoder.possibly_altered(&message) {
                        let unique_by = &origins[*index].unique_by;
                        ensure!(
                            block_in_place(|| catalog.has_stayed_unique(*table_oid, unique_by))?,
                            Temporary(format!("{UNIQUENESS_CHANGED} {sql_table} unique has been changed"))
                        );
                    }
                    changes
                }
                Event::Keepalive(lsn) => Vec::from_iter(decoder.keepalive(lsn)),
            };
            let mut batcher = self.batcher.borrow_mut();
            if let (None, Some(begun)) = (open, decoder.commit) {
                self.commits.borrow_mut().begin(begun);
            }
            for (position, change) in changes {
                if decoder.commit.is_none() {
                    heartbeat.note(position.lsn, open);
                }
                self.commits.borrow_mut().note(position, decoder.commit)?;
                batcher.push(position, change);
            }
            if batcher.has_changes() || (was_awaited && heartbeat.awaited.is_none()) {
                self.has_changes.notify_one();
            }
        }
    }

    pub fn has_shown_witness(&self) -> bool {
        self.commits.borrow().has_shown_witness()
    }

    /// Takes each batch, records it in the checkpoint, and writes it.
    pub async fn write_batches(
        &self,
        mut checkpoints: CheckpointStore,
        mut progress: Progress,
    ) -> Result<Infallible> {
        let (mut saved, mut has_saved) = (progress.saved, false);
        loop {
            let Some(batch) = self.batcher.borrow_mut().take() else {
                self.await_changes().await;
                continue;
            };
            self.has_room.notify_one();
            let has_changes = batch.changes > 0;
            let Some(witness) = self.commits.borrow_mut().witness_until(batch.end) else {
                assert!(!has_changes, "a change came without its transaction, or before the checkpoint");
                self.await_changes().await;
                continue;
            };
            if !has_changes {
                saved = batch.end;
                self.note_saved(&batch);
            }
            // A batch that is repeated needs a new version too, from which its fence's numbers come.
            if has_changes || !has_saved || (saved, batch.end) != (progress.saved, progress.writing) {
                assert!(batch.end >= progress.writing, "a batch ends before one that was already sent");
                progress.saved = saved;
                progress.writing = batch.end;
                progress.last_commit = self.commits.borrow_mut().last_until(batch.end);
                progress.witness = Some(witness);
                checkpoints.save_progress(&progress).await?;
                self.checkpointed.set(saved.lsn.min(witness.lsn));
                self.can_confirm.notify_one();
                if !std::mem::replace(&mut has_saved, true) {
                    println!("Following PostgreSQL from {}", format_lsn(saved.lsn));
                }
            }
            if has_changes {
                let once = format!("{:x}-{:x}-{:x}", progress.copy_id, batch.end.lsn, batch.end.changes);
                if !checkpoints.do_writes_raise_fence() {
                    checkpoints.raise_fence(&self.target.cluster).await?;
                }
                let writer_for = |step| Writer::new(self.target, once.clone(), checkpoints.fence(step));
                let [mut clearer, mut writer] = [Step::Clear, Step::Write].map(writer_for);
                let collisions = writer.claim(&batch.hashed).await?;
                if !collisions.is_empty() {
                    // The batch has merged the changes of keys that share an id, so only the stream can tell them apart.
                    progress.left_out.add(collisions);
                    checkpoints.save_progress(&progress).await?;
                    bail!(Temporary("a batch has rows that must be left out".to_owned()));
                }
                self.write_batch(&batch, &mut clearer, &mut writer).await?;
                saved = batch.end;
                self.note_saved(&batch);
            } else if !self.batcher.borrow().has_changes() {
                self.await_changes().await;
            }
        }
    }

    fn note_saved(&self, batch: &Batch) {
        let mut lag = self.lag.lock().expect("the meter does not panic");
        lag.note_saved(batch.end.lsn, batch.changes, Instant::now());
    }

    async fn await_changes(&self) {
        _ = timeout(CONFIRM_INTERVAL, self.has_changes.notified()).await;
    }

    async fn write_batch(
        &self,
        batch: &Batch,
        clearer: &mut Writer<'_>,
        writer: &mut Writer<'_>,
    ) -> Result<()> {
        if !batch.truncated.is_empty() {
            self.truncate(&batch.truncated, clearer).await?;
        }
        let schema = self.target.schema;
        let sources: Vec<Key> = batch.sources.iter().copied().collect();
        let values = self.target.read(&sources, Freshness::Latest).await?;
        let stored: HashMap<_, _> = sources.into_iter().zip(values).collect();
        let (shared, others): (Vec<_>, Vec<_>) = batch.writes.iter().partition(|(key, value)| {
            value.is_none() && schema.projections[key.projection].rule.may_share_ids()
        });
        self.delete_if_of_their_type(shared.into_iter().map(|(&key, _)| key).collect(), clearer).await?;
        // A link with an inverse takes two commits, so those go first, and the batch ends with the quicker writes.
        let (slow, quick): (Vec<_>, Vec<_>) = others
            .into_iter()
            .partition(|(key, _)| schema.projections[key.projection].rule.inverse.is_some());
        for (&key, value) in slow.into_iter().chain(quick) {
            let projection = &schema.projections[key.projection];
            let value = value.as_ref().map(|value| projection.complete(value, &stored)).transpose();
            writer.send(key, value.with_context(|| schema.describe(key))?).await?;
        }
        writer.flush().await
    }

    /// A row may move to another table and keep its key. The delete of its old object must then spare the new one, and
    /// must be saved before the new one is written.
    async fn delete_if_of_their_type(&self, mut keys: Vec<Key>, writer: &mut Writer<'_>) -> Result<()> {
        keys.sort_by_key(|key| key.projection);
        for key in self.target.existing(&keys).await? {
            writer.send(key, None).await?;
        }
        writer.flush().await
    }

    /// PostgreSQL does not list the rows that `TRUNCATE` removes, so this finds their items by a scan of the cluster.
    async fn truncate(&self, projections: &[usize], writer: &mut Writer<'_>) -> Result<()> {
        for rule in projections.iter().map(|&index| &self.target.schema.projections[index].rule) {
            println!("The table {} was truncated; deleting every '{}'", rule.table, rule.kind);
        }
        let visit = async |projection: &Projection, keys: Vec<Key>, _| {
            if projections.contains(&projection.index) {
                for key in keys {
                    writer.send(key, None).await?;
                }
            }
            Ok(())
        };
        self.target.scan_keys(visit).await
    }
}
