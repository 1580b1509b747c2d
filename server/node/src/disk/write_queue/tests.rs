//! The write queue, in front of an in-memory engine that can stall or fail.

use std::collections::BTreeMap;

use liana_store::engine::MemoryEngine;

use super::*;

fn key(number: usize) -> RawKey {
    number.to_be_bytes()[..].into()
}

/// Sets the first `keys` keys to `round`, and clears the next thousand.
fn batch(keys: usize, round: u8) -> Arc<Batch> {
    let values = (0..keys).map(|number| ((Space::Graph, key(number)), Some(vec![round].into())));
    Arc::new(Batch { cleared: vec![(Space::Graph, key(keys)..key(1000))], values: values.collect() })
}

fn all_values(view: &dyn Read) -> Vec<u8> {
    let mut values = Vec::new();
    let mut visit = |_: &[u8], value: &[u8]| {
        values.extend(value);
        true
    };
    view.scan(Space::Graph, &key(0)[..]..&key(1000)[..], &mut visit).map(|()| values).unwrap()
}

#[test]
fn a_batch_is_visible_at_once_but_not_in_earlier_snapshots() {
    let engine = Arc::new(MemoryEngine::default());
    let queue = WriteQueue::start(engine.clone());
    let mut snapshots = Vec::new();
    for (round, keys) in (0..=200).zip([900, 3, 500, 400, 1].into_iter().cycle()) {
        queue.write(batch(keys, round)).unwrap();
        assert_eq!(queue.get(Space::Graph, &key(keys - 1)).unwrap(), Some(vec![round].into()));
        assert_eq!(queue.get(Space::Graph, &key(keys)).unwrap(), None);
        snapshots.push((queue.snapshot(), vec![round; keys]));
    }
    for (snapshot, expected) in &snapshots {
        assert_eq!(&all_values(&**snapshot), expected);
    }
    queue.write(batch(700, 201)).unwrap();
    drop(queue);
    assert_eq!(all_values(&*engine), [201; 700]);
}

/// Takes no write while the test holds `stall_lock`.
#[derive(Default)]
struct StallingEngine {
    engine: MemoryEngine,
    stall_lock: Mutex<()>,
}

impl Read for StallingEngine {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        self.engine.get(space, key)
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.engine.scan(space, range, visit)
    }
}

impl Engine for StallingEngine {
    fn raise_format(&self, _: liana_model::format::Format) -> Result<()> {
        Ok(())
    }

    fn write(&self, batch: Arc<Batch>) -> Result<()> {
        let _not_stalled = self.stall_lock.lock();
        self.engine.write(batch)
    }

    fn try_write(&self, batch: &Arc<Batch>) -> Result<bool> {
        self.stall_lock.try_lock().map_or(Ok(false), |_not_stalled| self.engine.try_write(batch))
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        self.engine.snapshot()
    }

    fn get_from_memory(&self, keys: &[RawKey], visit: VisitValue) {
        self.engine.get_from_memory(keys, visit);
    }
}

#[test]
fn while_the_engine_stalls_the_queue_backs_up_and_snapshots_still_answer_gets() {
    let engine = Arc::new(StallingEngine::default());
    let queue = WriteQueue::start(engine.clone());
    let far = ((Space::Graph, key(2000)), Some(vec![99].into()));
    queue.write(Arc::new(Batch { values: [far].into_iter().collect(), ..(*batch(5, 0)).clone() })).unwrap();
    queue.write(batch(5, 0)).unwrap();

    let stall = engine.stall_lock.lock();
    for round in 1..=8 {
        queue.write(batch(2, round)).unwrap();
    }
    assert!(queue.is_backed_up());
    let snapshot = queue.snapshot();
    queue.write(batch(2, 9)).unwrap();
    let found = snapshot.get_many(Space::Graph, &[key(1), key(2000), key(4), key(3000)]).unwrap();
    assert_eq!(found, [Some(vec![8].into()), Some(vec![99].into()), None, None]);

    drop(stall);
    assert_eq!(all_values(&*snapshot), [8, 8]);
}

#[test]
fn a_get_from_memory_sees_the_batches_that_the_engine_has_not_taken() {
    let engine = Arc::new(StallingEngine::default());
    engine.engine.set_cached_percent(100);
    let queue = WriteQueue::start(engine.clone());
    queue.write(batch(5, 0)).unwrap();

    let _stall = engine.stall_lock.lock();
    queue.write(batch(2, 1)).unwrap();
    queue.write(Arc::new(Batch { cleared: Vec::new(), ..(*batch(1, 2)).clone() })).unwrap();
    let mut found = BTreeMap::new();
    queue.get_from_memory(&[key(0), key(1), key(4)], &mut |at, value| {
        found.insert(at, value.map(Vec::from)).is_none()
    });
    assert_eq!(Vec::from_iter(found.into_values()), [Some(vec![2]), Some(vec![1]), None]);
}

#[test]
fn after_a_batch_has_failed_every_write_and_read_fails() {
    let engine = Arc::new(MemoryEngine::default());
    let queue = WriteQueue::start(engine.clone());
    engine.set_full(true);
    queue.write(batch(500, 1)).unwrap();
    assert!(queue.catch_up().is_err());

    engine.set_full(false);
    assert!(queue.write(batch(1, 2)).is_err() && queue.catch_up().is_err());
    assert!(queue.get(Space::Graph, &key(0)).is_err());
    assert!(queue.snapshot().get(Space::Graph, &key(0)).is_err());
    assert!(all_values(&*engine).is_empty());
}
