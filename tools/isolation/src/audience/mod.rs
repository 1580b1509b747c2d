//! A workload of `ATOMIC` reads, and its check of promise 11.
//!
//! A few *authors* write objects of their own, and links of their own in lists that they share. Each sends a write again until it is
//! acknowledged, and numbers it. So every object and link has a known [script] of values, and each reply can be judged at once.

mod script;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use self::script::{Cell, Script};
use crate::contest::Reply;
use crate::write::{Words, words};

/// The clients below this number are the authors, and all others read.
pub const AUTHORS: usize = 3;
/// How many ids an audience needs.
pub const AUDIENCE_IDS: usize = HUBS + AUTHORS * OWN_IDS;
const HUBS: usize = 3;
/// The last of an author's ids has no links, so that it may expire.
const OWN_IDS: usize = 4;
const FORWARD: &str = "audience_sees";
const BACKWARD: &str = "audience_seen_by";
const ONE_WAY: &str = "audience_rates";

/// What has come of an audience's reads.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// How many were answered.
    pub answered: u64,
    /// How many were `UNAVAILABLE` or `OVERLOADED`.
    pub refused: u64,
    /// The replies that broke the promise.
    pub violations: Vec<String>,
}

/// One run of the workload.
pub struct Audience {
    /// What has been found so far.
    pub findings: Findings,
    hubs: Vec<u64>,
    authors: Vec<Author>,
    script: Script,
    random: Rng,
    is_stopped: bool,
}

#[derive(Default)]
struct Author {
    ids: Vec<u64>,
    /// The commands of the write that has not been acknowledged.
    pending: Option<Vec<Words>>,
    /// The number of the last write that was sent, and of the last that was acknowledged.
    sent: u64,
    acknowledged: u64,
    token: String,
}

/// Commands to pipeline on one connection. An author's must all go to one region.
pub struct Cue {
    /// The commands.
    pub commands: Vec<Words>,
    client: usize,
    steps: Vec<Step>,
    /// For each author, the last write that the read must see.
    must_see: [u64; AUTHORS],
}

