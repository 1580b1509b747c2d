//! Says what each client sends next, and records the replies.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::draw::{Draw, Mix};
use crate::history::{Ack, Attempt, History, Outcome, Read, Transaction, Value};
use crate::write::{Item, Key, MAX_IDS, Words, Write, words};

/// A `ONCE` key lasts for five minutes.
const RETRY_WITHIN: Duration = Duration::from_secs(240);

/// A reply in RESP.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "the names are RESP's")]
pub enum Reply {
    Nil,
    Number(u64),
    Text(String),
    Error(String),
    Array(Vec<Reply>),
}

/// A client, which has one request at a time. Several may share a connection.
pub struct Contender {
    region: usize,
    next: Next,
}

enum Next {
    Any,
    Retry(usize),
    /// Reads what the transaction named, with its token.
    Read(usize, String),
}

/// Commands to pipeline on one connection.
pub struct Request {
    /// The commands.
    pub commands: Vec<Words>,
    /// What to give to [`Contest::record`], with their replies.
    pub ticket: Ticket,
}

/// Says what a request was for.
pub struct Ticket(Purpose);

enum Purpose {
    Attempt { transaction: usize, attempt: usize },
    Read { after: usize, items: Vec<Item> },
}

/// One run of the workload.
pub struct Contest {
    /// All that has happened so far.
    pub history: History,
    draw: Draw,
    /// The region and the time of each transaction's first attempt, if it may have another.
    origins: Vec<Option<(usize, Duration)>>,
    clock: u64,
    /// The ids that are still to be purged, once the contest is ending.
    unpurged: Option<Vec<usize>>,
}

impl Reply {
    /// Whether it is an error other than `CONFLICT`, after which a client should pause.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Reply::Error(text) if !text.starts_with("CONFLICT"))
    }
}

impl Contender {
    /// A client whose connections are all to one region's followers.
    pub fn new(region: usize) -> Contender {
        Contender { region, next: Next::Any }
    }
}

impl Contest {
    /// Starts a contest for 2 to [`MAX_IDS`] ids that have never been written.
    pub fn new(seed: u64, ids: BTreeSet<u64>, mix: Mix) -> Contest {
        assert!((2..=MAX_IDS).contains(&ids.len()), "a contest cannot have {} ids", ids.len());
        Contest {
            draw: Draw::new(seed, ids.len(), mix),
            history: History { ids: Vec::from_iter(ids), ..History::default() },
            origins: Vec::new(),
            clock: 0,
            unpurged: None,
        }
    }

    /// Makes most blocks ones that a long pipeline sends as a line. Returns `false`, and does nothing, if none may be isolated.
    pub fn crowd_one_object(&mut self) -> bool {
        self.draw.has_busy_object = self.draw.mix == Mix::Isolated;
        self.draw.has_busy_object
    }

    /// The time of the history's last event.
    pub fn clock(&self) -> u64 {
        self.clock
    }

    /// From now on, the clients only finish their retries.
    pub fn stop(&mut self) {
        self.unpurged = Some(Vec::new());
    }

    /// No transaction so far is sent again, since a recovery may have lost its replies.
    pub fn abandon_retries(&mut self) {
        self.origins.fill(None);
    }

    /// Lets the clients purge each id, and nothing more. A purge waits for every lock on its id, so this fails if one is left.
    pub fn purge_all(&mut self) {
        self.unpurged = Some((0..self.history.ids.len()).collect());
    }

    /// Whether the client has nothing left that it must send.
    pub fn has_ended_for(&self, client: &Contender) -> bool {
        self.unpurged.as_ref().is_some_and(Vec::is_empty) && !matches!(client.next, Next::Retry(_))
    }

