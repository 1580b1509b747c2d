//! Parses a command as far as that is possible outside a cluster, for a proxy.
//!
//! A proxy has neither the catalog, the cluster config nor the key of the tokens. It runs the followers' grammar, which then
//! accepts any link type, region and token, and leaves those for a follower to check.

use std::sync::LazyLock;

use liana_model::catalog::Catalog;
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::query::Query;
use liana_model::token_keys::TokenKeys;
use smallvec::{SmallVec, smallvec};

use super::arguments::Arguments;
use super::{Access, COMMANDS, CommandId, Error, ParseError, ReadRequest, Request};

/// What stands in for the cluster. It has the newest format, so no write is refused as too new.
pub(super) static NO_CLUSTER: LazyLock<(Catalog, Topology, TokenKeys)> = LazyLock::new(|| {
    let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region));
    (Catalog::default(), topology.expect("that is a valid cluster"), TokenKeys::default())
});

/// Some of a command's words.
type Words<'a, 'w> = &'a [&'w [u8]];

/// A command that a follower may accept.
#[derive(Debug, Default)]
pub struct Outline<'w> {
    /// A read, a write to the graph, or a command about the connection. Its link types, regions and tokens are
    /// placeholders. `None` stands for any other command, of which only a follower can make sense.
    pub request: Option<Request<'w>>,
    /// The names of the request's link types.
    pub link_types: SmallVec<[&'w [u8]; 4]>,
}

impl Access {
    /// The least role that may send this command, so that another protocol can demand the same for its equivalent.
    ///
    /// # Panics
    /// If the text is not a valid command.
    pub fn needed_for(command: &str) -> Access {
        let words = Vec::from_iter(command.split(' ').map(str::as_bytes));
        let ((catalog, topology, token_keys), mut link_types) = (&*NO_CLUSTER, SmallVec::new());
        let arguments = Arguments {
            words: &words[..],
            catalog,
            topology,
            token_keys,
            unchecked_types: Some(&mut link_types),
        };
        let request = Request::from_arguments(arguments, &mut ReadRequest::default());
        request.unwrap_or_else(|_| panic!("`{command}` is not a valid command")).access()
    }
}

impl<'w> Outline<'w> {
    /// Like [`Request::parse`]. A follower would refuse every command that this refuses.
    #[inline]
    pub fn parse(words: &[&'w [u8]], read: &mut ReadRequest) -> Result<Outline<'w>, Error> {
        let command = CommandId::of(words[0]);
        if !command.is_read() && !matches!(flags_of(command), ["write" | "fast"]) {
            return Ok(Outline::default());
        }
        let (catalog, topology, token_keys) = &*NO_CLUSTER;
        let mut link_types = SmallVec::new();
        let arguments =
            Arguments { words, catalog, topology, token_keys, unchecked_types: Some(&mut link_types) };
        match Request::from_arguments(arguments, read) {
            Ok(Request::Write(write)) if write.operation.access().needs_admin() => Ok(Outline::default()),
            Ok(request) => Ok(Outline { request: Some(request), link_types }),
            Err(ParseError::Invalid(error) | ParseError::NotInConfig(error)) => Err(error),
            Err(ParseError::UndefinedType(_) | ParseError::NoTokenKey) => unreachable!("neither is checked"),
        }
    }

    /// Whether a client may send the command of this name before it has logged in.
    #[inline]
    pub fn may_precede_login(name: &[u8]) -> bool {
        ["AUTH", "HELLO", "QUIT"].iter().any(|allowed| name.eq_ignore_ascii_case(allowed.as_bytes()))
    }

    /// Whether the command of this name reads the change feed or scans, and so names no items.
    pub fn reads_shards(name: &[u8]) -> bool {
        let names = ["XREAD", "XRANGE", "XINFO", "OBJ.SCAN", "LINK.SCAN"];
        names.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes()))
    }

    /// The shard within which the command goes on, if it is a scan that has begun. It is for a follower to check the cursor.
    pub fn scanned_shard(words: &[&[u8]]) -> Option<liana_model::ShardId> {
        let is_scan = ["OBJ.SCAN", "LINK.SCAN"].iter().any(|it| words[0].eq_ignore_ascii_case(it.as_bytes()));
        super::type_scan::entered_shard(words.get(2).filter(|_| is_scan)?)
    }

    /// Whether the command of this name is known to leave the cluster as it is.
    pub fn changes_nothing(name: &[u8]) -> bool {
        matches!(flags_of(CommandId::of(name)), ["readonly" | "fast"])
    }

