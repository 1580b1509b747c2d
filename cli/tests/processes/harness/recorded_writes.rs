//! A durability check: write new objects, record each reply, and later compare the store with the record.

use super::{Client, eventually, incompressible};

/// The writes so far. Each creates one object, and the ids count up from 0.
#[derive(Default)]
pub struct RecordedWrites {
    /// By id, the reply to the object's write: `OK`, or an error code.
    replies: Vec<String>,
}

/// Returns the object's data, which is 4 KiB long.
fn data(id: usize) -> String {
    incompressible((0..256).map(|n| id as u64 * 256 + n))
}

impl RecordedWrites {
    /// Makes one write, and returns its error if it had one.
    pub fn try_write(&mut self, db: &mut Client) -> Option<String> {
        let id = self.replies.len();
        let error = db.try_call::<redis::Value>(&format!("OBJ.PUT {id} item {}", data(id))).err();
        self.replies.push(error.as_ref().map_or("OK", |error| error.code().expect("an error reply")).into());
        error.map(|error| error.to_string())
    }

    /// Writes until this many more are acknowledged.
    #[track_caller]
    pub fn write_objects(&mut self, db: &mut Client, count: usize) {
        for _ in 0..count {
            eventually("a write is acknowledged", || self.try_write(db).is_none());
        }
    }

    /// Asserts that every acknowledged write is stored, and that no refused write is. Returns an error if a read fails.
    pub fn verify(&self, db: &mut Client) -> redis::RedisResult<()> {
        (0..self.replies.len()).try_for_each(|id| self.verify_one(db, id))
    }

    /// Like [`Self::verify`], but a write may be missing if it is among the `listed` writes that a recovery has saved.
    pub fn verify_unless_listed(
        &mut self,
        db: &mut Client,
        listed: &[serde_json::Value],
    ) -> redis::RedisResult<()> {
        for (id, reply) in self.replies.iter_mut().enumerate().filter(|(_, reply)| *reply == "OK") {
            let (name, data) = (id.to_string(), data(id));
            if listed.iter().any(|write| write["id"] == name && write["data"] == data) {
                *reply = "UNKNOWN".into();
            }
        }
        self.verify(db)
    }

    /// Verifies every object that can be read, and counts those that are answered with `UNAVAILABLE`.
    pub fn count_refused(&self, db: &mut Client) -> usize {
        let errors = (0..self.replies.len()).filter_map(|id| self.verify_one(db, id).err());
        errors.inspect(|error| assert_eq!(error.code(), Some("UNAVAILABLE"))).count()
    }

    fn verify_one(&self, db: &mut Client, id: usize) -> redis::RedisResult<()> {
        let answer = self.replies[id].as_str();
        match db.try_call::<Option<(u64, String, String)>>(&format!("OBJ.GET {id}"))? {
            Some((_, _, found)) => assert!(
                found == data(id) && ["OK", "UNKNOWN"].contains(&answer),
                "{id} has {found:.20} after {answer}"
            ),
            None => assert_ne!(answer, "OK", "the acknowledged write of {id} is lost"),
        }
        Ok(())
    }
}
