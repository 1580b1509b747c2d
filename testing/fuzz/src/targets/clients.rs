//! Sends mutated commands through a session, a follower and a leader. Every command must get one well-formed
//! reply. An empty array is not a command, and must get none.

use liana_follower::SessionConfig;
use liana_model::cluster::Survive;
use liana_protocol::resp::{Access, User, Users};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::commands::{GRAPH_COMMANDS, OTHER_COMMANDS, Words, block, command, frame, mutate_command};
use crate::harness::Harness;
use crate::mutation::{mutate_bytes, pick};
use crate::runner::Round;

/// The five seconds within which every command is answered.
const TICKS_TO_ANSWER: u64 = 5000 / liana_store::TICK;

/// A longer command from a client that has not logged in ends the connection.
const UNAUTHENTICATED_LIMIT: usize = 16 << 10;

/// A client's connection, to the follower or to a proxy.
pub trait Door {
    fn harness(&self) -> &Harness;
    /// Sends the bytes, and waits until everything is idle.
    fn send(&mut self, bytes: &[u8]);
    fn end_input(&mut self);
    fn replies(&self) -> &[u8];
    fn is_unauthenticated(&self) -> bool;
    fn is_finished(&self) -> bool;
    /// Lets [`liana_store::TICK`] pass.
    fn tick(&mut self);
    fn reconnect(&mut self, config: SessionConfig);
}

impl Door for Harness {
    fn harness(&self) -> &Harness {
        self
    }

    fn send(&mut self, bytes: &[u8]) {
        Harness::send(self, bytes);
    }

    fn end_input(&mut self) {
        self.session.end_input();
    }

    fn replies(&self) -> &[u8] {
        &self.replies
    }

    fn is_unauthenticated(&self) -> bool {
        self.session.is_unauthenticated()
    }

    fn is_finished(&self) -> bool {
        self.session.is_finished()
    }

    fn tick(&mut self) {
        Harness::tick(self);
    }

    fn reconnect(&mut self, config: SessionConfig) {
        Harness::reconnect(self, config);
    }
}

pub fn run_round(random: &mut SmallRng, round: &mut Round) {
    run_round_at(&mut Harness::new(Survive::Nothing, false), random, round);
}

pub fn run_round_at(door: &mut impl Door, random: &mut SmallRng, round: &mut Round) {
    while !round.is_over() {
        // Send some well-framed commands, and then perhaps a badly framed one, which may end the connection.
        let well_framed = random.random_range(0..12);
        let mut sent = 0;
        let mut feed_reads = 0;
        while sent < well_framed && !round.is_over() {
            let is_block = random.random_ratio(1, 6) && !door.is_unauthenticated();
            let commands = if is_block {
                mutated_block(random, door.harness())
            } else {
                vec![mutated_command(random, door.harness())]
            };
            let bytes: Vec<u8> = commands.iter().flat_map(frame).collect();
            let is_last = door.is_unauthenticated() && bytes.len() > UNAUTHENTICATED_LIMIT;
            round.input(|| send_input(random, door, &bytes));
            feed_reads += count_feed_reads(&bytes);
            sent += commands.iter().filter(|words| !words.is_empty()).count();
            if is_last {
                break;
            }
        }
        let broken = random.random() && !round.is_over();
        if broken {
            let mut bytes = frame(&mutated_command(random, door.harness()));
            // As a connection's first command, it loses its framing altogether and so is read as inline commands.
            bytes.retain(|&byte| well_framed != 0 || !b"*$\r".contains(&byte));
            (0..random.random_range(1..4)).for_each(|_| mutate_bytes(random, &mut bytes));
            round.input(|| send_input(random, door, &bytes));
            feed_reads += count_feed_reads(&bytes);
        }
        let replies = disconnect(door, feed_reads);
        assert!(replies == sent || (broken && replies > sent), "{sent} commands got {replies} replies");
        door.reconnect(if random.random_ratio(1, 5) { with_passwords() } else { SessionConfig::default() });
    }
}

