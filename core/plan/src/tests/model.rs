//! The definition of `PLAN`, carried out as literally as possible. It shares no code with the interpreter, or with `READ`.

use std::collections::HashSet;
use std::fmt;

use liana_model::Id;

use super::{Graph, TYPES, data_of, error_of, version_of};

#[derive(Clone, Copy, Debug)]
pub enum Place {
    Id(Id),
    /// A step's number, from 1, with any offset and count.
    Ref(usize, Option<(usize, usize)>),
}

#[derive(Clone, Copy, Debug)]
pub enum Item {
    Object,
    Count,
    Range { offset: usize, limit: usize },
    TimeRange { high: u64, low: u64, limit: usize },
    Page { time: u64, id2: Id, limit: usize },
    RevRange { offset: usize, limit: usize },
    RevPage { time: u64, id2: Id, limit: usize },
    Link(Place),
    Merge { time: u64, id2: Id, limit: usize },
}

#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub is_quiet: bool,
    pub id: Place,
    pub link_type: usize,
    pub item: Item,
}

#[derive(Clone, Default)]
struct Element {
    text: String,
    id2s: Vec<Id>,
    first_error: Option<String>,
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Place::Id(id) => write!(out, "{id}"),
            Place::Ref(step, None) => write!(out, "@{step}"),
            Place::Ref(step, Some((offset, count))) => write!(out, "@{step}:{offset}:{count}"),
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let list = format!("{} {}", self.id, TYPES[self.link_type]);
        out.write_str(if self.is_quiet { "QUIET " } else { "" })?;
        match self.item {
            Item::Object => write!(out, "OBJ {}", self.id),
            Item::Count => write!(out, "COUNT {list}"),
            Item::Range { offset, limit } => write!(out, "RANGE {list} {offset} {limit}"),
            Item::TimeRange { high, low, limit } => write!(out, "TIMERANGE {list} {high} {low} {limit}"),
            Item::Page { time, id2, limit } => write!(out, "PAGE {list} {time} {id2} {limit}"),
            Item::RevRange { offset, limit } => write!(out, "REVRANGE {list} {offset} {limit}"),
            Item::RevPage { time, id2, limit } => write!(out, "REVPAGE {list} {time} {id2} {limit}"),
            Item::Link(id2) => write!(out, "LINK {list} {id2}"),
            Item::Merge { time, id2, limit } => write!(out, "MERGE {list} {time} {id2} {limit}"),
        }
    }
}

impl Step {
    fn reference(&self) -> Option<(usize, Option<(usize, usize)>)> {
        match (self.id, self.item) {
            (Place::Ref(step, part), _) | (_, Item::Link(Place::Ref(step, part))) => Some((step - 1, part)),
            _ => None,
        }
    }
}

pub fn round_of(steps: &[Step], number: usize) -> usize {
    1 + steps[number].reference().map_or(0, |(step, _)| round_of(steps, step))
}

/// The reply in RESP3, and the ids that each round reads.
pub fn run(steps: &[Step], graph: &Graph) -> (String, Vec<Vec<Id>>) {
    let (mut elements, mut rounds) = (vec![Element::default(); steps.len()], Vec::<Vec<Id>>::new());
    for round in 1..=steps.len() {
        rounds.push(Vec::new());
        for number in (0..steps.len()).filter(|&number| round_of(steps, number) == round) {
            let element = run_step(&steps[number], &elements, graph, &mut rounds).unwrap_or_else(failed);
            let quiet = element.first_error.clone().unwrap_or("_\r\n".into());
            elements[number] =
                if steps[number].is_quiet { Element { text: quiet, ..element } } else { element };
        }
    }
    rounds.retain(|ids| !ids.is_empty());
    (array(elements.into_iter().map(|it| it.text)), rounds)
}

