//! One direction of one connection.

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
/// What a path between regions may hold: enough for 100 MB/s over the longest default link.
const WAN_WINDOW: usize = 16 << 20;

/// The way from one node to another.
pub struct Path {
    pub from: usize,
    pub to: usize,
    /// None inside a region.
    pub round_trip: Option<Duration>,
    pub faults: watch::Receiver<Faults>,
}

/// Bytes that were read together. No bytes mean the end of the stream, which travels as they do.
struct Segment {
    arrival: Instant,
    bytes: Vec<u8>,
    delivered: usize,
}

impl Segment {
    fn weight(&self) -> usize {
        self.bytes.len() + size_of::<Segment>()
    }
}

impl Path {
    pub fn is_cut(&self) -> bool {
        self.faults.borrow().blocks(self.from, self.to)
    }

    /// Passes on `first` and then all that `sender` says, until its end is delivered or `hearer` is gone.
    ///
    /// Only the oldest segment is ever delivered, so the stream keeps its order whatever the delays are. A
    /// full window stops the reading, and so in time the sender.
    pub async fn carry(
        mut self,
        first: Option<Vec<u8>>,
        mut sender: ReadHalf<'_>,
        mut hearer: WriteHalf<'_>,
    ) {
        let window = if self.round_trip.is_some() { WAN_WINDOW } else { READ_BYTES };
        let mut flight = VecDeque::from_iter(first.map(|bytes| self.launch(bytes)));
        let mut held: usize = flight.iter().map(Segment::weight).sum();
        let mut ended = false;
        loop {
            tokio::select! {
                biased;
                Some(outcome) = async { Some(self.deliver(flight.front_mut()?, &mut hearer).await) } => {
                    if outcome.is_err() || flight[0].bytes.is_empty() {
                        return;
                    }
                    if flight[0].delivered == flight[0].bytes.len() {
                        held -= flight[0].weight();
                        flight.pop_front();
                    }
                }
                bytes = read(&mut sender), if !ended && held < window => {
                    ended = bytes.is_empty();
                    let segment = self.launch(bytes);
                    held += segment.weight();
                    flight.push_back(segment);
                }
            }
        }
    }

    /// Takes as long as a packet that is sent now, which a cut holds back.
    pub async fn cross(&mut self) {
        self.wait_for(self.launch(Vec::new()).arrival).await;
    }

    fn launch(&self, bytes: Vec<u8>) -> Segment {
        let travel = self.round_trip.map_or(Duration::ZERO, |round_trip| {
            self.faults.borrow().degradation.travel_time(round_trip, bytes.len(), &mut rand::rng())
        });
        Segment { arrival: Instant::now() + travel, bytes, delivered: 0 }
    }

    /// Writes some of the segment once it has arrived. If this is cancelled, nothing was written.
    async fn deliver(&mut self, segment: &mut Segment, hearer: &mut WriteHalf<'_>) -> io::Result<()> {
        self.wait_for(segment.arrival).await;
        if segment.bytes.is_empty() {
            return hearer.shutdown().await;
        }
        segment.delivered += hearer.write(&segment.bytes[segment.delivered..]).await?;
        Ok(())
    }

    async fn wait_for(&mut self, arrival: Instant) {
        // A timer would wait for its next millisecond even if the time has come.
        if arrival > Instant::now() {
            sleep_until(arrival).await;
        }
        if self.is_cut() {
            // This fails only when the relay is being shut down.
            let _ = self.faults.wait_for(|faults| !faults.blocks(self.from, self.to)).await;
        }
    }
}

/// The next bytes, or none if the stream has ended or broken.
pub async fn read(sender: &mut (impl AsyncRead + Unpin)) -> Vec<u8> {
    thread_local! {
        /// One for each thread, so that an idle connection holds no buffer.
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