    /// The client's next request, which it must send at once, or `None` if the contest has ended for it.
    pub fn next(&mut self, client: &mut Contender, connection: u64, now: Duration) -> Option<Request> {
        let transaction = match std::mem::replace(&mut client.next, Next::Any) {
            Next::Read(after, token) => return Some(self.read(after, token)),
            Next::Retry(number) if self.may_retry(number, client, now) => number,
            _ => self.choose(client, now)?,
        };
        self.clock += 1;
        let attempts = &mut self.history.transactions[transaction].attempts;
        attempts.push(Attempt { connection, sent: self.clock, ended: u64::MAX, outcome: Outcome::Unknown });
        let ticket = Ticket(Purpose::Attempt { transaction, attempt: attempts.len() - 1 });
        Some(Request { commands: self.commands(transaction), ticket })
    }

    fn may_retry(&self, number: usize, client: &Contender, now: Duration) -> bool {
        self.origins[number]
            .is_some_and(|(region, first_sent)| region == client.region && now < first_sent + RETRY_WITHIN)
    }

    /// Now and then this repeats a recent transaction, which may still be on its way.
    fn choose(&mut self, client: &Contender, now: Duration) -> Option<usize> {
        let transaction = if let Some(unpurged) = &mut self.unpurged {
            let writes = vec![Write::Purge { id: unpurged.pop()? }];
            Transaction { writes, is_block: false, is_isolated: true, has_key: true, attempts: Vec::new() }
        } else {
            let recent = self.origins.len().checked_sub(self.draw.random.usize(1..=12));
            if let Some(recent) = recent.filter(|&it| self.may_retry(it, client, now))
                && self.draw.one_in(6)
            {
                return Some(recent);
            }
            self.draw.transaction()
        };
        self.origins.push(transaction.has_key.then_some((client.region, now)));
        self.history.transactions.push(transaction);
        Some(self.origins.len() - 1)
    }

    fn commands(&self, number: usize) -> Vec<Words> {
        let History { ids, transactions, .. } = &self.history;
        let Transaction { writes, is_block, is_isolated, has_key, .. } = &transactions[number];
        let mut commands: Vec<_> = writes.iter().map(|write| write.words(ids)).collect();
        // An option on any one write covers the whole block.
        if *has_key {
            commands[number % writes.len()].extend(words!["ONCE", format!("{}-{number}", ids[0])]);
        }
        if !is_block {
            return commands;
        }
        if *is_isolated && self.draw.mix == Mix::Isolated && !writes.iter().any(Write::isolates) {
            commands[number / 2 % writes.len()].push("ISOLATED".into());
        }
        [vec![words!["MULTI"]], commands, vec![words!["EXEC"]]].concat()
    }

    fn read(&mut self, after: usize, token: String) -> Request {
        let History { ids, transactions, .. } = &self.history;
        let mut items = BTreeSet::new();
        for key in transactions[after].writes.iter().filter_map(Write::key) {
            match key {
                Key::Object(_) => items.extend([key.item()]),
                Key::Link(link) => items.extend(link.sides().map(|side| Key::Link(side).item())),
            }
        }
        let mut words = words!["READ"];
        words.extend(items.iter().flat_map(|&item| match item {
            Item::Object(id) => words!["OBJ", ids[id]],
            Item::List(id, kind) => words!["RANGE", ids[id], kind.name(), 0, 100],
        }));
        words.extend(if self.draw.one_in(4) { words!["FRESH"] } else { words!["SESSION", token] });
        Request {
            commands: vec![words],
            ticket: Ticket(Purpose::Read { after, items: Vec::from_iter(items) }),
        }
    }

    /// Records the replies to all of a request's commands, or `None` if the connection broke first.
    pub fn record(&mut self, client: &mut Contender, ticket: Ticket, replies: Option<&[Reply]>) {
        self.clock += 1;
        match (ticket.0, replies) {
            (Purpose::Attempt { transaction, attempt }, _) => {
                client.next = self.record_attempt(transaction, attempt, replies.unwrap_or_default());
            }
            (Purpose::Read { after, items }, Some([Reply::Array(answers)])) => {
                let reads = items.into_iter().zip(answers);
                let reads: Vec<_> = reads.filter_map(|(item, it)| self.parse_read(after, item, it)).collect();
                self.history.reads.extend(reads);
            }
            (Purpose::Read { .. }, _) => {}
        }
    }

