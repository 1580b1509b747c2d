//! A builder for handwritten histories. By default each operation takes a millisecond and follows the
//! previous operation.

use liana_verify::checkers::{Report, Tolerances, check};
use liana_verify::history::*;

pub const ALICE: u64 = 1;
pub const BOB: u64 = 2;
pub const CAROL: u64 = 3;
pub const PROFILE: Item = Item::Object(ALICE);
pub const LIKES: Item = Item::List(ALICE, LinkType::Likes);
pub const FOLLOWERS_OF_BOB: Item = Item::List(BOB, LinkType::FollowedBy);
pub const FOLLOWS_BOB: Edge = Edge { id1: ALICE, kind: LinkType::Follows, id2: BOB };

pub fn likes(id2: u64) -> Edge {
    Edge { id1: ALICE, kind: LinkType::Likes, id2 }
}

/// Links in these stories have their id2 as their time.
pub fn add(edge: Edge) -> Change {
    Change::Link { edge, time: edge.id2 }
}

pub fn ack(result: u64, version: u64) -> Result<Ack, Failure> {
    Ok(Ack { result, version, token: "token".into() })
}

pub fn fail<T>(code: FailureCode) -> Result<T, Failure> {
    Err(Failure { code, text: format!("{code:?}") })
}

pub fn object(version: u64, write_id: u64) -> Answer {
    list(version, 1, &[[BODY, 0, write_id]])
}

/// Each link is `[id2, time, write_id]`.
pub fn list(version: u64, count: u64, links: &[[u64; 3]]) -> Answer {
    Ok(Some(ReadResult {
        version,
        count,
        links: links.iter().map(|&link| link.into()).collect(),
        newer: None,
    }))
}

/// A history under construction, and the time at which its next operation starts.
pub struct Story {
    pub history: History,
    pub now: Micros,
}

impl Story {
    /// Starts with two regions, `east` and `west`. Operations go to `west-follower`, each on a new
    /// connection.
    pub fn new() -> Self {
        let node = |region: &str, role: &str| Node {
            name: format!("{region}-{role}"),
            region: region.into(),
            client_address: if role == "follower" { Some(String::new()) } else { None },
            http_address: String::new(),
        };
        let nodes =
            ["east", "west"].into_iter().flat_map(|at| [node(at, "leader"), node(at, "follower")]).collect();
        let probes = vec![Probe {
            object: ALICE,
            shard: 0,
            home: "east".into(),
            primary: Some("east-leader".into()),
            follower: "west-follower".into(),
            is_for_leader: false,
        }];
        let setup = Setup {
            started_at: 1_000 * SECOND,
            seed: 0,
            survive: Survive::Region,
            uses_tickets: false,
            nodes,
            unwatched_followers: vec![Node { name: "east-unwatched".into(), ..node("east", "follower") }],
            probes,
        };
        Self {
            history: History {
                setup,
                faults: Vec::new(),
                operations: Vec::new(),
                consumers: Vec::new(),
                purges: Vec::new(),
                contests: Vec::new(),
            },
            now: 10 * SECOND,
        }
    }

    pub fn write(
        &mut self,
        write_id: u64,
        change: Change,
        outcome: Result<Ack, Failure>,
    ) -> OperationBuilder<'_> {
        self.push(Exchange::Write(
            Write { write_id, change, if_version: None, once: false, block: None },
            outcome,
        ))
    }

    pub fn read(&mut self, item: Item, answer: Answer) -> OperationBuilder<'_> {
        self.read_parts(item, vec![(Selection::Whole, answer)])
    }

    pub fn read_parts(&mut self, item: Item, parts: Vec<(Selection, Answer)>) -> OperationBuilder<'_> {
        let (queries, answers) =
            parts.into_iter().map(|(selection, answer)| (Query { item, selection }, answer)).unzip();
        self.push(Exchange::Read(Read { queries, freshness: Freshness::Any }, answers))
    }

    pub fn handshake(&mut self, outcome: Result<(), Failure>) -> OperationBuilder<'_> {
        self.push(Exchange::Handshake(outcome))
    }

    /// Adds a fault that starts now and lasts for `length`. Commas separate its targets. The story's time does not
    /// advance.
    pub fn fault(&mut self, kind: FaultKind, targets: &str, length: Micros) {
        let (from, to) = (self.now, self.now + length);
        let targets = targets.split(',').map(String::from).collect();
        self.history.faults.push(Fault {
            kind,
            targets,
            inject_started: from,
            injected: from,
            heal_started: to,
            healed: to,
        });
    }

    pub fn report(&self) -> Report {
        check(&self.history, Tolerances { clock_skew: 0, catch_up: 6 * SECOND, round_trip: 0 })
    }

    #[track_caller]
    pub fn assert_violates(&self, promise: &str) {
        let report = self.report();
        assert!(report.violated().iter().any(|name| name.contains(promise)), "{report}");
    }

    #[track_caller]
    pub fn assert_valid(&self) {
        let report = self.report();
        assert!(report.violated().is_empty(), "{report}");
    }

    fn push(&mut self, exchange: Exchange) -> OperationBuilder<'_> {
        let id = self.history.operations.len() as u64;
        let sent = self.now + 1;
        self.now += MILLISECOND;
        self.history.operations.push(Operation {
            id,
            connection: 1000 + id,
            follower: "west-follower".into(),
            purpose: Purpose::Load,
            sent,
            answered: self.now,
            session: None,
            tickets: 0,
            exchange,
        });
        OperationBuilder(&mut self.history.operations[id as usize])
    }
}

/// Adjusts the operation that was just added.
pub struct OperationBuilder<'a>(pub &'a mut Operation);

impl OperationBuilder<'_> {
    pub fn id(self) -> OperationId {
        self.0.id
    }

    pub fn on(self, connection: u64) -> Self {
        self.0.connection = connection;
        self
    }

    pub fn session(self, writes: &[OperationId]) -> Self {
        self.0.session = Some(writes.to_vec());
        self
    }

    pub fn purpose(self, purpose: Purpose) -> Self {
        self.0.purpose = purpose;
        self
    }

    /// Makes the operation start at the same moment as the previous operation.
    pub fn overlapping(self) -> Self {
        self.0.sent -= MILLISECOND;
        self
    }

    pub fn taking(self, time: Micros) -> Self {
        self.0.answered = self.0.sent + time;
        self
    }

    pub fn freshness(self, freshness: Freshness) -> Self {
        let Exchange::Read(read, _) = &mut self.0.exchange else { panic!("not a read") };
        read.freshness = freshness;
        self
    }

    pub fn once(self) -> Self {
        self.amend(|write| write.once = true)
    }

    pub fn if_version(self, version: u64) -> Self {
        self.amend(|write| write.if_version = Some(version))
    }

    pub fn in_block(self, block: u64) -> Self {
        self.amend(|write| write.block = Some(block))
    }

    fn amend(self, amend: impl FnOnce(&mut Write)) -> Self {
        let Exchange::Write(write, _) = &mut self.0.exchange else { panic!("not a write") };
        amend(write);
        self
    }
}

/// Alice's profile is written twice: write 1 gets version 7, and write 2 gets version 8.
pub fn profile_written_twice() -> Story {
    let mut story = Story::new();
    story.write(1, Change::Put(ALICE), ack(1, 7));
    story.write(2, Change::Put(ALICE), ack(0, 8));
    story
}

/// Alice likes 1, 2 and 3. Each link has that number as its time, its write id and its version.
pub fn three_likes() -> Story {
    let mut story = Story::new();
    for id in 1..=3 {
        story.write(id, add(likes(id)), ack(1, id));
    }
    story
}
