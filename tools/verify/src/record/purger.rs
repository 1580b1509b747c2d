//! The client that purges. Again and again it makes a person with many links, purges the person, and at once adds some
//! of the links again, so that those race with the background deletes.
//!
//! It has link types and ids of its own. The other checkers explain every change of an item by a client's write,
//! and a background delete is no client's write.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::commands::args;
use super::keys::Keys;
use super::recorder::Recorder;
use super::replies::fields;
use super::resp::Value::{self, Nil, Number};
use super::socket::Socket;
use crate::history::{PurgeTrial, Remains};

const TWO_WAY: &str = "verify-joined";
const INVERSE: &str = "verify-joined-by";
const ONE_WAY: &str = "verify-viewed";
const OBJECT_TYPE: &str = "verify-person";

/// The lengths of the lists. A short list is one row of the store, and the longest takes a purge several steps.
const LENGTHS: [u64; 5] = [40, 1100, 40, 200, 200];
/// One in this many links is added again. The last one is beyond the old links, and so is new.
const NEW_LINK_EVERY: u64 = 10;
const COMMANDS_PER_PIPELINE: usize = 500;
const PAUSE_BETWEEN_TRIALS: Duration = Duration::from_millis(1500);
const PAUSE_BEFORE_RETRY: Duration = Duration::from_millis(200);
/// A write is retried for no longer than this, which is well within the life of its `ONCE` key.
const RETRY_LIMIT: Duration = Duration::from_secs(60);
/// All purges must have finished this long after the last fault. They need a few seconds.
const FINISH_WITHIN: Duration = Duration::from_secs(30);

type Command = Vec<String>;

/// The commands that define the link types.
pub fn definitions() -> [Command; 2] {
    [args!["LINK.DEFINE", TWO_WAY, "INVERSE", INVERSE], args!["LINK.DEFINE", ONE_WAY]]
}

/// Runs trials, at each follower in turn, until the load ends. A trial whose writes could not all be saved is dropped.
pub async fn run(recorder: Arc<Recorder>, keys: Keys) -> Vec<PurgeTrial> {
    let mut trials = Vec::new();
    let addresses = recorder.followers.iter().filter_map(|follower| follower.client_address.as_deref());
    for (number, address) in addresses.cycle().enumerate() {
        if !recorder.is_loading() {
            break;
        }
        let purger = Purger { recorder: &recorder, address };
        let person = keys.unused_id(recorder.unique());
        trials.extend(purger.trial(person, LENGTHS[number % LENGTHS.len()], number % 2 == 0).await);
        sleep(PAUSE_BETWEEN_TRIALS).await;
    }
    trials
}

/// Records what is left of each person, as soon as that is what it should be, or else when the time is up.
pub async fn read_back(trials: &mut [PurgeTrial], address: &str) {
    let deadline = Instant::now() + FINISH_WITHIN;
    for trial in trials {
        loop {
            trial.remains = read_remains(trial, address).await.or(trial.remains.take());
            if trial.remains == Some(trial.expected_remains()) || Instant::now() > deadline {
                break;
            }
            sleep(PAUSE_BEFORE_RETRY).await;
        }
    }
}

struct Purger<'a> {
    recorder: &'a Recorder,
    /// All attempts go to one follower, so that `ONCE` covers them.
    address: &'a str,
}

impl Purger<'_> {
    async fn trial(&self, person: u64, old_links: u64, is_whole_person: bool) -> Option<PurgeTrial> {
        let mut writes = vec![args!["OBJ.PUT", person, OBJECT_TYPE, "name"]];
        for kind in [TWO_WAY, ONE_WAY] {
            writes.extend((1..=old_links).map(|other| args!["LINK.ADD", person, kind, other]));
        }
        for pipeline in writes.chunks(COMMANDS_PER_PIPELINE) {
            self.save(pipeline.to_vec()).await?;
        }
        let purge =
            if is_whole_person { args!["OBJ.PURGE", person] } else { args!["LINK.CLEAR", person, TWO_WAY] };
        let result = self.save(vec![purge]).await?;

        let new_links: BTreeSet<u64> = (1..=old_links + 1).step_by(NEW_LINK_EVERY as usize).collect();
        // Adding the links one group after another meets the purge at different stages.
        for group in Vec::from_iter(&new_links).chunks(new_links.len().div_ceil(4)) {
            self.save(group.iter().map(|other| args!["LINK.ADD", other, INVERSE, person]).collect()).await?;
        }
        Some(PurgeTrial { person, is_whole_person, old_links, result, new_links, remains: None })
    }

    /// Sends the writes until each has been acknowledged. Returns the sum of their results.
    async fn save(&self, mut writes: Vec<Command>) -> Option<u64> {
        for write in &mut writes {
            write.extend(args!["ONCE", self.recorder.unique()]);
        }
        let deadline = Instant::now() + RETRY_LIMIT;
        let mut total = 0;
        loop {
            let mut replies = exchange(self.address, &writes).await.into_iter();
            writes.retain(|_| match replies.next().as_ref().map(fields) {
                Some([Number(result), _, _]) => {
                    total += result;
                    false
                }
                _ => true,
            });
            if writes.is_empty() {
                return Some(total);
            }
            if !self.recorder.is_loading() || Instant::now() > deadline {
                return None;
            }
            sleep(PAUSE_BEFORE_RETRY).await;
        }
    }
}

/// Returns the replies that arrive before the connection fails, if it does.
pub async fn exchange(address: &str, commands: &[Command]) -> Vec<Value> {
    let mut replies = Vec::new();
    let Ok(mut socket) = Socket::open(address).await else { return replies };
    socket.send(commands).await;
    while replies.len() < commands.len()
        && let Ok(reply) = socket.receive().await
    {
        replies.push(reply);
    }
    replies
}

/// Returns `None` if any read fails.
async fn read_remains(trial: &PurgeTrial, address: &str) -> Option<Remains> {
    let person = trial.person;
    let reads = [
        args!["OBJ.GET", person, "FRESH"],
        args!["LINK.RANGE", person, TWO_WAY, 0, 10_000, "FRESH"],
        args!["LINK.COUNT", person, ONE_WAY, "FRESH"],
    ];
    let [object, list, count] = exchange(address, &reads).await.try_into().ok()?;
    let [_, Number(one_way_links)] = *fields(&count) else { return None };
    if matches!(object, Value::Error(_)) {
        return None;
    }
    let mut inverses = BTreeSet::new();
    for others in Vec::from_iter(1..=trial.old_links + 1).chunks(COMMANDS_PER_PIPELINE) {
        let items = others.iter().flat_map(|other| args!["LINK", other, INVERSE, person]);
        let read = args!["READ"].into_iter().chain(items).chain(args!["FRESH"]).collect();
        let reply = exchange(address, &[read]).await.pop()?;
        for (index, &other) in others.iter().enumerate() {
            if linked_ids(fields(&reply).get(index)?)?.contains(&person) {
                inverses.insert(other);
            }
        }
    }
    Some(Remains { has_object: object != Nil, links: linked_ids(&list)?, inverses, one_way_links })
}

fn linked_ids(list: &Value) -> Option<BTreeSet<u64>> {
    let [_, _, links] = fields(list) else { return None };
    let id_of = |link| if let [Number(id2), _, _] = *fields(link) { Some(id2) } else { None };
    fields(links).iter().map(id_of).collect()
}
