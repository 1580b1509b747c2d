//! The mapping file, which says how rows become objects and links.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use liana_data::KeyRegistry;
use liana_data::sql::IdSpace;
use serde::{Deserialize, Serialize};

/// A checked mapping file.
#[derive(Clone)]
pub struct Mapping {
    /// Names the replication slot, the publication and the checkpoint.
    pub name: String,
    pub rules: Vec<Rule>,
}

/// How each row of a table becomes one object or one link. Several rules may share a table.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Rule {
    pub table: String,
    /// The object type or the link type.
    pub kind: String,
    pub inverse: Option<String>,
    /// An object's id, or a link's id1 and id2.
    pub ids: Vec<IdColumn>,
    pub time: Option<String>,
    /// The columns that go into the data. `None` stands for all but an id that is not hashed.
    pub columns: Option<Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct IdColumn {
    pub name: String,
    pub space: IdSpace,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    name: Option<String>,
    #[serde(default)]
    objects: Vec<ObjectSection>,
    #[serde(default)]
    links: Vec<LinkSection>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ObjectSection {
    table: String,
    #[serde(rename = "type")]
    kind: String,
    id: Option<String>,
    id_space: IdSpace,
    columns: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkSection {
    table: String,
    #[serde(rename = "type")]
    kind: String,
    inverse: Option<String>,
    id1: LinkEnd,
    id2: LinkEnd,
    time: Option<String>,
    #[serde(default)]
    columns: Vec<String>,
}

/// A column that refers to an object, and either the type of that object or its id space.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkEnd {
    column: String,
    #[serde(rename = "type")]
    kind: Option<String>,
    id_space: Option<IdSpace>,
}

impl Mapping {
    pub fn parse(text: &str) -> Result<Mapping> {
        let file: File = toml::from_str(text)?;
        let name = file.name.unwrap_or_else(|| "liana".to_owned());
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
        ensure!(
            (1..=63).contains(&name.len()) && name.bytes().all(is_allowed),
            "the name must have 1 to 63 characters from a-z, 0-9 and _"
        );
        let spaces = id_spaces(&file.objects)?;
        let mut rules: Vec<Rule> = file.objects.into_iter().map(ObjectSection::into_rule).collect();
        for link in file.links {
            let kind = link.kind.clone();
            rules.push(link.into_rule(&spaces).with_context(|| format!("in the links of type '{kind}'"))?);
        }
        ensure!(!rules.is_empty(), "it has no [[objects]] and no [[links]]");
        check_type_names(&rules)?;
        Ok(Mapping { name, rules })
    }
}

impl Rule {
    pub fn is_link(&self) -> bool {
        self.ids.len() == 2
    }

    /// Whether the rule makes objects in an id space that other tables can have too.
    pub fn may_share_ids(&self) -> bool {
        !self.is_link() && self.ids[0].space.may_be_shared()
    }

    pub fn has_hashed_keys(&self) -> bool {
        self.ids.iter().any(|id| id.space.is_named())
    }

    /// Whether the link type is its own inverse, so that (a, b) and (b, a) are one link.
    pub fn is_symmetric(&self) -> bool {
        self.inverse.as_ref() == Some(&self.kind)
    }
}

impl ObjectSection {
    fn into_rule(self) -> Rule {
        let id = IdColumn { name: self.id.unwrap_or_else(|| "id".to_owned()), space: self.id_space };
        Rule {
            table: self.table,
            kind: self.kind,
            inverse: None,
            ids: vec![id],
            time: None,
            columns: self.columns,
        }
    }
}

impl LinkSection {
    fn into_rule(self, spaces: &HashMap<String, IdSpace>) -> Result<Rule> {
        let rule = Rule {
            table: self.table,
            kind: self.kind,
            inverse: self.inverse,
            ids: vec![self.id1.into_column(spaces)?, self.id2.into_column(spaces)?],
            time: self.time,
            columns: Some(self.columns),
        };
        ensure!(
            !rule.is_symmetric() || rule.ids[0].space == rule.ids[1].space,
            "a type that is its own inverse must have both ends in one id space"
        );
        Ok(rule)
    }
}

impl LinkEnd {
    fn into_column(self, spaces: &HashMap<String, IdSpace>) -> Result<IdColumn> {
        let space = match (&self.kind, self.id_space) {
            (Some(kind), None) => {
                spaces.get(kind).with_context(|| format!("no [[objects]] have the type '{kind}'"))?.clone()
            }
            (None, Some(space)) => space,
            _ => anyhow::bail!("the column '{}' needs either a type or an id_space", self.column),
        };
        Ok(IdColumn { name: self.column, space })
    }
}

/// Returns the id space of each object type.
fn id_spaces(objects: &[ObjectSection]) -> Result<HashMap<String, IdSpace>> {
    for (index, object) in objects.iter().enumerate() {
        for earlier in &objects[..index] {
            ensure!(
                earlier.id_space != object.id_space || object.id_space.may_be_shared(),
                "'{}' and '{}' have the same id_space, so their ids would collide",
                earlier.kind,
                object.kind
            );
        }
    }
    Ok(objects.iter().map(|object| (object.kind.clone(), object.id_space.clone())).collect())
}

/// Each type must belong to one rule, or a row that one table deletes could remove what another table still has.
fn check_type_names(rules: &[Rule]) -> Result<()> {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
    let mut seen = HashSet::new();
    for rule in rules {
        let mut kinds = vec![&rule.kind];
        if !rule.is_symmetric() {
            kinds.extend(&rule.inverse);
        }
        for kind in kinds {
            ensure!(
                (1..=64).contains(&kind.len()) && kind.bytes().all(is_allowed),
                "the type '{kind}' must have 1 to 64 characters from a-z, 0-9, _ and -"
            );
            ensure!(kind != KeyRegistry::LINK_TYPE, "the type '{kind}' is for Liana's own records of keys");
            ensure!(seen.insert((rule.is_link(), kind)), "the type '{kind}' is mapped twice");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAPPING: &str = r#"
        [[objects]]
        table = "users"
        type = "user"
        id_space = 1

        [[objects]]
        table = "posts"
        type = "post"
        id_space = 2

        [[links]]
        table = "likes"
        type = "likes"
        inverse = "liked_by"
        id1 = { column = "user_id", type = "user" }
        id2 = { column = "post_id", type = "post" }
    "#;

    #[test]
    fn a_links_ends_are_in_the_id_spaces_of_their_objects() {
        let rules = Mapping::parse(MAPPING).unwrap().rules;
        assert_eq!(rules[2].ids[0].space, rules[0].ids[0].space);
        assert_eq!(rules[2].ids[1].space, rules[1].ids[0].space);
    }

    #[test]
    fn each_mistake_is_named() {
        for (right, wrong, message) in [
            ("id_space = 2", "id_space = 1", "would collide"),
            ("id_space = 2", "id_space = 1001", "from 0 to 1000"),
            ("id_space = 2", "", "missing field `id_space`"),
            ("inverse =", "invers =", "unknown field `invers`"),
            ("\"liked_by\"", "\"likes\"", "one id space"),
            ("\"liked_by\"", "\"Liked\"", "1 to 64 characters"),
            ("type = \"post\" }", "type = \"photo\" }", "no [[objects]] have the type 'photo'"),
            (", type = \"post\" }", " }", "either a type or an id_space"),
        ] {
            let error = Mapping::parse(&MAPPING.replace(right, wrong)).err().expect(wrong);
            assert!(format!("{error:#}").contains(message), "{error:#}");
        }
    }
}
