mod stream_policy;
mod unsubscribe_policy;
mod unsubscriber;

pub(crate) use stream_policy::ActiveShards;
pub use stream_policy::StreamPolicy;
pub use unsubscribe_policy::UnsubscribePolicy;
pub(crate) use unsubscriber::Unsubscriber;
