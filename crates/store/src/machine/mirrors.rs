//! Duties between shards: numbered when issued, and done in that order, each once, however often and
//! by whichever leader they are delivered.

use liana_graph::command::{Duty, Outcome, Receipt, Report};
use liana_graph::{ShardId, Version};

use super::writer::{Account, Verdict, Waiting, Writer};
use crate::disk::Result;

impl Writer<'_> {
    pub fn issue(&mut self, to: ShardId, duty: Duty, receipt: Receipt) -> Verdict {
        let number = self.update_account(to, |account| account.issued += 1).issued;
        self.rows.save(self.area.duty(to, number), &duty);
        Verdict::Mirroring(Waiting { receipt, to, duty: number, needs_report: duty.report.is_some() })
    }

    /// Skips the duties that are done already, and does none if some before `first` are missing.
    pub fn mirror(
        &mut self,
        from: ShardId,
        confirmed: u64,
        first: u64,
        duties: Vec<Duty>,
    ) -> Result<Outcome> {
        let account = self.accounts.get(&from).copied().unwrap_or_default();
        let mut through = account.received.max(confirmed);
        let before_jump =
            if confirmed > account.received { account.received } else { account.received_before_jump };
        let mut reports = Vec::new();
        if let Some(done) = through.saturating_add(1).checked_sub(first) {
            for duty in duties.into_iter().skip(done as usize) {
                through = through.saturating_add(1);
                // A sender that was recovered from an old copy does not know that this one has arrived. To do it
                // again would undo the later writes to the link, of which this shard may have the last copy.
                if duty.first_number.is_none_or(|number| number > before_jump) {
                    reports.extend(self.perform(duty)?.map(|version| (through, version)));
                }
            }
            self.update_account(from, |account| {
                (account.received, account.received_before_jump) = (through, before_jump)
            });
        }
        Ok(Outcome::Mirrored { through, watermark: self.progress.watermark.version, reports })
    }

    pub fn settle(&mut self, to: ShardId, through: u64) {
        let Some(&Account { issued, settled, .. }) = self.accounts.get(&to) else { return };
        let through = through.min(issued).max(settled);
        for number in settled + 1..=through {
            self.rows.delete(self.area.duty(to, number));
        }
        self.update_account(to, |account| account.settled = through);
    }

    fn perform(&mut self, duty: Duty) -> Result<Option<Version>> {
        let version = self.next_version();
        for assignment in duty.assignments {
            self.assign(assignment, version)?;
        }
        Ok(match duty.report {
            None => None,
            Some(Report::Replay(digest)) => self.recall(Some(digest))?.map(|(_, (_, version))| version),
            Some(Report::Version { list, once }) => {
                let version = self.list_version(list)?;
                self.remember(once, 0, version);
                Some(version)
            }
        })
    }

    fn update_account(&mut self, with: ShardId, update: impl FnOnce(&mut Account)) -> Account {
        let start = self.progress.outbox_start;
        let account = self.accounts.entry(with).or_insert(Account {
            issued: start,
            settled: start,
            ..Account::default()
        });
        update(account);
        self.rows.save(self.area.account(with), account);
        *account
    }
}
