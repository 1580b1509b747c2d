//! The reasons why a read gets no answer now, and what its client is told of each.

use liana_model::ShardId;
use liana_protocol::resp::{Code, Error};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    Wait(Wait),
    Refuse(Refusal),
}

/// What a read needs, and may yet get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// A watermark that meets the read's options.
    Watermark,
    /// The streams of the shards by which its token's [floor](super::lost_floors) is judged.
    Witnesses,
    /// A better stream, because the follower knows that it is too far behind.
    Stream,
    /// A bulk load that another shard has, or that the reader has been shown.
    Load,
    /// The shard has fallen back, perhaps to before what the reader has seen. It may need a state that was kept.
    NewerState,
    /// The source's answer, because another replica's cannot stand in for it.
    Source,
}

/// Why waiting would not help.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    ShardLost,
    /// The token covers a write that has been lost.
    TokenLost,
    /// The state may be older than one that the reader has written or seen.
    GoesBack,
}

impl From<Wait> for Denial {
    fn from(wait: Wait) -> Denial {
        Denial::Wait(wait)
    }
}

impl From<Refusal> for Denial {
    fn from(refusal: Refusal) -> Denial {
        Denial::Refuse(refusal)
    }
}

impl Denial {
    /// The error for a read that is refused, or that can wait no longer.
    #[cold]
    pub fn error(self, shard: ShardId) -> Error {
        let reason = match self {
            Denial::Wait(Wait::Watermark) => {
                format!("no copy of shard {shard} that is fresh enough can be reached; try again")
            }
            Denial::Wait(Wait::Witnesses) => {
                "the session token covers writes from before a restart, on shards that cannot be reached; try again".into()
            }
            Denial::Wait(Wait::Stream) => {
                let reason = format!("this follower is catching up with shard {shard}; try again later");
                return Code::Overloaded.because(reason);
            }
            Denial::Wait(Wait::Load) => {
                format!("shard {shard} is closed for a bulk load or a restore; try again later")
            }
            Denial::Wait(Wait::Source) => {
                format!("no copy of shard {shard} that has caught up can be reached; try again")
            }
            Denial::Wait(Wait::NewerState) | Denial::Refuse(Refusal::GoesBack) => format!(
                "shard {shard} has no current copy within reach, and this item was written or read at a newer version; try again"
            ),
            Denial::Refuse(Refusal::ShardLost) => format!(
                "shard {shard} is lost; an operator must run `liana recover`, or `liana bootstrap` if the cluster is new"
            ),
            Denial::Refuse(Refusal::TokenLost) => format!(
                "the session token covers a write that has been lost, as when old disks are restored, so it cannot read shard {shard}; start a new session"
            ),
        };
        Code::Unavailable.because(reason)
    }
}
