//! Commands, through a session, a follower and a leader.

use liana_follower::Terms;
use liana_model::cluster::Survive;
use liana_protocol::resp::{Access, User, Users};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::bytes::{damage, pick};
use crate::commands::{DATA, OTHERS, command, frame, spoil};
use crate::rig::Rig;
use crate::watch::Round;

/// The five seconds within which every command is answered.
const TICKS_TO_ANSWER: u64 = 5000 / liana_store::TICK;

/// A longer command from one who has not logged in ends the connection.
const STRANGERS_LIMIT: usize = 16 << 10;

pub fn play(random: &mut SmallRng, round: &mut Round) {
    let mut rig = Rig::new(Survive::Nothing, false);
    while !round.is_over() {
        // Commands with sound framing, and then perhaps one without, which may end the connection.
        let (sound, mut sent) = (random.random_range(0..12), 0);
        while sent < sound && !round.is_over() {
            let bytes = spoiled_command(random, &rig);
            let is_last = rig.session.is_stranger() && bytes.len() > STRANGERS_LIMIT;
            round.input(|| feed(random, &mut rig, &bytes));
            sent += 1;
            if is_last {
                break;
            }
        }
        let broken = random.random() && !round.is_over();
        if broken {
            let mut bytes = spoiled_command(random, &rig);
            bytes.retain(|&byte| sound != 0 || !b"*$\r".contains(&byte));
            (0..random.random_range(1..4)).for_each(|_| damage(random, &mut bytes));
            round.input(|| feed(random, &mut rig, &bytes));
        }
        let replies = hang_up(&mut rig);
        assert!(replies == sent || (broken && replies > sent), "{sent} commands got {replies} replies");
        rig.reconnect(if random.random_ratio(1, 5) { with_passwords() } else { Terms::default() });
    }
}

/// The passwords are among the names that commands are made of, so some connections do get in.
fn with_passwords() -> Terms {
    let all =
        (0..).zip(Access::ALL).map(|(n, role)| User::new(role.as_str(), role, &format!("n{n}"))).collect();
    Terms { users: Some(Users { all }), ..Terms::default() }
}

fn spoiled_command(random: &mut SmallRng, rig: &Rig) -> Vec<u8> {
    let forms = pick(random, &[DATA, DATA, DATA, OTHERS]);
    let mut words = command(random, forms, &rig.topology);
    (0..pick(random, &[0, 0, 1, 1, 3])).for_each(|_| spoil(random, &mut words, &rig.topology));
    frame(&words)
}

/// Sends the bytes in two pieces. Returns false if they were answered at once with `ERR`.
fn feed(random: &mut SmallRng, rig: &mut Rig, bytes: &[u8]) -> bool {
    let (before, (head, tail)) = (rig.replies.len(), bytes.split_at(random.random_range(0..=bytes.len())));
    rig.send(head);
    rig.send(tail);
    !rig.replies[before..].starts_with(b"-ERR")
}

/// Returns how many replies the connection got, each of which must be well formed.
fn hang_up(rig: &mut Rig) -> usize {
    rig.session.end_input();
    for _ in 0..TICKS_TO_ANSWER {
        if !rig.session.is_finished() {
            rig.tick();
        }
    }
    assert!(rig.session.is_finished(), "a command was not answered within five seconds");
    let (mut rest, mut count) = (&rig.replies[..], 0);
    while !rest.is_empty() {
        // A push answers a ticket, whose command has been counted.
        count += usize::from(!rest.starts_with(b">"));
        rest = after_reply(rest).unwrap_or_else(|| panic!("a malformed reply: {}", rest.escape_ascii()));
    }
    count
}

fn after_reply(bytes: &[u8]) -> Option<&[u8]> {
    let end = bytes.iter().position(|byte| b"\r\n".contains(byte))?;
    let (line, rest) = (str::from_utf8(&bytes[..end]).ok()?, bytes[end..].strip_prefix(b"\r\n")?);
    let after = |count: usize| (0..count).try_fold(rest, |rest, _| after_reply(rest));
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
