//! A short way to tell a history. Each call takes a millisecond, and follows the one before.

use liana_verify::history::*;
use liana_verify::promises::{Allowances, Report, check};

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

pub fn fail<T>(code: Code) -> Result<T, Failure> {
    Err(Failure { code, text: format!("{code:?}") })
}

pub fn object(version: u64, mark: u64) -> Answer {
    list(version, 1, &[[BODY, 0, mark]])
}

/// Each link is `[id2, time, mark]`.
pub fn list(version: u64, count: u64, links: &[[u64; 3]]) -> Answer {
    Ok(Some(View { version, count, links: links.iter().map(|&link| link.into()).collect() }))
}

pub struct Story {
    pub history: History,
    pub now: Micros,
}

impl Story {
    /// Two regions, `east` and `west`. Calls go to `west-follower`, each on a new connection.
    pub fn new() -> Self {
        let node = |region: &str, role: &str| Node {
            name: format!("{region}-{role}"),
            region: region.into(),
            client_address: (role == "follower").then(String::new),
            http_address: String::new(),
        };
        let nodes =
            ["east", "west"].into_iter().flat_map(|at| [node(at, "leader"), node(at, "follower")]).collect();
        let lanes =
            vec![Lane { object: ALICE, shard: 0, home: "east".into(), follower: "west-follower".into() }];
        let setup = Setup {
            began: 1_000 * SECOND,
            seed: 0,
            survive: Survive::Region,
            takes_tickets: false,
            nodes,
            lanes,
        };
        Self { history: History { setup, faults: Vec::new(), calls: Vec::new() }, now: 10 * SECOND }
    }

    pub fn write(&mut self, mark: u64, change: Change, outcome: Result<Ack, Failure>) -> Told<'_> {
        self.tell(Exchange::Write(Write { mark, change, if_version: None, once: false }, outcome))
    }

    pub fn read(&mut self, item: Item, answer: Answer) -> Told<'_> {
        self.read_parts(item, vec![(Part::Whole, answer)])
    }

    pub fn read_parts(&mut self, item: Item, parts: Vec<(Part, Answer)>) -> Told<'_> {
        let (asks, answers) = parts.into_iter().map(|(part, answer)| (Ask { item, part }, answer)).unzip();
        self.tell(Exchange::Read(Read { asks, freshness: Freshness::Any }, answers))
    }

    pub fn handshake(&mut self, outcome: Result<(), Failure>) -> Told<'_> {
        self.tell(Exchange::Handshake(outcome))
    }

    /// Begins now, and lasts for so long, while the story goes on.
    pub fn fault(&mut self, kind: FaultKind, target: &str, length: Micros) {
        let (from, to) = (self.now, self.now + length);
        let targets = vec![target.into()];
        self.history.faults.push(Fault {
            kind,
            targets,
            begun: from,
            in_force: from,
            healing: to,
            healed: to,
        });
    }

    pub fn report(&self) -> Report {
        check(&self.history, Allowances { clock_skew: 0, catch_up: 6 * SECOND })
    }

    #[track_caller]
    pub fn breaks(&self, promise: &str) {
        let report = self.report();
        assert!(report.violated().iter().any(|name| name.contains(promise)), "{report}");
    }

    #[track_caller]
    pub fn is_allowed(&self) {
        let report = self.report();
        assert!(report.violated().is_empty(), "{report}");
    }

    fn tell(&mut self, exchange: Exchange) -> Told<'_> {
        let (id, sent) = (self.history.calls.len() as u64, self.now + 1);
        self.now += MILLISECOND;
        let (follower, purpose) = ("west-follower".into(), Purpose::Load);
        let (connection, answered) = (1000 + id, self.now);
        self.history.calls.push(Call {
            id,
            connection,
            follower,
            purpose,
            sent,
            answered,
            session: None,
            tickets: 0,
            exchange,
        });
        Told(&mut self.history.calls[id as usize])
    }
}

/// The call that was just told, to add details to.
pub struct Told<'a>(pub &'a mut Call);

impl Told<'_> {
    pub fn id(self) -> CallId {
        self.0.id
    }

    pub fn on(self, connection: u64) -> Self {
        self.0.connection = connection;
        self
    }

    pub fn session(self, writes: &[CallId]) -> Self {
        self.0.session = Some(writes.to_vec());
        self
    }

    pub fn purpose(self, purpose: Purpose) -> Self {
        self.0.purpose = purpose;
        self
    }

    /// Sent at the same moment as the call before.
    pub fn overlapping(self) -> Self {
        self.0.sent -= MILLISECOND;
        self
    }

    pub fn taking(self, time: Micros) -> Self {
        self.0.answered = self.0.sent + time;
        self
    }

    pub fn demanding(self, freshness: Freshness) -> Self {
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

    fn amend(self, amend: impl FnOnce(&mut Write)) -> Self {
        let Exchange::Write(write, _) = &mut self.0.exchange else { panic!("not a write") };
        amend(write);
        self
    }
}

/// Alice's profile, written with mark 1 at version 7, and then with mark 2 at version 8.
pub fn profile_written_twice() -> Story {
    let mut story = Story::new();
    story.write(1, Change::Put(ALICE), ack(1, 7));
    story.write(2, Change::Put(ALICE), ack(0, 8));
    story
}

/// Alice likes 1, 2 and 3, each with that number as its time, mark and version.
pub fn three_likes() -> Story {
    let mut story = Story::new();
    for id in 1..=3 {
        story.write(id, add(likes(id)), ack(1, id));
    }
    story
}
