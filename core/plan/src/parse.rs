//! The grammar of a plan. Its items and options are parsed by the grammar of `READ`, with 0 in the place of a ref.

use liana_model::query::Query;
use liana_protocol::resp::{Code, ParseError, ReadParser, parse_number, quoted};
use smallvec::SmallVec;

use crate::{Form, MAX_IDS, MAX_ROUNDS, MAX_STEPS, Plan, Ref, Step};

/// No item has more words.
const LONGEST_ITEM: usize = 6;
/// Where an item's `id` or `id1` is among its words, and where the `id2` of `LINK` is.
const ID: usize = 1;
const ID2: usize = 3;

type Parsed<T> = Result<T, ParseError>;

impl Plan {
    /// Parses the words that follow the command's name.
    pub fn parse<'w>(words: &[&'w [u8]], parser: &mut ReadParser<'_, 'w>) -> Parsed<Plan> {
        let mut plan = Plan::default();
        plan.parse_from(words, parser).map(|()| plan)
    }

    /// The same, into this plan's memory. After an error the plan must not be run.
    pub fn parse_from<'w>(&mut self, mut words: &[&'w [u8]], parser: &mut ReadParser<'_, 'w>) -> Parsed<()> {
        self.steps.clear();
        while let Some(step) = take_step(&mut words, &mut self.steps, parser)? {
            require(self.steps.len() < MAX_STEPS, || format!("a plan has at most {MAX_STEPS} steps"))?;
            self.steps.push(step);
        }
        self.shows_versions = begins_with(words, b"VERSIONS");
        let words = &words[usize::from(self.shows_versions)..];
        self.options = parser.options(words)?;
        require(!self.steps.is_empty(), || "a plan has at least one step".into())
    }
}

/// Returns `None`, and takes nothing, unless a step is next.
fn take_step<'w>(
    words: &mut &[&'w [u8]],
    earlier: &mut [Step],
    parser: &mut ReadParser<'_, 'w>,
) -> Parsed<Option<Step>> {
    let is_quiet = begins_with(words, b"QUIET");
    let given = &words[usize::from(is_quiet)..];
    let is_merge = begins_with(given, b"MERGE");
    let plain = given.iter().take(LONGEST_ITEM).map(|&word| if is_ref(word) { b"0" } else { word });
    let mut plain = SmallVec::<[&[u8]; LONGEST_ITEM]>::from_iter(plain);
    if is_merge {
        plain[0] = b"PAGE";
    }
    // Without this, a ref in the place of a link type would be reported as the undefined type '0'.
    if let [keyword, _, link_type, ..] = given
        && is_ref(link_type)
        && !keyword.eq_ignore_ascii_case(b"OBJ")
    {
        return Err(misplaced(link_type));
    }
    let Some((key, query, length)) = parser.item(&plain)? else {
        return require(!is_quiet, || "QUIET must be followed by an item or by MERGE".into()).map(|()| None);
    };
    let mut form = Form::Plain;
    for (place, &word) in given[..length].iter().enumerate().filter(|(_, word)| is_ref(word)) {
        require(form.reference().is_none(), || "a step has at most one ref".into())?;
        form = match (place, &query) {
            (ID, _) if is_merge => Form::Merge(parse_ref(word, earlier)?),
            (ID, _) => Form::ForEach(parse_ref(word, earlier)?),
            (ID2, Query::ByIds(_)) => Form::LinksTo(parse_ref(word, earlier)?),
            _ => return Err(misplaced(word)),
        };
    }
    require(is_merge == matches!(form, Form::Merge(_)), || {
        "MERGE must be followed by a ref, such as @1".into()
    })?;
    let round = 1 + form.reference().map_or(0, |reference| earlier[reference.step].round);
    require(round <= MAX_ROUNDS, || format!("a plan has at most {MAX_ROUNDS} rounds"))?;
    *words = &given[length..];
    Ok(Some(Step { key, query, form, is_quiet, round, ids_needed: 0 }))
}

fn begins_with(words: &[&[u8]], keyword: &[u8]) -> bool {
    words.first().is_some_and(|it| it.eq_ignore_ascii_case(keyword))
}

fn is_ref(word: &[u8]) -> bool {
    word.first() == Some(&b'@')
}

/// Also tells the step that is referred to how many ids are needed of it.
fn parse_ref(word: &[u8], earlier: &mut [Step]) -> Parsed<Ref> {
    let number = |digits| parse_number(digits).map(|it| usize::try_from(it).unwrap_or(usize::MAX));
    let mut numbers = word[1..].split(|&byte| byte == b':').map(number);
    let (number, offset, count) = match [(); 4].map(|()| numbers.next()) {
        [Some(Some(number)), None, ..] => (number, 0, usize::MAX),
        [Some(Some(number)), Some(Some(offset)), Some(Some(count)), None] => (number, offset, count),
        _ => return Err(invalid(format!("a ref is @step or @step:offset:count, not {}", quoted(word)))),
    };
    require((1..=earlier.len()).contains(&number), || {
        format!("{} must refer to an earlier step, counting from 1", quoted(word))
    })?;
    let (reference, step) =
        (Ref { step: number - 1, offset, count: count.min(MAX_IDS + 1) }, &mut earlier[number - 1]);
    require(returns_links(&step.query), || {
        format!("{} refers to a step that returns no links", quoted(word))
    })?;
    step.ids_needed = step.ids_needed.max(offset.saturating_add(reference.count));
    Ok(reference)
}

pub fn returns_links(query: &Query) -> bool {
    match query {
        Query::Object | Query::Count | Query::Since { .. } => false,
        Query::Range { .. }
        | Query::After { .. }
        | Query::ByIds(_)
        | Query::FromEnd { .. }
        | Query::Before { .. } => true,
    }
}

fn misplaced(word: &[u8]) -> ParseError {
    invalid(format!("{} is misplaced: a ref may replace an id, an id1, or the id2 of LINK", quoted(word)))
}

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Parsed<()> {
    if holds { Ok(()) } else { Err(invalid(otherwise())) }
}

#[cold]
fn invalid(message: String) -> ParseError {
    ParseError::Invalid(Code::Err.because(message))
}
