//! The grammar of writes.

use std::mem::take;

use bytes::Bytes;
use liana_model::block::{Block, BlockWrite};
use liana_model::catalog::LinkType;
use liana_model::command::{Expected, Fence, LinkEdit, ObjectEdit, Operation, Replacement};
use liana_model::list::LinkPosition;
use liana_model::list::{Link, MAX_KEEP};
use liana_model::once::{Once, secure_hash};
use liana_model::purge::PurgeTarget;
use liana_model::token::Token;
use liana_model::{Id, Millis, RegionId, TypeId, json, object};
use xxhash_rust::xxh3::xxh3_128;

use super::arguments::{Arguments, Keyword, Parsed, Priority, set_once, unexpected};
use super::error::{invalid, quoted};

pub(crate) const MAX_PATCH: usize = 2 * object::MAX_DATA;
const MAX_ONCE_KEY: usize = 64;
use super::admin;

/// A parsed command that goes through a shard's log.
#[derive(Debug)]
pub struct WriteRequest {
    /// What to write.
    pub operation: Operation,
    /// The `HOME` or `NEAR` option of `OBJ.ADD` or `OBJ.NEWID`.
    pub place: Option<ObjectPlacement>,
    /// The digest of the `ONCE` key and of the command, if there is such a key.
    pub once: Option<Once>,
    /// The `SESSION` option, whose writes the reply's token must also cover.
    pub session: Option<Token>,
    /// The `PRIORITY` option.
    pub priority: Option<Priority>,
    /// The `TIMEOUT` option: for how long after its arrival the client waits.
    pub timeout: Option<Millis>,
    /// The `FENCE` option.
    pub fence: Option<Fence>,
    /// The argument of `WATCHED`.
    pub watch: Option<u64>,
    /// The `ISOLATED` option.
    pub isolates: bool,
    /// The request is a whole `MULTI`, so its reply is an array of replies.
    pub is_exec: bool,
}

impl WriteRequest {
    /// Whether the write means nothing outside a block.
    pub fn needs_block(&self) -> bool {
        matches!(
            self.operation,
            Operation::Link { edit: LinkEdit::Check { .. }, .. }
                | Operation::Object { edit: ObjectEdit::Check(_), .. }
        )
    }

    /// Must be called for a write outside `MULTI`. One with a `LIMIT` is made as an isolated block of one.
    #[inline]
    pub fn isolate_if_limited(&mut self) {
        if let Operation::Link { id1, kind, id2, edit: ref edit @ LinkEdit::AddLimited { .. } } =
            self.operation
        {
            self.operation =
                Operation::Isolated(Block(vec![BlockWrite::Link { id1, kind, id2, edit: edit.clone() }]));
        }
    }
}

/// Where `OBJ.ADD` should put the object.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub enum ObjectPlacement {
    /// On any shard whose home is this region.
    Home(RegionId),
    /// On the same shard as this id.
    Near(Id),
}

/// Returns `None` if the command is not a write.
pub(super) fn parse(name: &[u8], arguments: &mut Arguments) -> Parsed<Option<WriteRequest>> {
    let operation = match name {
        b"OBJ.ADD" => {
            Operation::Add { kind: arguments.name("the type")?.into(), data: object_data(arguments)? }
        }
        b"OBJ.NEWID" => Operation::NewId,
        b"OBJ.PUT" | b"OBJ.UPDATE" | b"OBJ.MERGE" | b"OBJ.DEL" | b"OBJ.CHECK" => {
            object_write(name, arguments)?
        }
        b"LINK.ADD" | b"LINK.DEL" | b"LINK.RETYPE" | b"LINK.INCR" | b"LINK.CHECK" => {
            link_write(name, arguments)?
        }
        b"OBJ.PURGE" => Operation::Purge(PurgeTarget { id: arguments.number("the id")?, kind: None }),
        b"LINK.CLEAR" => Operation::Purge(PurgeTarget {
            id: arguments.number("id1")?,
            kind: Some(arguments.link_type()?.id),
        }),
        b"LINK.REPLACE" => replacement(arguments)?,
        b"LINK.DEFINE" => definition(arguments)?,
        b"SHARD.READVIEW" | b"OUTBOX.DRAIN" | b"SHARD.RESERVE" | b"SHARD.ARRIVED" | b"SHARD.PAUSE"
        | b"SHARD.FENCE" | b"SHARD.WATCH" | b"SHARD.OPENCUT" | b"SHARD.READCUT" | b"SHARD.HISTORY"
        | b"SHARD.SETTLE" => admin::admin_command(name, arguments)?,
        b"SHARD.LOAD" => admin::load(arguments)?,
        b"CONFIG.SET" => admin::reconfigure(arguments)?,
        _ => return Ok(None),
    };
    with_options(operation, arguments).map(Some)
}

