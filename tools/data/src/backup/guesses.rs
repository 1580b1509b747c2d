//! What the changes of format 11 cannot tell about a moment. A restore and an undo refuse to guess it, unless they are asked to.

use std::fmt;

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use liana_model::catalog::Catalog;

use super::records::{Item, describe};
use super::time::Time;

/// The flag that allows guesses.
#[derive(Clone, Copy, clap::Args)]
pub struct InexactArgs {
    /// Go on although an old backup does not show how long some objects had left, or whether a purge spared some links
    #[arg(long)]
    inexact: bool,
}

/// An item whose state at the moment is not certain.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Guess {
    pub item: Item,
    /// The doubt about this item arose after this time.
    pub after: Time,
    /// It has probably ended by this time.
    pub until: Time,
}

/// A summary of many guesses.
#[derive(Default)]
pub struct Guesses {
    /// For objects and for links: how many there are, and the name of one.
    kinds: [(u64, String); 2],
    /// The earliest [`Guess::after`], and the latest [`Guess::until`].
    pub span: Option<(Time, Time)>,
}

impl InexactArgs {
    pub fn allows_guesses(self) -> bool {
        self.inexact
    }

    /// Fails if there are guesses that have not been asked for, and otherwise warns of them.
    pub fn check(self, guesses: &Guesses, time: Time, remedy: &str) -> Result<()> {
        if guesses.span.is_some() {
            let doubt = format!("the backup does not show exactly how the graph was at {time}: {guesses}");
            ensure!(self.inexact, "{doubt}. {remedy}, or add --inexact to guess");
            eprintln!("warning: {doubt}");
        }
        Ok(())
    }
}

impl Guesses {
    pub fn add(&mut self, Guess { item, after, until }: Guess, catalog: &Catalog) {
        let (count, example) = &mut self.kinds[usize::from(!item.0.is_object())];
        if *count == 0 {
            *example = describe(item, catalog).to_string();
        }
        *count += 1;
        self.span = Some(self.span.map_or((after, until), |span| (span.0.min(after), span.1.max(until))));
    }
}

impl fmt::Display for Guesses {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let doubts = [
            (
                "objects",
                "may have had less time left, since a pause of the backup cannot be told from a jump of the clock",
            ),
            ("links", "may or may not have outlived a purge that was under way"),
        ];
        let phrases = self.kinds.iter().zip(doubts).filter(|((count, _), _)| *count > 0).map(
            |((count, example), (kind, doubt))| {
                format!("{} of the {kind}, such as {example}, {doubt}", HumanCount(*count))
            },
        );
        formatter.write_str(&Vec::from_iter(phrases).join("; and "))
    }
}