fn run_step(
    step: &Step,
    earlier: &[Element],
    graph: &Graph,
    rounds: &mut [Vec<Id>],
) -> Result<Element, String> {
    let mut ids = Vec::new();
    if let Some((number, part)) = step.reference() {
        earlier[number].first_error.clone().map_or(Ok(()), Err)?;
        let (mut seen, (offset, count)) = (HashSet::new(), part.unwrap_or((0, usize::MAX)));
        ids.extend(earlier[number].id2s.iter().filter(|&&id| seen.insert(id)).skip(offset).take(count));
        if ids.len() > 1000 {
            return Err(
                "-ERR this step's ref has over 1000 ids; take a part of them with @step:offset:count\r\n"
                    .into(),
            );
        }
    }
    let read = if let Place::Id(id) = step.id { vec![id] } else { ids.clone() };
    if rounds.iter().map(Vec::len).sum::<usize>() + read.len() > 20_000 {
        return Err("-ERR this step would take the plan past 20000 items read\r\n".into());
    }
    rounds.last_mut().unwrap().extend(&read);
    if let Item::Merge { time, id2, limit } = step.item {
        return merge(&read, step.link_type, (time, id2), limit, graph);
    }
    let answers = Vec::from_iter(read.iter().map(|&id| answer(step, id, &ids, graph)));
    let pair = |(id, answer): (&Id, &Element)| format!("*2\r\n:{id}\r\n{}", answer.text);
    Ok(match step.id {
        Place::Id(_) => answers[0].clone(),
        Place::Ref(..) => Element {
            text: array(read.iter().zip(&answers).map(pair)),
            id2s: answers.iter().flat_map(|it| it.id2s.clone()).collect(),
            first_error: answers.iter().find_map(|it| it.first_error.clone()),
        },
    })
}

fn answer(step: &Step, id: Id, ids_of_ref: &[Id], graph: &Graph) -> Element {
    if graph.unavailable.contains(&id) {
        return failed(error_of(id));
    }
    let (all, version) = (graph.links(id, step.link_type), version_of(id));
    let plain = |text| Element { text, ..Element::default() };
    let first = |limit, is_wanted: &dyn Fn(u64, Id) -> bool| {
        Vec::from_iter(all.iter().copied().filter(|&(time, id2)| is_wanted(time, id2)).take(limit))
    };
    let links = match step.item {
        Item::Object if id % 2 == 1 => return plain("_\r\n".into()),
        Item::Object => return plain(format!("*3\r\n:{version}\r\n{}{}", bulk("thing"), bulk("body"))),
        Item::Count => return plain(format!("*2\r\n:{version}\r\n:{}\r\n", all.len())),
        Item::Range { offset, limit } => all.iter().copied().skip(offset).take(limit).collect(),
        Item::TimeRange { high, low, limit } => first(limit, &|time, _| (low..=high).contains(&time)),
        Item::Page { time, id2, limit } => first(limit, &|at, to| (at, to) < (time, id2)),
        Item::RevRange { offset, limit } => all.iter().copied().rev().skip(offset).take(limit).collect(),
        Item::RevPage { time, id2, limit } => {
            all.iter().copied().rev().filter(|&at| at > (time, id2)).take(limit).collect()
        }
        Item::Link(Place::Id(id2)) => first(1, &|_, to| to == id2),
        Item::Link(Place::Ref(..)) => first(usize::MAX, &|_, to| ids_of_ref.contains(&to)),
        Item::Merge { .. } => unreachable!(),
    };
    let shown =
        links.iter().map(|&(time, id2)| format!("*3\r\n:{id2}\r\n:{time}\r\n{}", bulk(&data_of(id, id2))));
    Element {
        text: format!("*3\r\n:{version}\r\n:{}\r\n{}", all.len(), array(shown)),
        id2s: links.iter().map(|link| link.1).collect(),
        first_error: None,
    }
}

fn merge(
    ids: &[Id],
    link_type: usize,
    after: (u64, Id),
    limit: usize,
    graph: &Graph,
) -> Result<Element, String> {
    ids.iter().find(|id| graph.unavailable.contains(id)).map_or(Ok(()), |&id| Err(error_of(id)))?;
    let mut seen = HashSet::new();
    let all = ids.iter().flat_map(|&id| graph.links(id, link_type).into_iter().map(move |link| (link, id)));
    let mut links = Vec::from_iter(all.filter(|&(link, _)| link < after && seen.insert(link)));
    links.sort_by(|a, b| b.cmp(a));
    links.truncate(limit);
    let shown = links.iter().map(|&((time, id2), id)| {
        format!("*5\r\n:{id}\r\n:{}\r\n:{id2}\r\n:{time}\r\n{}", version_of(id), bulk(&data_of(id, id2)))
    });
    Ok(Element { text: array(shown), id2s: links.iter().map(|it| it.0.1).collect(), first_error: None })
}

fn failed(error: String) -> Element {
    Element { text: error.clone(), id2s: Vec::new(), first_error: Some(error) }
}

fn array(elements: impl ExactSizeIterator<Item = String>) -> String {
    format!("*{}\r\n{}", elements.len(), String::from_iter(elements))
}

fn bulk(text: &str) -> String {
    format!("${}\r\n{text}\r\n", text.len())
}
