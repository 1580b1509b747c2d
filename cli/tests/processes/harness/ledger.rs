//! Writes new objects, remembers what it was told of each, and checks that later.

use super::{Client, obtain};

#[derive(Default)]
pub struct Ledger {
    /// For the object with each id, the code that its write was answered with.
    answers: Vec<String>,
}

/// About 4 KiB that no engine can compress away.
fn data(id: usize) -> String {
    (0..256).map(|n| format!("{:016x}", (id as u64 * 256 + n).wrapping_mul(0x9e37_79b9_7f4a_7c15))).collect()
}

impl Ledger {
    /// Makes one write, and gives its error if it had one.
    pub fn write(&mut self, db: &mut Client) -> Option<String> {
        let id = self.answers.len();
        let error = db.attempt::<redis::Value>(&format!("OBJ.PUT {id} item {}", data(id))).err();
        self.answers.push(error.as_ref().map_or("OK", |error| error.code().expect("an error reply")).into());
        error.map(|error| error.to_string())
    }

    /// Writes until this many more are acknowledged.
    #[track_caller]
    pub fn add(&mut self, db: &mut Client, count: usize) {
        (0..count).for_each(|_| obtain("a write is acknowledged", || self.write(db).is_none().then_some(())));
    }

    /// What was acknowledged is there, and what was refused is not. Gives the error if a read fails.
    pub fn audit(&self, db: &mut Client) -> redis::RedisResult<()> {
        (0..self.answers.len()).try_for_each(|id| self.audit_one(db, id))
    }

    /// Audits every object that can be read, and counts those that are answered with `UNAVAILABLE`.
    pub fn count_refused(&self, db: &mut Client) -> usize {
        let errors = (0..self.answers.len()).filter_map(|id| self.audit_one(db, id).err());
        errors.inspect(|error| assert_eq!(error.code(), Some("UNAVAILABLE"))).count()
    }

    fn audit_one(&self, db: &mut Client, id: usize) -> redis::RedisResult<()> {
        let answer = self.answers[id].as_str();
        match db.attempt::<Option<(u64, String, String)>>(&format!("OBJ.GET {id}"))? {
            Some((_, _, found)) => assert!(found == data(id) && ["OK", "UNKNOWN"].contains(&answer)),
            None => assert_ne!(answer, "OK", "the acknowledged write of {id} is lost"),
        }
        Ok(())
    }
}