    fn record_attempt(&mut self, number: usize, attempt: usize, replies: &[Reply]) -> Next {
        let transaction = &mut self.history.transactions[number];
        let (outcome, token) = parse_outcome(transaction, replies);
        if let Outcome::Acknowledged(acks) = &outcome {
            for (write, ack) in transaction.writes.iter().zip(acks) {
                match *write {
                    Write::Put { id, .. } | Write::Update { id, .. } | Write::Merge { id, .. } => {
                        self.draw.versions[id] = ack.version
                    }
                    Write::Delete { id } | Write::Purge { id } => self.draw.versions[id] = 0,
                    _ => {}
                }
            }
        }
        let is_decided = outcome.is_decided();
        let must_finish = self.unpurged.is_some() && transaction.writes[0].is_purge();
        transaction.attempts[attempt] =
            Attempt { ended: self.clock, outcome, ..transaction.attempts[attempt] };
        match token {
            Some(token) if transaction.writes[0].key().is_some() && self.draw.one_in(3) => {
                Next::Read(number, token)
            }
            None if !is_decided && (transaction.is_in_doubt() || must_finish) => Next::Retry(number),
            _ => Next::Any,
        }
    }

    /// Returns `None` for an error.
    fn parse_read(&self, after: usize, item: Item, answer: &Reply) -> Option<Read> {
        use Reply::{Array, Nil, Number, Text};
        let (version, values) = match (item, answer) {
            (Item::Object(_), Nil) => (None, Vec::new()),
            (Item::Object(id), Array(parts)) => {
                let [Number(version), _, Text(data)] = &parts[..] else { return None };
                (Some(*version), vec![(Key::Object(id), Value { time: 0, data: data.clone() })])
            }
            (Item::List(id, kind), Array(parts)) => {
                let [Number(version), _, Array(links)] = &parts[..] else { return None };
                let parse = |link: &Reply| {
                    let Array(link) = link else { return None };
                    let [Number(id2), Number(time), Text(data)] = &link[..] else { return None };
                    let key = self.history.key(self.history.ids[id], Some((kind.name(), *id2)))?;
                    Some((key, Value { time: *time, data: data.clone() }))
                };
                (Some(*version), links.iter().map(parse).collect::<Option<_>>()?)
            }
            _ => return None,
        };
        Some(Read { item, after, version, values })
    }
}

/// Returns the outcome, and the first write's token, which must cover all of them.
fn parse_outcome(transaction: &Transaction, replies: &[Reply]) -> (Outcome, Option<String>) {
    // A write that is refused while it is queued says why, and its `EXEC` does not.
    let error =
        replies.iter().find_map(|reply| if let Reply::Error(text) = reply { Some(text) } else { None });
    if let Some(text) = error {
        let outcome = match text.split(' ').next() {
            Some("UNKNOWN") => Outcome::Unknown,
            Some("CONFLICT") => Outcome::Conflict,
            Some("UNAVAILABLE" | "OVERLOADED") => Outcome::Refused(text.clone()),
            _ => Outcome::Rejected(text.clone()),
        };
        return (outcome, None);
    }
    let of_writes = match replies.last() {
        None => return (Outcome::Unknown, None),
        Some(Reply::Array(of_writes)) if transaction.is_block => of_writes,
        Some(_) => replies,
    };
    let parse = |reply: &Reply| {
        let Reply::Array(parts) = reply else { return None };
        let [Reply::Number(result), Reply::Number(version), Reply::Text(token)] = &parts[..] else {
            return None;
        };
        Some((Ack { result: *result, version: *version }, token.clone()))
    };
    let (acks, tokens): (Vec<_>, Vec<_>) = of_writes.iter().map_while(parse).unzip();
    if acks.len() == transaction.writes.len() {
        (Outcome::Acknowledged(acks), tokens.into_iter().next())
    } else {
        (Outcome::Rejected(format!("{replies:?}")), None)
    }
}