/// Requires a login. The passwords are among the names that commands use, so some connections do log in.
fn with_passwords() -> SessionConfig {
    let all =
        (0..).zip(Access::ALL).map(|(n, role)| User::new(role.as_str(), role, &format!("n{n}"))).collect();
    SessionConfig { users: Some(Users { all }.into()), ..SessionConfig::default() }
}

fn mutated_command(random: &mut SmallRng, harness: &Harness) -> Words {
    let templates = pick(random, &[GRAPH_COMMANDS, GRAPH_COMMANDS, GRAPH_COMMANDS, OTHER_COMMANDS]);
    let mut words = command(random, templates, &harness.topology);
    (0..pick(random, &[0, 0, 1, 1, 3])).for_each(|_| mutate_command(random, &mut words, &harness.topology));
    words
}

/// Returns a block, in which one command may be mutated.
fn mutated_block(random: &mut SmallRng, harness: &Harness) -> Vec<Words> {
    let mut commands = block(random, &harness.topology);
    if random.random_ratio(1, 3) {
        let at = random.random_range(0..commands.len());
        mutate_command(random, &mut commands[at], &harness.topology);
    }
    commands
}

/// Sends the bytes in two pieces. Returns false if they were answered at once with `ERR`.
fn send_input(random: &mut SmallRng, door: &mut impl Door, bytes: &[u8]) -> bool {
    let before = door.replies().len();
    let (head, tail) = bytes.split_at(random.random_range(0..=bytes.len()));
    door.send(head);
    door.send(tail);
    !door.replies()[before..].starts_with(b"-ERR")
}

/// An upper bound on the `XREAD` and `XRANGE` commands in the input, whatever its framing.
fn count_feed_reads(bytes: &[u8]) -> usize {
    let count =
        |name: &[u8]| bytes.windows(name.len()).filter(|word| word.eq_ignore_ascii_case(name)).count();
    count(b"XREAD") + count(b"XRANGE")
}

/// Ends the client's input, and returns how many replies it got. Each reply must be well formed.
fn disconnect(door: &mut impl Door, mut feed_reads: usize) -> usize {
    door.end_input();
    for _ in 0..TICKS_TO_ANSWER {
        if !door.is_finished() {
            door.tick();
        }
    }
    assert!(door.is_finished(), "a command was not answered within five seconds");
    let mut rest = door.replies();
    let mut count = 0;
    while !rest.is_empty() {
        // A push answers a ticket, whose command has been counted.
        if !rest.starts_with(b">") {
            count += 1;
        }
        rest = after_reply(rest, &mut feed_reads)
            .unwrap_or_else(|| panic!("a malformed reply: {}", rest.escape_ascii()));
    }
    count
}

/// Returns the bytes after the first reply, or `None` if that reply is malformed. This is stricter than the
/// product's decoder, which accepts any push and a carriage return inside a line. As in Redis, only
/// `XREAD` and `XRANGE` may answer with a null array, so each of those uses up one of `feed_reads`.
pub fn after_reply<'a>(bytes: &'a [u8], feed_reads: &mut usize) -> Option<&'a [u8]> {
    let end = bytes.iter().position(|byte| b"\r\n".contains(byte))?;
    let line = str::from_utf8(&bytes[..end]).ok()?;
    let rest = bytes[end..].strip_prefix(b"\r\n")?;
    if line == "*-1" {
        *feed_reads = feed_reads.checked_sub(1)?;
        return Some(rest);
    }
    let mut after = |count: usize| (0..count).try_fold(rest, |rest, _| after_reply(rest, feed_reads));
    match line.split_at_checked(1)? {
        ("+" | "-", _) | ("_", "") | ("$", "-1") => Some(rest),
        (":", number) => number.parse::<i64>().ok().map(|_| rest),
        ("$", length) => rest.get(length.parse().ok()?..)?.strip_prefix(b"\r\n"),
        ("*", items) => after(items.parse().ok()?),
        (">", "3") if rest.starts_with(b"+ticket\r\n:") => after(3),
        ("%", pairs) => after(2 * pairs.parse::<usize>().ok()?),
        _ => None,
    }
}
