//! Writes to objects. A deleted object leaves no trace: versions rise across the whole shard, so the
//! next write to it needs no memory of the last.

use bytes::Bytes;
use liana_graph::catalog::Catalog;
use liana_graph::change::{Change, Effect};
use liana_graph::command::{ObjectEdit, Outcome, Receipt};
use liana_graph::object::{MAX_DATA, Object};
use liana_graph::{Id, Key, Version, json};

use super::writer::Writer;
use crate::disk::Result;

impl Writer<'_> {
    pub fn add_object(&mut self, kind: &str, data: &[u8]) -> Result<Receipt> {
        let id = self.allocate_id()?;
        let version = self.set_object(Key::object(id), Some((kind.as_bytes(), data)));
        Ok(self.receipt(id, version))
    }

    pub fn edit_object(&mut self, id: Id, if_version: Option<Version>, edit: ObjectEdit) -> Result<Outcome> {
        let key = Key::object(id);
        let state = self.rows.get(self.area.item(key))?.unwrap_or_default();
        *self.effort += state.len();
        let old = Object::decode(&state);
        let present = old.map_or(0, |object| object.version);
        if if_version.is_some_and(|expected| expected != present) {
            return Ok(Outcome::Conflict(present));
        }
        let (result, version) = match (edit, old) {
            (ObjectEdit::Put { kind, keep_type: true, .. }, Some(old)) if old.kind != kind.as_bytes() => {
                return Ok(Outcome::OtherType(String::from_utf8_lossy(old.kind).into()));
            }
            (ObjectEdit::Put { kind, data, .. }, _) => {
                (old.is_none(), self.set_object(key, Some((kind.as_bytes(), &data))))
            }
            (_, None) => (false, 0),
            (ObjectEdit::Delete, Some(_)) => (true, self.set_object(key, None)),
            (ObjectEdit::Update(data), Some(old)) => (true, self.set_object(key, Some((old.kind, &data)))),
            (ObjectEdit::Merge(patch), Some(old)) => match json::merge(old.data, &patch) {
                Ok(data) if data.len() <= MAX_DATA => {
                    (true, self.set_object(key, Some((old.kind, data.as_bytes()))))
                }
                Ok(_) => return Ok(Outcome::Invalid("the merged data would be over 1 MiB".into())),
                Err(error) => return Ok(Outcome::Invalid(error.to_string())),
            },
        };
        Ok(Outcome::Done(self.receipt(result.into(), version)))
    }

    pub fn define(&mut self, name: &str, inverse: Option<&str>) -> Result<Outcome> {
        let state = self.rows.get(self.area.item(Key::CATALOG))?.unwrap_or_default();
        *self.effort += state.len();
        let mut catalog = Catalog::decode(&state);
        match catalog.define(name, inverse) {
            Ok(true) => _ = self.set_object(Key::CATALOG, Some((b"catalog", &catalog.data()))),
            Ok(false) => {}
            Err(reason) => return Ok(Outcome::Invalid(reason)),
        }
        Ok(Outcome::Done(self.receipt(0, 0)))
    }

    /// `value` is a type and data, or `None` to delete.
    fn set_object(&mut self, key: Key, value: Option<(&[u8], &[u8])>) -> Version {
        let version = self.next_version();
        let state =
            value.map_or_else(Bytes::new, |(kind, data)| Object { version, kind, data }.encode().into());
        match value {
            Some(_) => self.rows.put(self.area.item(key), state.clone()),
            None => self.rows.delete(self.area.item(key)),
        }
        self.changes.push(Change { key, version, effect: Effect::State(state) });
        version
    }
}
