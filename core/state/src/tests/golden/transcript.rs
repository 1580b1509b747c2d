//! Records how each entry changes a shard's rows, since a later entry deletes many of them again.

use super::super::isolation::network::Network;
use super::super::*;
use super::rows::{NOON_US, lines_of};
use super::{assert_frozen, hex};

pub trait Rows {
    fn lines(&self) -> Vec<String>;
}

impl Rows for Shard {
    fn lines(&self) -> Vec<String> {
        lines_of(self)
    }
}

impl Rows for Network {
    fn lines(&self) -> Vec<String> {
        self.shards.iter().flat_map(lines_of).collect()
    }
}

pub struct Transcript {
    text: String,
    /// The format of the next entries.
    pub format: Format,
}

impl Transcript {
    pub fn assert_frozen(name: &str, format: Format, fill: impl FnOnce(&mut Transcript)) {
        let mut transcript = Transcript { text: String::new(), format };
        fill(&mut transcript);
        assert_frozen(&format!("{name}-{format}.txt"), &transcript.text);
    }

    pub fn record<R: Rows, T>(&mut self, title: &str, rows: &mut R, change: impl FnOnce(&mut R) -> T) -> T {
        let before = rows.lines();
        let result = change(rows);
        let after = rows.lines();
        self.text += &format!("# {title}\n");
        for key in before.iter().map(|line| &line[..=line.find(' ').unwrap()]) {
            if !after.iter().any(|line| line.starts_with(key)) {
                self.text += &format!("{key}deleted\n");
            }
        }
        self.text.extend(after.into_iter().filter(|line| !before.contains(line)));
        result
    }

    /// Whether any row so far has had a key that begins so.
    pub fn has_row(&self, prefix: &[u8]) -> bool {
        self.text.contains(&format!("\n{}", hex(prefix)))
    }

    pub fn apply(&mut self, title: &str, shard: &mut Shard, command: Command) -> CommandResult {
        let payload = EntryPayload {
            format: self.format,
            nonce: 7,
            wall_us: NOON_US + 1000 * shard.state.applied().index,
            elapsed: 1,
            commands: vec![command],
            ..Default::default()
        };
        self.record(title, shard, |shard| shard.apply_entry(payload).remove(0))
    }

    pub fn write(&mut self, title: &str, shard: &mut Shard, operation: Operation) -> CommandResult {
        self.apply(title, shard, Command::Write(Write { operation, once: None, expires: Millis::MAX }))
    }
}
