//! The commands that clients can send, and their encoding in RESP.

use liana_model::catalog::{LinkType, MAX_TYPES};
use liana_model::command::{Expected, LinkEdit, ObjectEdit, Operation};
use liana_model::purge::PurgeTarget;
use liana_model::{Id, Key, Millis, TypeId, Version};
use liana_protocol::resp::CommandBuilder;

use super::observations::User;

/// The names of the link types, in order of id. The types get these ids from the order of [`definitions`].
const NAMES: [&str; 5] = ["likes", "liked_by", "friend", "tag", "pin"];
/// A link type whose inverse is [`LIKED_BY`].
pub const LIKES: LinkType = LinkType { id: 1, inverse: Some(2) };
/// The inverse of [`LIKES`].
pub const LIKED_BY: LinkType = LinkType { id: 2, inverse: Some(1) };
/// A link type that is its own inverse.
pub const FRIEND: LinkType = LinkType { id: 3, inverse: Some(3) };
/// A link type with no inverse.
pub const TAG: LinkType = LinkType { id: 4, inverse: None };
/// A second link type with no inverse, so that a [`TAG`] link can be retyped.
pub const PIN: LinkType = LinkType { id: 5, inverse: None };
/// The first link type that is defined after a recovery of the catalog.
pub const NEW: LinkType = LinkType { id: MAX_TYPES + 1, inverse: None };

/// What a read asks about one item. The fields are the arguments of the RESP command.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "docs/reference/protocol.md describes each argument")]
pub enum ReadQuery {
    /// `OBJ.GET`
    Object,
    /// `LINK.COUNT`
    Count,
    /// `LINK.RANGE`
    Range { offset: u64, limit: u64 },
    /// `LINK.TIMERANGE`
    TimeRange { high: u64, low: u64, limit: u64 },
    /// `LINK.PAGE`
    Page { time: u64, id2: Id, limit: u64 },
    /// `LINK.REVRANGE`
    RevRange { offset: u64, limit: u64 },
    /// `LINK.REVPAGE`
    RevPage { time: u64, id2: Id, limit: u64 },
    /// `LINK.SINCE`
    Since { time: u64, max: u64 },
    /// `LINK.GET`. Inside a `READ` of several items, it may name only one id.
    Links(Vec<Id>),
}

/// The consistency options of a read. The default is a read without options.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Options {
    /// The user whose token is sent with `SESSION`.
    pub session: Option<User>,
    /// The argument of `MAXAGE`.
    pub max_age: Option<Millis>,
    /// Whether the read is `FRESH`.
    pub fresh: bool,
    /// The argument of `UPTO`.
    pub up_to: Option<Version>,
}

/// One read command. A single item is sent as its own command, and several items as one `READ`.
#[derive(Clone, Debug)]
pub struct Read {
    /// The items to read, each with its query.
    pub items: Vec<(Key, ReadQuery)>,
    /// The options, which apply to every item.
    pub options: Options,
}

/// The writes that give the link types their numbers back, after a recovery of the catalog has lost them.
pub fn lost_definitions() -> impl Iterator<Item = Operation> {
    [LIKES, FRIEND, TAG, PIN].into_iter().map(|kind| Operation::DefineLost {
        name: name(kind.id).into(),
        inverse: kind.inverse.map(|inverse| name(inverse).into()),
        number: kind.id,
    })
}

/// The writes that define the link types.
pub fn definitions() -> impl Iterator<Item = Operation> {
    let define = |kind: LinkType| Operation::Define {
        name: name(kind.id).into(),
        inverse: kind.inverse.map(|inverse| name(inverse).into()),
    };
    [LIKES, FRIEND, TAG, PIN].into_iter().map(define)
}

pub(super) fn name(kind: TypeId) -> &'static str {
    if kind == NEW.id { "new" } else { NAMES[usize::from(kind) - 1] }
}

impl Read {
    /// Reads a whole object or a whole list, with no options.
    pub fn whole(key: Key) -> Read {
        let query =
            if key.is_object() { ReadQuery::Object } else { ReadQuery::Range { offset: 0, limit: 10_000 } };
        Read { items: vec![(key, query)], options: Options::default() }
    }

    pub(super) fn words(&self, token: Option<&str>) -> CommandBuilder {
        let mut words = CommandBuilder::default();
        let alone = self.items.len() == 1;
        if !alone {
            words.data("READ");
        }
        for (key, query) in &self.items {
            query.words(*key, alone).iter().for_each(|word| _ = words.data(word));
        }
        self.options.add_words(token, &mut words);
        words
    }
}

impl ReadQuery {
    /// Whether a plan's later step may refer to this.
    pub fn returns_links(&self) -> bool {
        !matches!(self, ReadQuery::Object | ReadQuery::Count | ReadQuery::Since { .. })
    }

    /// The words of an item, or of a command if it is sent `alone`.
    pub(super) fn words(&self, key: Key, alone: bool) -> Vec<String> {
        let (command, item, numbers) = match *self {
            ReadQuery::Object => ("OBJ.GET", "OBJ", vec![]),
            ReadQuery::Count => ("LINK.COUNT", "COUNT", vec![]),
            ReadQuery::Range { offset, limit } => ("LINK.RANGE", "RANGE", vec![offset, limit]),
            ReadQuery::TimeRange { high, low, limit } => {
                ("LINK.TIMERANGE", "TIMERANGE", vec![high, low, limit])
            }
            ReadQuery::Page { time, id2, limit } => ("LINK.PAGE", "PAGE", vec![time, id2, limit]),
            ReadQuery::RevRange { offset, limit } => ("LINK.REVRANGE", "REVRANGE", vec![offset, limit]),
            ReadQuery::RevPage { time, id2, limit } => ("LINK.REVPAGE", "REVPAGE", vec![time, id2, limit]),
            ReadQuery::Since { time, max } => ("LINK.SINCE", "SINCE", vec![time, max]),
            ReadQuery::Links(ref ids) => ("LINK.GET", "LINK", ids.clone()),
        };
        let mut words = vec![if alone { command } else { item }.into(), key.id.to_string()];
        words.extend((!key.is_object()).then(|| name(key.kind).into()));
        words.extend(numbers.iter().map(u64::to_string));
        words
    }
}