/// Takes all of the command's words, since it has none of the other writes' options.
fn definition(arguments: &mut Arguments) -> Parsed<Operation> {
    let name = arguments.name("the link type")?.into();
    let (mut inverse, mut number) = (None, None);
    while let Some(word) = arguments.next() {
        match Keyword::new(word).as_bytes() {
            b"INVERSE" => set_once(&mut inverse, arguments.name("the inverse type")?.into(), word)?,
            b"NUMBER" => set_once(&mut number, arguments.number("the type's number")?, word)?,
            _ => return Err(unexpected(word)),
        }
    }
    match number.map(TypeId::try_from) {
        None => Ok(Operation::Define { name, inverse }),
        Some(Ok(number)) => Ok(Operation::DefineLost { name, inverse, number }),
        Some(Err(_)) => Err(invalid(format!("a type's number is at most {}", TypeId::MAX))),
    }
}

fn replacement(arguments: &mut Arguments) -> Parsed<Operation> {
    let (id1, kind) = (arguments.number("id1")?, arguments.link_type()?);
    if kind.inverse.is_some() {
        return Err(invalid("LINK.REPLACE needs a link type without an inverse"));
    }
    let mut links = Vec::new();
    for _ in 0..arguments.number("the number of links")? {
        let (id2, time) = (arguments.number("id2")?, arguments.number("the time")?);
        links.push((LinkPosition { time, id2 }, arguments.data("the data", Link::MAX_DATA)?));
    }
    links.sort_unstable_by_key(|(position, _)| *position);
    let replacement = Replacement { id1, kind: kind.id, links };
    replacement.check().map_err(invalid)?;
    Ok(Operation::Replace(replacement))
}

fn object_data(arguments: &mut Arguments) -> Parsed<Bytes> {
    arguments.data("the data", object::MAX_DATA)
}

fn object_write(name: &[u8], arguments: &mut Arguments) -> Parsed<Operation> {
    let id = arguments.number("the id")?;
    let edit = match name {
        b"OBJ.PUT" => {
            let kind = arguments.name("the type")?.into();
            ObjectEdit::Put { kind, data: object_data(arguments)?, keep_type: false }
        }
        b"OBJ.UPDATE" => ObjectEdit::Update(object_data(arguments)?),
        b"OBJ.MERGE" => match arguments.data("the patch", MAX_PATCH)? {
            patch if json::is_json(&patch) => ObjectEdit::Merge(patch),
            _ => return Err(invalid(json::MergeError::Patch.to_string())),
        },
        b"OBJ.CHECK" => ObjectEdit::Check(expected(arguments)?),
        _ => ObjectEdit::Delete,
    };
    Ok(Operation::Object { id, if_version: None, edit })
}

fn expected(arguments: &mut Arguments) -> Parsed<Expected> {
    let word = arguments.word("EXISTS, ABSENT or VERSION")?;
    match Keyword::new(word).as_bytes() {
        b"EXISTS" => Ok(Expected::Exists),
        b"ABSENT" => Ok(Expected::Version(0)),
        b"VERSION" => arguments.number("the version").map(Expected::Version),
        _ => Err(invalid(format!("expected EXISTS, ABSENT or VERSION, not {}", quoted(word)))),
    }
}

fn link_write(name: &[u8], arguments: &mut Arguments) -> Parsed<Operation> {
    let id1 = arguments.number("id1")?;
    let kind = arguments.link_type()?;
    let id2 = arguments.number("id2")?;
    let edit = match name {
        b"LINK.ADD" => LinkEdit::Add { time: None, data: Bytes::new() },
        b"LINK.DEL" => LinkEdit::Delete,
        b"LINK.INCR" if kind.inverse.is_some() => {
            return Err(invalid("LINK.INCR needs a link type without an inverse"));
        }
        b"LINK.INCR" => LinkEdit::Increment(delta(arguments)?),
        b"LINK.CHECK" => {
            let word = arguments.word("EXISTS or ABSENT")?;
            match Keyword::new(word).as_bytes() {
                b"EXISTS" => LinkEdit::Check { exists: true },
                b"ABSENT" => LinkEdit::Check { exists: false },
                _ => return Err(invalid(format!("expected EXISTS or ABSENT, not {}", quoted(word)))),
            }
        }
        _ => {
            let new = arguments.link_type()?;
            check_retype(id1, kind, id2, new).map_err(invalid)?;
            LinkEdit::Retype(new)
        }
    };
    Ok(Operation::Link { id1, kind, id2, edit })
}