    /// Like [`Request::may_be_in_block_of_reads`], for the outline of the command of this name.
    pub fn may_be_in_block_of_reads(&self, name: &[u8]) -> bool {
        self.request.as_ref().map_or(Outline::changes_nothing(name), |it| it.may_be_in_block_of_reads(false))
    }
}

fn flags_of(command: CommandId) -> &'static [&'static str] {
    COMMANDS.get(command.index()).map_or(&[], |info| info.flags)
}

impl ReadRequest {
    /// Divides words that end with this request's options into those before them, and the options. It leaves out `UPTO`
    /// and `TIMEOUT`, of which each of a proxy's attempts has its own.
    #[inline]
    pub fn split_options<'a, 'w>(&self, words: Words<'a, 'w>) -> (Words<'a, 'w>, SmallVec<[&'w [u8]; 8]>) {
        let (before, options) = words.split_at(words.len() - usize::from(self.option_words));
        let kept = options.iter().enumerate().filter(|(at, _)| self.attempt_words & (1 << at) == 0);
        (before, kept.map(|(_, word)| *word).collect())
    }

    /// Divides the words before the options into those of each item. The one item of a command other than `READ` has the
    /// command's name.
    #[inline]
    pub fn split_items<'a, 'w>(&self, words: Words<'a, 'w>) -> SmallVec<[Words<'a, 'w>; 8]> {
        if !self.as_array {
            return smallvec![words];
        }
        let mut rest = &words[1..];
        let items = self.items.iter().map(|(_, query)| {
            let length = match query {
                Query::Object => 2,
                Query::Count => 3,
                Query::ByIds(_) => 4,
                Query::Range { .. } | Query::FromEnd { .. } | Query::Since { .. } => 5,
                Query::After { .. } | Query::Before { .. } => 6,
            };
            rest.split_off(..length).expect("the item was parsed from these words")
        });
        items.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words(command: &str) -> Vec<&[u8]> {
        command.split(' ').map(str::as_bytes).collect()
    }

    #[test]
    fn a_writes_options_are_told_from_data_that_looks_like_them() {
        for (command, has_key, has_session) in [
            ("LINK.ADD 1 once 2 DATA ONCE SESSION ONCE", false, true),
            ("OBJ.PUT 1 session SESSION ONCE SESSION", true, false),
            ("LINK.RETYPE 1 likes 2 loves", false, false),
            ("OBJ.ADD post ONCE HOME mars", false, false),
        ] {
            let outline = Outline::parse(&words(command), &mut ReadRequest::default()).unwrap();
            let Some(Request::Write(write)) = outline.request else { panic!("{command}") };
            assert_eq!((write.once.is_some(), write.session.is_some()), (has_key, has_session), "{command}");
        }
    }

    #[test]
    fn a_read_is_divided_into_its_items_and_its_other_options() {
        let items = [
            "OBJ 1",
            "COUNT 2 upto",
            "RANGE 3 b 0 9",
            "TIMERANGE 4 c 9 0 1",
            "PAGE 5 d 9 0 1",
            "LINK 6 e 7",
            "REVRANGE 7 f 0 9",
            "REVPAGE 8 g 9 0 1",
            "SINCE 9 h 5 9",
        ];
        let command = format!("READ {} SESSION x upto 5 FRESH", items.join(" "));
        let (all, mut read) = (words(&command), ReadRequest::default());
        assert_eq!(Outline::parse(&all, &mut read).unwrap().link_types[..], words("upto b c d e f g h"));
        let (before, options) = read.split_options(&all);
        assert_eq!(read.split_items(before)[..], items.map(words));
        assert_eq!(options[..], words("SESSION x FRESH"));
    }

    #[test]
    fn a_type_or_a_token_is_not_taken_for_the_option_that_it_looks_like() {
        let keywords = ["upto", "timeout", "fresh", "session", "atomic"];
        for (kind, token) in keywords.into_iter().flat_map(|kind| keywords.map(|token| (kind, token))) {
            for item in [format!("READ COUNT 1 {kind}"), format!("LINK.COUNT 1 {kind}")] {
                let session = format!("SESSION {token}");
                let mut options = ["TIMEOUT 500", &session, "UPTO 1"];
                for _ in 0..options.len() {
                    options.rotate_left(1);
                    let command = format!("{item} {}", options.join(" "));
                    let (all, mut read) = (words(&command), ReadRequest::default());
                    Outline::parse(&all, &mut read).unwrap();
                    let (before, kept) = read.split_options(&all);
                    assert_eq!((before, &kept[..]), (&words(&item)[..], &words(&session)[..]), "{command}");
                }
            }
        }
    }
}
