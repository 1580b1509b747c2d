//! Conditional writes of links, which keep a tool from overwriting what a client has written since the tool looked.

/// The flag that lets a tool do without conditions.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct ConditionArgs {
    /// Nothing else is writing these links, so the writes need no conditions
    #[arg(long)]
    no_other_writers: bool,
}

impl ConditionArgs {
    /// Whether the writes must have conditions.
    pub fn are_needed(self) -> bool {
        !self.no_other_writers
    }
}
