//! The follower's most recent slow commands, for `SLOWLOG`.
//!
//! In an overload every miss is slow, so adding an entry must be cheap. An entry keeps the command as it arrived, and
//! is put into words only when an operator asks for it.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use liana_health::Waits;
use liana_model::{Id, Millis, NodeId, ShardId};
use liana_protocol::resp::{CommandBuilder, Frame, Framing, unquote};

use super::clients::ClientIdentity;
use crate::mutex::lock;

const MAX_ENTRIES: usize = 1024;
/// An entry may hold data that has since been deleted, so it must leave before the deadline for erasure.
const LIFETIME_SECONDS: u64 = 7 * 24 * 3600;
/// An entry shows this many words of its command, and this many bytes of each, as in Redis.
const MAX_WORDS: usize = 32;
const MAX_WORD_BYTES: usize = 128;
/// A command of up to this size is kept whole, because copying it is cheaper than shortening it.
const MAX_KEPT_WHOLE: usize = 2 << 10;

/// How long a command may take before it enters the slow log.
#[derive(Clone, Copy, Debug)]
pub struct SlowLogThresholds {
    /// The threshold for reads of items.
    pub read: Millis,
    /// The threshold for writes, and for all other commands that need a leader.
    pub write: Millis,
}

/// A render has 100 ms for three rounds of reads. A healthy write may cross the world twice.
impl Default for SlowLogThresholds {
    fn default() -> SlowLogThresholds {
        SlowLogThresholds { read: 30, write: 1000 }
    }
}

/// Where a job's time went. It travels with the job's last answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trace {
    pub waits: Waits,
    /// The item's id, if the job was a read.
    pub id: Option<Id>,
    pub shard: Option<ShardId>,
    /// The shard's source for a read, and its primary for a write.
    pub node: Option<NodeId>,
}

/// A command that has been answered, and was slow.
#[derive(Debug)]
pub struct SlowCommand {
    pub text: CommandText,
    pub unix_seconds: u64,
    /// The trace of the job that was answered last, and so was slowest.
    pub trace: Trace,
    pub has_failed: bool,
    pub client: Arc<ClientIdentity>,
}

/// The slow commands of all threads.
#[derive(Debug, Default)]
pub struct SlowLog(Mutex<Entries>);

#[derive(Debug, Default)]
struct Entries {
    newest_first: VecDeque<(u64, Arc<SlowCommand>)>,
    next_id: u64,
}

impl SlowLog {
    pub fn add(&self, command: SlowCommand) {
        let command = Arc::new(command);
        let entries = &mut *lock(&self.0);
        entries.newest_first.truncate(MAX_ENTRIES - 1);
        entries.newest_first.push_front((entries.next_id, command));
        entries.next_id += 1;
    }

    /// The newest entries, each with its id.
    pub fn newest(&self, count: usize) -> Vec<(u64, Arc<SlowCommand>)> {
        lock(&self.0).newest_first.iter().take(count).cloned().collect()
    }

    pub fn len(&self) -> usize {
        lock(&self.0).newest_first.len()
    }

    /// Forgets the entries that are too old. So it does those of a clock that was far ahead, which would hold up the others.
    pub fn expire(&self, unix_seconds: u64) {
        let entries = &mut lock(&self.0).newest_first;
        while entries.back().is_some_and(|(_, it)| it.unix_seconds.abs_diff(unix_seconds) > LIFETIME_SECONDS)
        {
            entries.pop_back();
        }
    }

    /// Forgets every entry. Ids are not used again.
    pub fn reset(&self) {
        lock(&self.0).newest_first.clear();
    }
}

/// The encoding of a command, kept in case the command turns out to be slow.
#[derive(Debug, Default)]
pub struct CommandText {
    encoded: Box<[u8]>,
    is_shortened: bool,
}

