//! The post, and what the answers about it must contain.

use std::sync::RwLock;
use std::time::Duration;

use crate::check::WrongAnswer;
use crate::graph::{EPOCH_MS, Id, Kind, LinkPosition, LinkType, List, Payloads};
use crate::op::{Answer, Answers, Query, Read, Write};

const SHOWN: u64 = 10;
/// The viewers who like the post during a run are numbered from here. Those numbered from twice this never like it.
const NEW_FANS: u64 = 1 << 45;

pub struct Post {
    list: List,
    liked: u64,
    pub payloads: Payloads,
    /// When each new highest version was acknowledged.
    acknowledged: RwLock<Vec<(Duration, u64)>>,
}

impl Post {
    /// The post's ids are not used by the generated graph, so the two can share a cluster.
    pub fn new(number: u32, liked: u32, inverse: bool) -> Post {
        let link_type = if inverse { LinkType::LikedBy } else { LinkType::Mentions };
        let list = link_type.of(Id::created_by_run(Kind::Post, number.into()));
        Post { list, liked: liked.into(), payloads: Payloads::new(1, 1.0), acknowledged: RwLock::default() }
    }

    pub fn first_writes(&self) -> impl Iterator<Item = Write> {
        let like = |fan| Write::AddLink(self.list, LinkPosition { time: EPOCH_MS + fan, id2: viewer(fan) });
        (0..self.liked).map(like).chain([Write::PutObject { id: self.list.id1, stamp: 0 }])
    }

    pub fn render(&self) -> [Read; 3] {
        let newest = Query::Range { offset: 0, limit: SHOWN };
        [Read::Object(self.list.id1), Read::List(self.list, Query::Count), Read::List(self.list, newest)]
    }

    pub fn like(&self, random: u64, time: u64) -> Write {
        Write::AddLink(self.list, LinkPosition { time, id2: viewer(NEW_FANS + random % NEW_FANS) })
    }

    /// Returns a read that checks for one viewer's like, and whether it must find the link.
    pub fn link_check(&self, random: u64) -> (Read, bool) {
        let did = random.is_multiple_of(100);
        let asker = if did { random / 100 % self.liked } else { 2 * NEW_FANS + random % NEW_FANS };
        (Read::List(self.list, Query::Link(viewer(asker))), did)
    }

    /// Checks the answers to [`Post::render`], and returns the list's version and count.
    pub fn check_render(&self, answers: &Answers, bytes: &[u8]) -> Result<(u64, u64), WrongAnswer> {
        let [Answer::Object { data, .. }, counted, range] = &answers.items[..] else {
            return Err(WrongAnswer::Malformed);
        };
        self.payloads.stamp_of(self.list.id1, &bytes[data.clone()]).ok_or(WrongAnswer::Payload)?;
        let state = state_of(counted)?;
        let links = answers.links_of(range);
        let is_intact = |link: &crate::op::Link| {
            &bytes[link.data.clone()] == self.payloads.link(self.list.id1, link.position)
        };
        if state != state_of(range)? {
            return Err(WrongAnswer::TwoStates);
        }
        if state.1 < self.liked || links.len() as u64 != SHOWN {
            return Err(WrongAnswer::Count);
        }
        if !links.is_sorted_by(|newer, older| newer.position > older.position) {
            return Err(WrongAnswer::Order);
        }
        if !links.iter().all(is_intact) {
            return Err(WrongAnswer::Payload);
        }
        Ok(state)
    }

    pub fn acknowledge(&self, now: Duration, version: u64) {
        let mut acknowledged = self.acknowledged.write().expect("nothing panics while holding it");
        if acknowledged.last().is_none_or(|last| last.1 < version) {
            acknowledged.push((now, version));
        }
    }

    /// How long a newer like had been acknowledged when a read that saw `version` was sent.
    pub fn staleness(&self, version: u64, sent: Duration) -> Duration {
        let acknowledged = self.acknowledged.read().expect("nothing panics while holding it");
        let first_missed = acknowledged.get(acknowledged.partition_point(|like| like.1 <= version));
        first_missed.map_or(Duration::ZERO, |like| sent.saturating_sub(like.0))
    }
}

fn viewer(number: u64) -> Id {
    Id::created_by_run(Kind::User, number)
}

fn state_of(answer: &Answer) -> Result<(u64, u64), WrongAnswer> {
    if let Answer::List { version, count, .. } = *answer {
        Ok((version, count))
    } else {
        Err(WrongAnswer::Malformed)
    }
}
