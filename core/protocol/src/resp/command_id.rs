//! Numbers the commands, so that each can be counted in an array.

use super::cluster::COMMANDS;

/// A command's place in [`COMMANDS`], or the place after the last for a name that is no command. The reads come first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommandId(pub(super) u8);

impl CommandId {
    /// How many commands read items.
    pub const READS: usize = 11;
    /// `PLAN`, which is the last of those.
    pub const PLAN: CommandId = CommandId(Self::READS as u8 - 1);

    /// Every id.
    pub fn all() -> impl Iterator<Item = CommandId> {
        (0..=COMMANDS.len() as u8).map(CommandId)
    }

    /// Looks a name up, ignoring its case.
    pub fn of(name: &[u8]) -> CommandId {
        let found = COMMANDS.iter().position(|command| name.eq_ignore_ascii_case(command.name.as_bytes()));
        CommandId(found.unwrap_or(COMMANDS.len()) as u8)
    }

    /// The command's name in lower case, or `unknown`.
    pub fn name(self) -> &'static str {
        COMMANDS.get(self.index()).map_or("unknown", |command| command.name)
    }

    /// The id as an index.
    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// Whether the command reads items.
    #[inline]
    pub fn is_read(self) -> bool {
        self.index() < Self::READS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resp::read::ReadKind;

    #[test]
    fn a_parsed_read_has_the_same_id_as_its_name() {
        assert_eq!(CommandId::PLAN.name(), "plan");
        for id in CommandId::all().filter(|&id| id != CommandId::PLAN) {
            let kind = ReadKind::of_command(id.name().to_uppercase().as_bytes());
            assert_eq!(kind.map(ReadKind::command), id.is_read().then_some(id), "{}", id.name());
            assert_eq!(CommandId::of(id.name().as_bytes()), id);
        }
    }
}