impl CommandText {
    /// `encoded` must be one whole command.
    #[inline]
    pub fn new(encoded: &[u8]) -> CommandText {
        let is_inline = !encoded.starts_with(b"*");
        if encoded.len() <= MAX_KEPT_WHOLE && !is_inline {
            return CommandText { encoded: encoded.into(), is_shortened: false };
        }
        let mut command = CommandBuilder::default();
        let inline_words = if is_inline { unquote(encoded).unwrap_or_default() } else { Vec::new() };
        let words = if is_inline { inline_words.iter().map(Vec::as_slice).collect() } else { split(encoded) };
        for word in shortened(&words) {
            command.data(word);
        }
        CommandText { encoded: command.encode().into(), is_shortened: true }
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.encoded.len()
    }

    /// The command's words as the slow log shows them.
    pub fn words(&self) -> Vec<Vec<u8>> {
        let words = split(&self.encoded);
        if self.is_shortened { words.iter().map(|word| word.to_vec()).collect() } else { shortened(&words) }
    }
}

fn split(encoded: &[u8]) -> Frame<'_> {
    let mut words = Frame::new();
    let result = Framing::split(encoded, &mut words);
    debug_assert!(result.is_ok(), "the command was split when it arrived");
    words
}

/// Shortens a command as Redis does. Session tokens are hidden, because they come from users' cookies.
fn shortened(words: &[&[u8]]) -> Vec<Vec<u8>> {
    let shown = if words.len() > MAX_WORDS { MAX_WORDS - 1 } else { words.len() };
    let shorten = |(position, word): (usize, &&[u8])| match word.len() {
        _ if position > 0 && words[position - 1].eq_ignore_ascii_case(b"SESSION") => b"(redacted)".to_vec(),
        ..=MAX_WORD_BYTES => word.to_vec(),
        length => {
            let rest = format!("... ({} more bytes)", length - MAX_WORD_BYTES);
            [&word[..MAX_WORD_BYTES], rest.as_bytes()].concat()
        }
    };
    let mut shortened: Vec<_> = words[..shown].iter().enumerate().map(shorten).collect();
    if shown < words.len() {
        shortened.push(format!("... ({} more arguments)", words.len() - shown).into());
    }
    shortened
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(command: &str) -> Vec<String> {
        let text = CommandText::new(format!("{command}\r\n").as_bytes());
        text.words().into_iter().map(|word| String::from_utf8(word).unwrap()).collect()
    }

    #[test]
    fn a_command_is_shortened_in_the_same_way_whether_or_not_it_was_kept_whole() {
        for (bytes, items) in [(200, 20), (9000, 1000)] {
            let words = shown(&format!("OBJ.PUT 1 post {} session secret", "x".repeat(bytes)));
            assert_eq!(words[3], format!("{}... ({} more bytes)", "x".repeat(128), bytes - 128));
            assert_eq!(words[4..], ["session", "(redacted)"]);

            let words = shown(&format!("READ{}", " OBJ 7".repeat(items)));
            assert_eq!(words[31..], [format!("... ({} more arguments)", 2 * items - 30)]);
        }
    }

    #[test]
    fn an_entry_leaves_after_its_lifetime_although_no_other_replaces_it() {
        let log = SlowLog::default();
        for unix_seconds in [9 * LIFETIME_SECONDS, 1000, 2000] {
            let (text, trace, client) = Default::default();
            log.add(SlowCommand { text, unix_seconds, trace, has_failed: false, client });
        }
        let left_at = |unix_seconds| {
            log.expire(unix_seconds);
            log.len()
        };
        assert_eq!([1000, 1001, 2001].map(|seconds| left_at(seconds + LIFETIME_SECONDS)), [2, 1, 0]);
    }

    #[test]
    fn the_log_keeps_its_newest_entries_and_never_reuses_an_id() {
        let log = SlowLog::default();
        let add = || {
            let (text, trace, client) = Default::default();
            log.add(SlowCommand { text, unix_seconds: 0, trace, has_failed: false, client })
        };
        (0..MAX_ENTRIES + 5).for_each(|_| add());
        assert_eq!((log.len(), log.newest(1)[0].0), (MAX_ENTRIES, MAX_ENTRIES as u64 + 4));
        log.reset();
        add();
        assert_eq!((log.len(), log.newest(9)[0].0), (1, MAX_ENTRIES as u64 + 5));
    }
}