/// A step of a read. One without an id takes its ids from the first step.
#[derive(Clone, Copy)]
enum Step {
    Object(Option<u64>),
    List(Option<u64>, &'static str),
    Link(u64, &'static str, u64),
}

impl Audience {
    /// Starts an audience for [`AUDIENCE_IDS`] ids that have never been written.
    pub fn new(seed: u64, ids: &[u64]) -> Audience {
        assert_eq!(ids.len(), AUDIENCE_IDS);
        let author = |ids: &[u64]| Author { ids: ids.into(), ..Author::default() };
        Audience {
            findings: Findings::default(),
            hubs: ids[..HUBS].into(),
            authors: ids[HUBS..].chunks(OWN_IDS).map(author).collect(),
            script: Script::default(),
            random: Rng::with_seed(seed),
            is_stopped: false,
        }
    }

    /// The commands that define its link types.
    pub fn definitions() -> [Words; 2] {
        [words!["LINK.DEFINE", FORWARD, "INVERSE", BACKWARD], words!["LINK.DEFINE", ONE_WAY]]
    }

    /// From now on, no client has anything to send.
    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    /// What the client sends next, once it has recorded the replies to its last cue.
    pub fn next(&mut self, client: usize) -> Option<Cue> {
        if self.is_stopped {
            return None;
        }
        if client >= AUTHORS {
            return Some(self.draw_read(client));
        }
        let commands = self.authors[client].pending.take().unwrap_or_else(|| self.draw_write(client));
        self.authors[client].pending = Some(commands.clone());
        Some(Cue { commands, client, steps: Vec::new(), must_see: [0; AUTHORS] })
    }

    /// Takes the replies to a cue's commands, or `None` if the connection broke.
    pub fn record(&mut self, cue: Cue, replies: Option<&[Reply]>) {
        let Some(reply) = replies.and_then(<[_]>::last) else { return };
        match (self.authors.get_mut(cue.client), reply) {
            (Some(author), Reply::Array(parts)) => {
                let first = if let Some(Reply::Array(first)) = parts.first() { first } else { parts };
                if let Some(Reply::Text(token)) = first.last() {
                    (author.pending, author.acknowledged, author.token) = (None, author.sent, token.clone());
                }
            }
            (Some(_), _) => {}
            (None, Reply::Array(elements)) => {
                self.findings.answered += 1;
                let verdict =
                    self.cells_in(&cue.steps, elements).ok_or_else(|| "the reply is malformed".into());
                if let Err(problem) = verdict
                    .and_then(|seen| self.script.judge(&seen, |cell| self.author_of(cell), &cue.must_see))
                {
                    self.findings
                        .violations
                        .push(format!("{problem}: `{}` gave {reply:?}", cue.commands[0].join(" ")));
                }
            }
            (None, Reply::Error(text))
                if text.starts_with("UNAVAILABLE") || text.starts_with("OVERLOADED") =>
            {
                self.findings.refused += 1
            }
            // A follower may be of an earlier release, or may not have heard yet that the upgrade is finalised.
            (None, Reply::Error(text))
                if text.contains("ATOMIC") || text.starts_with("ERR unknown command") => {}
            (None, _) => {
                self.findings.violations.push(format!("`{}` gave {reply:?}", cue.commands[0].join(" ")))
            }
        }
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.random.usize(..all.len())]
    }

    fn pick_hub(&mut self) -> u64 {
        self.hubs[self.random.usize(..HUBS)]
    }

    fn draw_write(&mut self, client: usize) -> Vec<Words> {
        self.authors[client].sent += 1;
        let Author { sent: number, ref ids, .. } = self.authors[client];
        let (linked, expiring) = (ids[..OWN_IDS - 1].to_vec(), ids[OWN_IDS - 1]);
        let (is_isolated, is_of_one_pair) = (self.random.u8(..5) > 0, self.random.u8(..3) == 0);
        let mut writes = Vec::new();
        for _ in 0..if is_isolated && !is_of_one_pair { self.random.usize(2..=4) } else { 1 } {
            let (id, hub) = (self.pick(&linked), self.pick_hub());
            let value = (self.random.u8(..4) > 0).then_some(number);
            let link = |id1: u64, kind: &str, id2: u64| match value {
                Some(_) => words!["LINK.ADD", id1, kind, id2, "TIME", number],
                None => words!["LINK.DEL", id1, kind, id2],
            };
            let (write, cells) = match if is_of_one_pair { 0 } else { self.random.u8(..8) } {
                0..=2 => (
                    link(id, FORWARD, hub),
                    vec![Cell::Link(id, FORWARD, hub), Cell::Link(hub, BACKWARD, id)],
                ),
                3 => (link(hub, ONE_WAY, id), vec![Cell::Link(hub, ONE_WAY, id)]),
                4 if value.is_some() => {
                    let ttl = self.pick(&[1, 300, 2000]);
                    (words!["OBJ.PUT", expiring, "note", number, "TTL", ttl], vec![Cell::Expiring(expiring)])
                }
                _ if value.is_some() => (words!["OBJ.PUT", id, "note", number], vec![Cell::Object(id)]),
                _ => (words!["OBJ.DEL", id], vec![Cell::Object(id)]),
            };
            cells.into_iter().for_each(|cell| self.script.add(cell, number, value, is_isolated));
            writes.push(write);
        }
        if is_isolated && self.random.u8(..12) == 0 {
            writes.push(words!["OBJ.ADD", "note", number, "NEAR", self.pick_hub()]);
        }
        let key = format!("audience-{expiring}-{number}");
        writes[0].extend(words!["ONCE", key, "SESSION", self.authors[client].token]);
        if is_isolated {
            writes[0].push("ISOLATED".into());
            writes.insert(0, words!["MULTI"]);
            writes.push(words!["EXEC"]);
        }
        writes
    }

    fn draw_read(&mut self, client: usize) -> Cue {
        let (author, is_plan) = (self.random.usize(..AUTHORS), self.random.u8(..3) == 0);
        let (ids, mut steps) = (self.authors[author].ids.clone(), Vec::new());
        if is_plan {
            steps = vec![
                Step::List(Some(self.pick_hub()), BACKWARD),
                Step::Object(None),
                Step::List(None, FORWARD),
            ];
        }
        for _ in 0..self.pick(&[2, 3, 6, 20]) {
            let (id, hub) = (self.pick(&ids), self.pick_hub());
            steps.push(self.pick(&[
                Step::Object(Some(id)),
                Step::Object(Some(id)),
                Step::List(Some(id), FORWARD),
                Step::List(Some(hub), BACKWARD),
                Step::List(Some(hub), ONE_WAY),
                Step::Link(hub, BACKWARD, id),
            ]));
        }
        let mut command = words![if is_plan { "PLAN" } else { "READ" }];
        let named = |id: Option<u64>| id.map_or("@1".into(), |id| id.to_string());
        command.extend(steps.iter().flat_map(|step| match *step {
            Step::Object(id) => words!["OBJ", named(id)],
            Step::List(id, kind) => words!["RANGE", named(id), kind, 0, 100],
            Step::Link(id1, kind, id2) => words!["LINK", id1, kind, id2],
        }));
        command.push("ATOMIC".into());
        let mut must_see = [0; AUTHORS];
        match self.random.u8(..8) {
            0 => {
                command.push("FRESH".into());
                must_see = std::array::from_fn(|author| self.authors[author].acknowledged);
            }
            1 => {
                command.extend(words!["SESSION", self.authors[author].token]);
                must_see[author] = self.authors[author].acknowledged;
            }
            2 => command.extend(words!["MAXAGE", self.pick(&[50, 2000])]),
            _ => {}
        }
        Cue { commands: vec![command], client, steps, must_see }
    }

    fn author_of(&self, cell: Cell) -> usize {
        let (Cell::Object(id) | Cell::Expiring(id) | Cell::Link(id, FORWARD, _) | Cell::Link(_, _, id)) =
            cell;
        self.authors.iter().position(|author| author.ids.contains(&id)).unwrap_or(0)
    }

    /// The value that the reply shows of each cell that it covers.
    fn cells_in(&self, steps: &[Step], elements: &[Reply]) -> Option<Vec<(Cell, Option<u64>)>> {
        let mut seen = Vec::new();
        for (&step, element) in steps.iter().zip((elements.len() == steps.len()).then_some(elements)?) {
            let (Step::Object(None) | Step::List(None, _)) = step else {
                self.add_cells(step, None, element, &mut seen)?;
                continue;
            };
            for pair in parts(element)? {
                let [Reply::Number(id), answer] = parts(pair)? else { return None };
                self.add_cells(step, Some(*id), answer, &mut seen)?;
            }
        }
        Some(seen)
    }

    fn add_cells(
        &self,
        step: Step,
        given: Option<u64>,
        answer: &Reply,
        seen: &mut Vec<(Cell, Option<u64>)>,
    ) -> Option<()> {
        let (id1, kind, id2s) = match step {
            Step::Object(id) => {
                let id = id.or(given)?;
                let expires = self.authors.iter().any(|author| author.ids.last() == Some(&id));
                let value = match answer {
                    Reply::Nil => None,
                    _ => Some(if let Reply::Text(data) = parts(answer)?.last()? {
                        data.parse().ok()?
                    } else {
                        None?
                    }),
                };
                seen.push((if expires { Cell::Expiring(id) } else { Cell::Object(id) }, value));
                return Some(());
            }
            Step::List(id, FORWARD) => (id.or(given)?, FORWARD, self.hubs.clone()),
            Step::List(id, kind) => {
                (id.or(given)?, kind, self.authors.iter().flat_map(|it| it.ids.clone()).collect())
            }
            Step::Link(id1, kind, id2) => (id1, kind, vec![id2]),
        };
        let links = parts(parts(answer)?.last()?)?;
        for id2 in id2s {
            let time = links.iter().find_map(|link| match parts(link)? {
                [Reply::Number(id), Reply::Number(time), _] if *id == id2 => Some(*time),
                _ => None,
            });
            seen.push((Cell::Link(id1, kind, id2), time));
        }
        Some(())
    }
}

fn parts(reply: &Reply) -> Option<&[Reply]> {
    if let Reply::Array(parts) = reply { Some(parts) } else { None }
}
