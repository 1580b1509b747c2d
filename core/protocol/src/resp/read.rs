//! The grammar of reads.

use liana_model::list::LinkPosition;
use liana_model::query::Query;
use liana_model::token::Token;
use liana_model::{Key, Millis};

use super::arguments::{Arguments, Keyword, Parsed, Priority, set_once, unexpected};
use super::error::invalid;

const MAX_ITEMS: usize = 1000;

#[derive(Debug, Default)]
pub struct ReadRequest {
    pub items: Vec<(Key, Query)>,
    /// `READ` answers with an array, even of one.
    pub as_array: bool,
    pub freshness: Freshness,
    pub priority: Option<Priority>,
}

/// How fresh the answers must be.
#[derive(Debug, Default)]
pub struct Freshness {
    pub session: Option<Token>,
    pub max_age: Option<Millis>,
    pub fresh: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    Batch,
    Object,
    Count,
    Range,
    TimeRange,
    Page,
    OneLink,
    ManyLinks,
}

impl Form {
    #[inline]
    pub fn of_command(name: &[u8]) -> Option<Form> {
        Some(match name {
            b"READ" => Form::Batch,
            b"OBJ.GET" => Form::Object,
            b"LINK.COUNT" => Form::Count,
            b"LINK.RANGE" => Form::Range,
            b"LINK.TIMERANGE" => Form::TimeRange,
            b"LINK.PAGE" => Form::Page,
            b"LINK.GET" => Form::ManyLinks,
            _ => return None,
        })
    }

    #[inline]
    fn of_item(word: &[u8]) -> Option<Form> {
        let is = |name: &str| word.eq_ignore_ascii_case(name.as_bytes());
        match word.len() {
            3 if is("OBJ") => Some(Form::Object),
            4 if is("LINK") => Some(Form::OneLink),
            4 if is("PAGE") => Some(Form::Page),
            5 if is("RANGE") => Some(Form::Range),
            5 if is("COUNT") => Some(Form::Count),
            9 if is("TIMERANGE") => Some(Form::TimeRange),
            _ => None,
        }
    }
}

impl ReadRequest {
    #[inline]
    pub(super) fn parse(&mut self, form: Form, arguments: &mut Arguments) -> Parsed<()> {
        self.items.clear();
        self.as_array = form == Form::Batch;
        if self.as_array {
            while let Some(form) = arguments.words.first().and_then(|word| Form::of_item(word)) {
                arguments.next();
                self.items.push(item(form, arguments)?);
            }
        } else {
            self.items.push(item(form, arguments)?);
        }
        self.options(arguments)?;
        match self.items.len() {
            1..=MAX_ITEMS => Ok(()),
            _ => Err(invalid(format!("READ takes 1 to {MAX_ITEMS} items"))),
        }
    }

    #[inline]
    fn options(&mut self, arguments: &mut Arguments) -> Parsed<()> {
        let (Freshness { session, max_age, .. }, mut fresh) = (&mut self.freshness, None);
        (*session, *max_age, self.priority) = (None, None, None);
        while let Some(word) = arguments.next() {
            match Keyword::new(word).as_bytes() {
                b"SESSION" => set_once(session, arguments.token()?, word)?,
                b"MAXAGE" => set_once(max_age, arguments.number("the age")?, word)?,
                b"FRESH" => set_once(&mut fresh, (), word)?,
                b"PRIORITY" => set_once(&mut self.priority, arguments.priority()?, word)?,
                _ => return Err(unexpected(word)),
            }
        }
        self.freshness.fresh = fresh.is_some();
        Ok(())
    }
}

#[inline(always)]
fn item(form: Form, arguments: &mut Arguments) -> Parsed<(Key, Query)> {
    let id = arguments.number("the id")?;
    if form == Form::Object {
        return Ok((Key::object(id), Query::Object));
    }
    let key = Key::list(id, arguments.link_type()?.id);
    let query = match form {
        Form::Range => Query::Range { offset: arguments.number("the offset")?, limit: arguments.limit()? },
        Form::TimeRange => {
            let position = LinkPosition::above(arguments.number("the high time")?);
            Query::After { position, low: arguments.number("the low time")?, limit: arguments.limit()? }
        }
        Form::Page => {
            let position =
                LinkPosition { time: arguments.number("the time")?, id2: arguments.number("id2")? };
            Query::After { position, low: 0, limit: arguments.limit()? }
        }
        Form::OneLink => Query::ByIds(smallvec::smallvec![arguments.number("id2")?]),
        Form::ManyLinks => many_links(arguments)?,
        Form::Count | Form::Object | Form::Batch => Query::Count,
    };
    Ok((key, query))
}

fn many_links(arguments: &mut Arguments) -> Parsed<Query> {
    let mut ids = vec![arguments.number("id2")?];
    while arguments.words.first().is_some_and(|word| !word.first().is_some_and(u8::is_ascii_alphabetic)) {
        ids.push(arguments.number("id2")?);
    }
    match ids.len() {
        ..=MAX_ITEMS => Ok(Query::by_ids(ids)),
        _ => Err(invalid(format!("LINK.GET takes at most {MAX_ITEMS} ids"))),
    }
}
