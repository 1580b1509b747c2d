//! Forwards one direction of one connection, with delay.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::faults::Faults;

const READ_BYTES: usize = 256 << 10;
/// The most bytes in flight between regions, which is enough for 100 MB/s at the longest default round trip.
const WAN_WINDOW: usize = 16 << 20;

/// One direction of a connection between two nodes.
pub struct Direction {
    pub from: usize,
    pub to: usize,
    /// `None` if both nodes are in the same region.
    pub round_trip: Option<Duration>,
    pub faults: watch::Receiver<Faults>,
}

/// Bytes that were read together. An empty segment marks the end of the stream, and is delayed like any other.
struct Segment {
    arrival: Instant,
    bytes: Vec<u8>,
    delivered: usize,
}

impl Segment {
    fn memory_size(&self) -> usize {
        self.bytes.len() + size_of::<Segment>()
    }
}

impl Direction {
    pub fn is_blocked(&self) -> bool {
        self.faults.borrow().blocks(self.from, self.to)
    }

    /// Forwards `first` and then everything from `sender`, until the end of the stream is delivered or `receiver`
    /// closes.
    ///
    /// Only the oldest segment is ever delivered, so the stream keeps its order whatever the delays are. When the
    /// window is full, reading stops, which eventually blocks the sender.
    pub async fn forward(
        mut self,
        first: Option<Vec<u8>>,
        mut sender: ReadHalf<'_>,
        mut receiver: WriteHalf<'_>,
    ) {
        let window = if self.round_trip.is_some() { WAN_WINDOW } else { READ_BYTES };
        let mut in_flight = VecDeque::from_iter(first.map(|bytes| self.schedule(bytes)));
        let mut held: usize = in_flight.iter().map(Segment::memory_size).sum();
        let mut ended = false;
        loop {
            tokio::select! {
                biased;
                Some(outcome) = async { Some(self.deliver(in_flight.front_mut()?, &mut receiver).await) } => {
                    if outcome.is_err() || in_flight[0].bytes.is_empty() {
                        return;
                    }
                    if in_flight[0].delivered == in_flight[0].bytes.len() {
                        held -= in_flight[0].memory_size();
                        in_flight.pop_front();
                    }
                }
                bytes = read(&mut sender), if !ended && held < window => {
                    ended = bytes.is_empty();
                    let segment = self.schedule(bytes);
                    held += segment.memory_size();
                    in_flight.push_back(segment);
                }
            }
        }
    }

    /// Waits for as long as a packet sent now would take to arrive, including any network partition.
    pub async fn wait_one_way(&mut self) {
        self.wait_for(self.schedule(Vec::new()).arrival).await;
    }

    fn schedule(&self, bytes: Vec<u8>) -> Segment {
        let travel = self.round_trip.map_or(Duration::ZERO, |round_trip| {
            self.faults.borrow().degradation.travel_time(round_trip, bytes.len(), &mut rand::rng())
        });
        Segment { arrival: Instant::now() + travel, bytes, delivered: 0 }
    }

    /// Writes some of the segment once it has arrived. If this is cancelled, nothing was written.
    async fn deliver(&mut self, segment: &mut Segment, receiver: &mut WriteHalf<'_>) -> io::Result<()> {
        self.wait_for(segment.arrival).await;
        if segment.bytes.is_empty() {
            return receiver.shutdown().await;
        }
        segment.delivered += receiver.write(&segment.bytes[segment.delivered..]).await?;
        Ok(())
    }

    async fn wait_for(&mut self, arrival: Instant) {
        // A timer would wait for its next millisecond even if the time has come.
        if arrival > Instant::now() {
            sleep_until(arrival).await;
        }
        if self.is_blocked() {
            // This fails only when the relay is being shut down.
            let _ = self.faults.wait_for(|faults| !faults.blocks(self.from, self.to)).await;
        }
    }
}

/// The next bytes, or none if the stream has ended or broken.
pub async fn read(sender: &mut (impl AsyncRead + Unpin)) -> Vec<u8> {
    thread_local! {
        /// The buffer belongs to the thread, so that an idle connection holds none.
        static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
    }
    poll_fn(|context| {
        BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            let outcome = ready!(Pin::new(&mut *sender).poll_read(context, &mut buffer));
            Poll::Ready(outcome.map_or(Vec::new(), |()| buffer.filled().to_vec()))
        })
    })
    .await
}