impl Options {
    pub(super) fn add_words(&self, token: Option<&str>, words: &mut CommandBuilder) {
        words.option("SESSION", token).option("MAXAGE", self.max_age).option("UPTO", self.up_to);
        if self.fresh {
            words.data("FRESH");
        }
    }
}

pub(super) fn words_of_write(operation: &Operation) -> CommandBuilder {
    let mut words = CommandBuilder::default();
    match operation {
        Operation::Watched { .. } | Operation::Fenced { .. } => unreachable!("only the tools use fences"),
        Operation::Purge(PurgeTarget { id, kind: None }) => words.data("OBJ.PURGE").word(id),
        Operation::Purge(PurgeTarget { id, kind: Some(kind) }) => {
            words.data("LINK.CLEAR").word(id).data(name(*kind))
        }
        Operation::Replace(replacement) => {
            words
                .data("LINK.REPLACE")
                .word(replacement.id1)
                .data(name(replacement.kind))
                .word(replacement.links.len());
            for (position, data) in &replacement.links {
                words.word(position.id2).word(position.time).data(data);
            }
            &mut words
        }
        Operation::NewId => words.data("OBJ.NEWID"),
        Operation::Place(_) => unreachable!("only a follower makes a placement"),
        Operation::Block(_) | Operation::Isolated(_) => unreachable!("a block is several commands"),
        Operation::Add { kind, data } => words.data("OBJ.ADD").data(kind).data(data),
        Operation::AddWithTtl { kind, data, ttl } => {
            words.data("OBJ.ADD").data(kind).data(data).option("TTL", Some(ttl))
        }
        Operation::AdminCommand { .. } | Operation::Reconfigure { .. } | Operation::Load(_) => {
            unreachable!("the operator sends these as admin commands")
        }
        Operation::DefineLost { name, inverse, number } => words
            .data("LINK.DEFINE")
            .data(name)
            .option("INVERSE", inverse.as_ref())
            .data("NUMBER")
            .data(number.to_string()),
        Operation::Define { name, inverse } => {
            words.data("LINK.DEFINE").data(name).option("INVERSE", inverse.as_ref())
        }
        Operation::Object { id, if_version, edit } => match edit {
            ObjectEdit::Put { kind, data, .. } => words.data("OBJ.PUT").word(id).data(kind).data(data),
            ObjectEdit::PutWithTtl { kind, data, ttl, .. } => {
                words.data("OBJ.PUT").word(id).data(kind).data(data).option("TTL", Some(ttl))
            }
            ObjectEdit::Update(data) => words.data("OBJ.UPDATE").word(id).data(data),
            ObjectEdit::Merge(patch) => words.data("OBJ.MERGE").word(id).data(patch),
            ObjectEdit::Delete => words.data("OBJ.DEL").word(id),
            ObjectEdit::Check(Expected::Exists) => words.data("OBJ.CHECK").word(id).data("EXISTS"),
            ObjectEdit::Check(Expected::Version(version)) => {
                words.data("OBJ.CHECK").word(id).option("VERSION", Some(version))
            }
        }
        .option("IFVERSION", *if_version),
        Operation::Link { id1, kind, id2, edit } => add_link_edit(&mut words, (*id1, *kind, *id2), edit),
    };
    words
}

fn add_link_edit<'a>(
    words: &'a mut CommandBuilder,
    (id1, kind, id2): (Id, LinkType, Id),
    edit: &LinkEdit,
) -> &'a mut CommandBuilder {
    let command = match edit {
        LinkEdit::Add { .. }
        | LinkEdit::AddIf { .. }
        | LinkEdit::AddWith { .. }
        | LinkEdit::AddLimited { .. } => "LINK.ADD",
        LinkEdit::Increment(_) => "LINK.INCR",
        LinkEdit::Check { .. } => "LINK.CHECK",
        LinkEdit::Delete => "LINK.DEL",
        LinkEdit::Retype(_) => "LINK.RETYPE",
    };
    let words = words.data(command).word(id1).data(name(kind.id)).word(id2);
    match edit {
        LinkEdit::Add { time, data } => words.option("TIME", *time).data("DATA").data(data),
        LinkEdit::AddIf { .. } => unreachable!("only the tools add links conditionally"),
        LinkEdit::AddWith { time, data, if_absent, keep } => {
            let words = words.option("TIME", *time).option("KEEP", *keep).data("DATA").data(data);
            if *if_absent { words.data("NX") } else { words }
        }
        LinkEdit::AddLimited { time, data, if_absent, limit } => {
            let words = words.option("TIME", *time).option("LIMIT", Some(limit)).data("DATA").data(data);
            if *if_absent { words.data("NX") } else { words }
        }
        LinkEdit::Increment(delta) => words.data(delta.to_string()),
        LinkEdit::Check { exists } => words.data(if *exists { "EXISTS" } else { "ABSENT" }),
        LinkEdit::Delete => words,
        LinkEdit::Retype(new) => words.data(name(new.id)),
    }
}
