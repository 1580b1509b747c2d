//! What a replica must see before its [departure](super::departure).

/// What a replica has lately seen of the group that would outlive it.
#[derive(Default)]
pub struct Successors {
    /// The replica was current on the last tick, so a majority of the voters had all that it has applied.
    pub(super) are_committing: bool,
    /// For how many more ticks a holder's answer counts.
    pub(super) answer_ticks: usize,
}
