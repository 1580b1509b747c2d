//! One attempt at a command, which is hedged at a second follower if the first follower is late.

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Either, select};
use redis::Value;

use super::discovery::Region;
use super::follower::{Limit, new_number};
use super::{Command, ConnectionKind, Pool, Target, Unanswered};
use crate::error::Result;

/// A successful reply, and where it came from.
pub struct Answer {
    pub reply: Value,
    /// The [`number`](super::follower::Follower::number) of the follower's connection that gave it.
    pub follower: u64,
}

#[derive(Clone, Copy)]
pub struct Attempt<'a> {
    pub pool: &'a Pool,
    pub region: &'a Region,
    pub connection_kind: ConnectionKind,
    pub target: Target,
    pub command: Command<'a>,
    pub timeout: Duration,
    pub session: Option<&'a Unanswered>,
}

impl<'a> Attempt<'a> {
    /// Returns the first answer from either follower. If both fail, it returns the first follower's error.
    pub async fn send_to(self, chosen: usize) -> Result<Answer> {
        let follower = &self.region.followers[chosen];
        let number = follower.number(self.connection_kind);
        let limit = Limit {
            timeout: self.timeout,
            deadline: self.target.deadline,
            is_callers: true,
            session: self.session,
        };
        let sent = follower.send(self.connection_kind, self.command, limit);
        // If the connection has been replaced meanwhile, either may have answered.
        let answered_by =
            || if follower.number(self.connection_kind) == number { number } else { new_number() };
        let mut original = pin!(sent.map(|reply| Ok(Answer { reply: reply?, follower: answered_by() })));
        if self.target.items == 0 || self.connection_kind != ConnectionKind::Reads {
            return original.await;
        }
        let second = match select(&mut original, pin!(self.await_second_follower(chosen))).await {
            Either::Left((outcome, _)) => return outcome,
            Either::Right((second, _)) => second,
        };
        match select(original, self.hedge_at(second)).await {
            Either::Left((Ok(answer), _)) | Either::Right((Ok(answer), _)) => Ok(answer),
            Either::Left((Err(error), hedge)) => hedge.await.or(Err(error)),
            Either::Right((Err(_), original)) => original.await,
        }
    }

    /// Returns once the first follower is late, another is healthy, and the budget allows a hedge.
    async fn await_second_follower(self, first: usize) -> usize {
        self.pool.read_began.notify_one();
        loop {
            self.region.followers[first].activity.hedge_due.notified().await;
            let second = self.region.choose(self.target, &[first]);
            let is_usable = second != first && self.region.followers[second].is_healthy();
            let mut reads = self.pool.reads();
            if is_usable && reads.budget.try_hedge(self.target.items) {
                reads.counts.hedged += self.target.items as u64;
                return second;
            }
        }
    }

    /// A hedge may itself be hedged, and that recursion needs a boxed future.
    fn hedge_at(self, second: usize) -> BoxFuture<'a, Result<Answer>> {
        Box::pin(self.send_to(second))
    }
}
