//! What clients can ask, and its words.

use liana_model::catalog::LinkType;
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::{Id, Key, Millis, TypeId};

use super::observations::User;
use super::resp::Words;

/// The link types, with the numbers that they get from being defined in the order of [`definitions`].
const NAMES: [&str; 5] = ["likes", "liked_by", "friend", "tag", "pin"];
pub const LIKES: LinkType = LinkType { id: 1, inverse: Some(2) };
pub const LIKED_BY: LinkType = LinkType { id: 2, inverse: Some(1) };
pub const FRIEND: LinkType = LinkType { id: 3, inverse: Some(3) };
pub const TAG: LinkType = LinkType { id: 4, inverse: None };
pub const PIN: LinkType = LinkType { id: 5, inverse: None };

#[derive(Clone, Debug)]
pub enum ReadQuery {
    Object,
    Count,
    Range {
        offset: u64,
        limit: u64,
    },
    TimeRange {
        high: u64,
        low: u64,
        limit: u64,
    },
    Page {
        time: u64,
        id2: Id,
        limit: u64,
    },
    /// Only a read of one item may ask for more than one.
    Links(Vec<Id>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Options {
    pub session: Option<User>,
    pub max_age: Option<Millis>,
    pub fresh: bool,
}

/// Several items go as one `READ`.
#[derive(Clone, Debug)]
pub struct Read {
    pub items: Vec<(Key, ReadQuery)>,
    pub options: Options,
}

pub fn definitions() -> impl Iterator<Item = Operation> {
    let define = |kind: LinkType| Operation::Define {
        name: name(kind.id).into(),
        inverse: kind.inverse.map(|inverse| name(inverse).into()),
    };
    [LIKES, FRIEND, TAG, PIN].into_iter().map(define)
}

fn name(kind: TypeId) -> &'static str {
    NAMES[usize::from(kind) - 1]
}

impl Read {
    /// Asks for all of an item, with no options.
    pub fn whole(key: Key) -> Read {
        let query =
            if key.is_object() { ReadQuery::Object } else { ReadQuery::Range { offset: 0, limit: 10_000 } };
        Read { items: vec![(key, query)], options: Options::default() }
    }

    pub(super) fn words(&self, token: Option<&str>) -> Words {
        let (mut words, alone) = (Words::default(), self.items.len() == 1);
        if !alone {
            words.data("READ");
        }
        for (key, query) in &self.items {
            let (command, item, numbers) = match *query {
                ReadQuery::Object => ("OBJ.GET", "OBJ", vec![]),
                ReadQuery::Count => ("LINK.COUNT", "COUNT", vec![]),
                ReadQuery::Range { offset, limit } => ("LINK.RANGE", "RANGE", vec![offset, limit]),
                ReadQuery::TimeRange { high, low, limit } => {
                    ("LINK.TIMERANGE", "TIMERANGE", vec![high, low, limit])
                }
                ReadQuery::Page { time, id2, limit } => ("LINK.PAGE", "PAGE", vec![time, id2, limit]),
                ReadQuery::Links(ref ids) => ("LINK.GET", "LINK", ids.clone()),
            };
            words.data(if alone { command } else { item }).word(key.id);
            if !key.is_object() {
                words.data(name(key.kind));
            }
            numbers.into_iter().for_each(|number| _ = words.word(number));
        }
        words.option("SESSION", token).option("MAXAGE", self.options.max_age);
        if self.options.fresh {
            words.data("FRESH");
        }
        words
    }
}

pub(super) fn words_of_write(operation: &Operation) -> Words {
    let mut words = Words::default();
    match operation {
        Operation::Add { kind, data } => words.data("OBJ.ADD").data(kind).data(data),
        Operation::AdminCommand { .. } | Operation::Reconfigure { .. } => {
            unreachable!("no simulated client asks for one")
        }
        Operation::Define { name, inverse } => {
            words.data("LINK.DEFINE").data(name).option("INVERSE", inverse.as_ref())
        }
        Operation::Object { id, if_version, edit } => match edit {
            ObjectEdit::Put { kind, data, .. } => words.data("OBJ.PUT").word(id).data(kind).data(data),
            ObjectEdit::Update(data) => words.data("OBJ.UPDATE").word(id).data(data),
            ObjectEdit::Merge(patch) => words.data("OBJ.MERGE").word(id).data(patch),
            ObjectEdit::Delete => words.data("OBJ.DEL").word(id),
        }
        .option("IFVERSION", *if_version),
        Operation::Link { id1, kind, id2, edit } => {
            let command = match edit {
                LinkEdit::Add { .. } => "LINK.ADD",
                LinkEdit::Delete => "LINK.DEL",
                LinkEdit::Retype(_) => "LINK.RETYPE",
            };
            let words = words.data(command).word(id1).data(name(kind.id)).word(id2);
            match edit {
                LinkEdit::Add { time, data } => words.option("TIME", *time).data("DATA").data(data),
                LinkEdit::Delete => words,
                LinkEdit::Retype(new) => words.data(name(new.id)),
            }
        }
    };
    words
}