fn delta(arguments: &mut Arguments) -> Parsed<i64> {
    let word = arguments.word("the delta")?;
    let delta =
        str::from_utf8(word).ok().filter(|text| !text.starts_with('+')).and_then(|text| text.parse().ok());
    delta.ok_or_else(|| invalid(format!("the delta must be from -2^63 to 2^63-1, not {}", quoted(word))))
}

pub(crate) fn check_keep(kind: LinkType, keep: u64) -> Result<(), &'static str> {
    if kind.inverse.is_some() {
        Err("KEEP needs a link type without an inverse")
    } else if !(1..=MAX_KEEP).contains(&keep) {
        Err("KEEP must be from 1 to 10,000")
    } else {
        Ok(())
    }
}

pub(crate) fn check_retype(id1: Id, old: LinkType, id2: Id, new: LinkType) -> Result<(), &'static str> {
    if new.id == old.id {
        Err("the new type must differ from the old")
    } else if new.inverse.is_some() != old.inverse.is_some() {
        Err("both types must have an inverse, or neither")
    } else if id1 == id2 && old.inverse == Some(new.id) {
        Err("a link from an id to itself is already in the inverse list")
    } else {
        Ok(())
    }
}

/// The options that turn a write into another variant, because the fields of the plain one are frozen.
#[derive(Default)]
struct EditOptions {
    expected: Option<[u64; 2]>,
    if_absent: Option<()>,
    keep: Option<u64>,
    limit: Option<u64>,
    ttl: Option<u64>,
}

impl EditOptions {
    /// `option` is `word` in upper case.
    fn take_of_link(
        &mut self,
        option: &[u8],
        word: &[u8],
        kind: LinkType,
        arguments: &mut Arguments,
    ) -> Parsed<()> {
        match option {
            b"NX" => set_once(&mut self.if_absent, (), word),
            b"KEEP" => {
                let links = arguments.number("the number of links to keep")?;
                check_keep(kind, links).map_err(invalid)?;
                set_once(&mut self.keep, links, word)
            }
            b"LIMIT" => set_once(&mut self.limit, arguments.number("the limit")?, word),
            b"IFLINK" => set_once(&mut self.expected, link_digests(arguments)?, word),
            _ => Err(unexpected(word)),
        }
    }

    fn apply(self, operation: &mut Operation) -> Parsed<()> {
        let EditOptions { expected, if_absent, keep, limit, ttl } = self;
        match (ttl, &mut *operation) {
            (Some(0), _) => return Err(invalid("the TTL must be at least 1 ms")),
            (Some(ttl), Operation::Add { kind, data }) => {
                *operation = Operation::AddWithTtl { kind: take(kind), data: take(data), ttl }
            }
            (Some(ttl), Operation::Object { edit, .. }) => {
                if let ObjectEdit::Put { kind, data, keep_type } = edit {
                    *edit = ObjectEdit::PutWithTtl {
                        kind: take(kind),
                        data: take(data),
                        keep_type: *keep_type,
                        ttl,
                    };
                }
            }
            _ => {}
        }
        if let Operation::Link { edit, .. } = operation
            && let LinkEdit::Add { time, data } = edit
        {
            let (time, if_absent) = (*time, if_absent.is_some());
            match (expected, limit, if_absent || keep.is_some()) {
                (None, None, false) => {}
                (None, None, true) => *edit = LinkEdit::AddWith { time, data: take(data), if_absent, keep },
                (None, Some(0), _) => return Err(invalid("LIMIT must be at least 1")),
                (None, Some(_), _) if keep.is_some() => return Err(invalid("give one of LIMIT and KEEP")),
                (None, Some(limit), _) => {
                    *edit = LinkEdit::AddLimited { time, data: take(data), if_absent, limit }
                }
                (Some(expected), None, false) => *edit = LinkEdit::AddIf { time, data: take(data), expected },
                (Some(_), ..) => return Err(invalid("IFLINK goes with none of NX, KEEP and LIMIT")),
            }
        }
        Ok(())
    }
}

