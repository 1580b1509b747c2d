//! Finishes a batch of reads of which the disk's queue takes only some.
//!
//! Left to itself, io_uring gives each read that finds the queue full to a kernel thread, which sleeps until there is room.
//! An overloaded disk then has hundreds of threads, and each read costs several times its usual CPU. So the kernel is asked to
//! *refuse* such a read, and the batch's own thread offers it again.

use std::ops::Range;

/// A smaller offer would cost a wake-up for too few reads.
const MIN_OFFER: usize = 8;

/// Reads that are known by their numbers.
pub trait Submitter {
    /// Submits the reads, and waits for those that are accepted. Returns the others.
    fn offer(&mut self, numbers: &[usize]) -> Vec<usize>;
    /// Waits for room in the queue, and then for the read.
    fn read_blocking(&mut self, number: usize);
}

/// A refusal costs CPU too, so each offer is only as large as the last one showed room for.
pub fn read_all(submitter: &mut impl Submitter, numbers: Range<usize>) {
    let mut left = Vec::from_iter(numbers);
    let mut room = left.len();
    while !left.is_empty() {
        let first = left.len().saturating_sub(room);
        let offered = left.len() - first;
        let refused = submitter.offer(&left[first..]);
        let accepted = offered - refused.len();
        left.splice(first.., refused);
        room = if accepted == offered { 2 * room } else { accepted.max(MIN_OFFER) };
        // With no read of its own to wait for, the thread would spin.
        if let Some(number) = left.pop_if(|_| accepted == 0) {
            submitter.read_blocking(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A queue whose room at each offer follows a pattern.
    struct Queue<I> {
        room: I,
        done: Vec<usize>,
        refusals: usize,
        blocking_reads: usize,
    }

    impl<I: Iterator<Item = usize>> Submitter for Queue<I> {
        fn offer(&mut self, numbers: &[usize]) -> Vec<usize> {
            let (accepted, refused) = numbers.split_at(self.room.next().unwrap().min(numbers.len()));
            self.done.extend(accepted);
            self.refusals += refused.len();
            refused.to_vec()
        }

        fn read_blocking(&mut self, number: usize) {
            self.done.push(number);
            self.blocking_reads += 1;
        }
    }

    /// Returns the refusals and the blocking reads.
    fn read_200(room: &[usize]) -> (usize, usize) {
        let room = room.iter().copied().cycle();
        let mut queue = Queue { room, done: Vec::new(), refusals: 0, blocking_reads: 0 };
        read_all(&mut queue, 5..205);
        queue.done.sort_unstable();
        assert_eq!(queue.done, Vec::from_iter(5..205));
        (queue.refusals, queue.blocking_reads)
    }

    #[test]
    fn each_read_is_made_once_and_blocks_only_when_the_queue_has_taken_none() {
        assert_eq!(read_200(&[256]), (0, 0));
        assert!(matches!(read_200(&[20]), (..400, 0)));
        assert!(matches!(read_200(&[0, 3, 256, 256]), (..500, 8)));
        assert_eq!(read_200(&[0]).1, 200);
    }
}