fn with_options(mut operation: Operation, arguments: &mut Arguments) -> Parsed<WriteRequest> {
    let (mut place, mut key, mut session) = (None, None, None);
    let (mut data_given, mut isolates) = (None, None);
    let (mut priority, mut timeout) = (None, None);
    let (mut fence, mut watch) = (None, None);
    let mut edit_options = EditOptions::default();
    while let Some(word) = arguments.next() {
        match (Keyword::new(word).as_bytes(), &mut operation) {
            (b"SESSION", _) => set_once(&mut session, arguments.token()?, word)?,
            (b"PRIORITY", _) => set_once(&mut priority, arguments.priority()?, word)?,
            (b"TIMEOUT", _) => set_once(&mut timeout, arguments.number("the timeout")?, word)?,
            (b"ONCE", _) => set_once(&mut key, arguments.word("the key")?, word)?,
            (b"ISOLATED", _) => set_once(&mut isolates, (), word)?,
            (b"WATCHED", _) => set_once(&mut watch, arguments.number("the watch")?, word)?,
            (b"FENCE", _) => set_once(&mut fence, admin::fence(arguments)?, word)?,
            (b"HOME" | b"NEAR", Operation::Add { .. } | Operation::NewId) if place.is_some() => {
                return Err(invalid("give one of HOME and NEAR, once"));
            }
            (b"HOME", Operation::Add { .. } | Operation::NewId) => {
                place = Some(ObjectPlacement::Home(region(arguments)?))
            }
            (b"NEAR", Operation::Add { .. } | Operation::NewId) => {
                place = Some(ObjectPlacement::Near(arguments.number("the id")?))
            }
            (b"IFVERSION", Operation::Object { if_version, edit, .. })
                if !matches!(edit, ObjectEdit::Check(_)) =>
            {
                set_once(if_version, arguments.number("the version")?, word)?;
            }
            (b"KEEPTYPE", Operation::Object { edit: ObjectEdit::Put { keep_type, .. }, .. })
                if !*keep_type =>
            {
                *keep_type = true;
            }
            (b"TTL", Operation::Add { .. } | Operation::Object { edit: ObjectEdit::Put { .. }, .. }) => {
                set_once(&mut edit_options.ttl, arguments.number("the TTL")?, word)?;
            }
            (option, Operation::Link { kind, edit: LinkEdit::Add { time, data }, .. }) => match option {
                b"TIME" => set_once(time, arguments.number("the time")?, word)?,
                b"DATA" => {
                    set_once(&mut data_given, (), word)?;
                    *data = arguments.data("the data", Link::MAX_DATA)?;
                }
                _ => edit_options.take_of_link(option, word, *kind, arguments)?,
            },
            _ => return Err(unexpected(word)),
        }
    }
    edit_options.apply(&mut operation)?;
    check_guards(&operation, fence.is_some(), watch.is_some())?;
    let format = operation.format();
    if format > arguments.topology.format() {
        return Err(not_in_config(format!("this write needs format {format}; see liana upgrade finalize")));
    }
    let once = key.map(|key| digest(key, &operation, place)).transpose()?;
    let isolates = isolates.is_some();
    Ok(WriteRequest {
        operation,
        place,
        once,
        session,
        priority,
        timeout,
        fence,
        watch,
        isolates,
        is_exec: false,
    })
}

/// Fails unless the write takes the options `FENCE` and `WATCHED`, if it has them.
fn check_guards(operation: &Operation, is_fenced: bool, is_watched: bool) -> Parsed<()> {
    if is_fenced && !operation.takes_fence() {
        return Err(invalid(
            "FENCE goes only with OBJ.PUT, OBJ.DEL, LINK.DEL or LINK.ADD, without IFLINK, NX, KEEP, LIMIT and TTL",
        ));
    }
    if is_watched && (is_fenced || !operation.takes_watch()) {
        return Err(invalid(
            "WATCHED goes only with OBJ.PUT, OBJ.DEL, LINK.DEL or LINK.ADD, without IFLINK, NX, KEEP, LIMIT and FENCE",
        ));
    }
    Ok(())
}

fn link_digests(arguments: &mut Arguments) -> Parsed<[u64; 2]> {
    Ok([arguments.number("the link's digest")?, arguments.number("the inverse's digest")?])
}

pub(super) fn region(arguments: &mut Arguments) -> Parsed<RegionId> {
    let word = arguments.word("the region")?;
    if arguments.unchecked_types.is_some() {
        return Ok(0);
    }
    let topology = arguments.topology;
    let regions = || Vec::from_iter(topology.present_regions().map(|(_, name)| name)).join(", ");
    topology
        .find_region(word)
        .ok_or_else(|| not_in_config(format!("{} is not one of the regions: {}", quoted(word), regions())))
}

fn not_in_config(message: String) -> super::ParseError {
    super::ParseError::NotInConfig(super::Code::Err.because(message))
}

/// Hashes the `ONCE` key and the parsed command, so that a retry has the same hash whatever its letter case and its
/// order of options.
fn digest(key: &[u8], operation: &Operation, place: Option<ObjectPlacement>) -> Parsed<Once> {
    if !(1..=MAX_ONCE_KEY).contains(&key.len()) {
        return Err(invalid(format!("a ONCE key is 1 to {MAX_ONCE_KEY} bytes")));
    }
    let bytes = postcard::to_stdvec(&(key, operation, place)).expect("an operation always encodes");
    Ok(Once { digest: xxh3_128(&bytes).to_le_bytes(), key_hash: Some(secure_hash(&(key, place))) })
}
