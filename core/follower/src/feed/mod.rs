//! Serves the [change feed](liana_model::feed): `XREAD`, `XRANGE` and `XINFO`. Nothing of it is cached.
//!
//! One command may name every shard, so one partition takes the whole command, and asks the source of each shard for a
//! page. A connection finds its own writes in the feed, since a source that lacks one, as after a fallback, counts as not
//! reached.
//!
//! ```text
//!   client            follower                          the shard's source
//!     | -- XREAD BLOCK -> | -- ReadFeed ---------------------> |
//!     |                   | <- no entries, as of version V --- |
//!     |                   | -- AwaitWatermark(V + 1) --------> |      a write is committed
//!     |                   | <- the shard's stream passes V --- |
//!     |                   | -- ReadFeed ---------------------> |
//!     | <- entries ------ | <- entries ----------------------- |
//! ```
//!
//! The shard's ordinary stream thus tells a blocked command when to ask again, and the leader keeps no state for it.
//! Every replica has the same feed, so if the source changes or does not answer, the follower simply asks again.
//!
//! - [`command`]: one command's progress through its streams, and when it is ready to be answered.
//! - [`stream`]: the requests for one stream.
//! - [`barrier`]: confirms that a position was lost in a recovery.
//! - [`type_names`]: waits for the names of link types.
//! - [`reply`]: Redis's replies.

mod barrier;
mod command;
mod reply;
mod stream;
mod type_names;

use std::collections::BTreeMap;

use liana_model::Version;
use liana_model::feed::{EarlierEnd, FeedPage, PageStamps};
use liana_protocol::resp::{Code, Error};

use self::command::{PendingCommand, Requests};
use crate::context::PartitionContext;
use crate::job::{AnswerContent, CheckedCatalog, FeedJob, error_reply};

/// A partition sheds further commands once its unanswered ones are this many, or name this many streams together.
const MAX_COMMANDS: usize = 8192;
const MAX_STREAMS: usize = 65_536;
/// Once a partition's commands hold this many bytes of entries, they stop waiting for their other streams.
const MAX_HELD_BYTES: usize = 8 << 20;

/// A partition's unanswered reads of the feed.
#[derive(Default)]
pub struct FeedReads {
    commands: BTreeMap<u64, PendingCommand>,
    requests: Requests,
    /// The totals of all the commands.
    streams: usize,
    held_bytes: usize,
}

impl FeedReads {
    pub fn submit(&mut self, job: FeedJob, context: &mut PartitionContext) {
        let streams = job.request.streams.len();
        if self.commands.len() >= MAX_COMMANDS || self.streams + streams > MAX_STREAMS {
            let error = Code::Overloaded.because("too many reads of the feed are waiting; try again later");
            context.activity.read_feed(Err(error.code));
            return answer(&job, Err(error), context);
        }
        self.streams += streams;
        let number = context.next_request();
        let mut command = PendingCommand::new(number, job, context);
        command.send_due_requests(&mut self.requests, context);
        self.commands.insert(number, command);
    }

    pub fn tick(&mut self, context: &mut PartitionContext) {
        let mut ready = Vec::new();
        for (&number, command) in &mut self.commands {
            if command.is_ready(context) {
                ready.push(number);
            } else {
                command.send_due_requests(&mut self.requests, context);
            }
        }
        for number in ready {
            self.finish(number, context);
        }
    }

    /// Takes a leader's reply. It is ignored if its request has been answered or sent elsewhere, or its command has ended.
    pub fn page_arrived(
        &mut self,
        request: u64,
        page: Option<FeedPage>,
        stamps: PageStamps,
        earlier: &[EarlierEnd],
        context: &mut PartitionContext,
    ) {
        let Some((number, stream)) = self.requests.remove(&request) else { return };
        let command = self.commands.get_mut(&number).expect("a command's requests end with it");
        self.held_bytes -= command.held_bytes();
        command.take_page(stream, page, stamps, earlier, &mut self.requests, context);
        self.held_bytes += command.held_bytes();
        let must_free_memory = self.held_bytes > MAX_HELD_BYTES && command.held_bytes() > 0;
        if must_free_memory || command.is_ready(context) {
            self.finish(number, context);
        }
    }

    /// Notes that the command of `request` was committed at or before `version`. Only the feed's own barriers matter.
    pub fn committed(&mut self, request: u64, version: Version) {
        if let Some((number, stream)) = self.requests.remove(&request) {
            let command = self.commands.get_mut(&number).expect("a command's requests end with it");
            command.barrier_committed(stream, version);
        }
    }

    /// Takes the result of a check of the catalog. The next tick asks for the page again.
    pub fn catalog_checked(&mut self, request: u64, catalog: CheckedCatalog) {
        if let Some((number, stream)) = self.requests.remove(&request) {
            let command = self.commands.get_mut(&number).expect("a command's requests end with it");
            command.catalog_checked(stream, catalog);
        }
    }

    fn finish(&mut self, number: u64, context: &mut PartitionContext) {
        let command = self.commands.remove(&number).expect("a command is finished once");
        self.streams -= command.job.request.streams.len();
        self.held_bytes -= command.held_bytes();
        command.cancel_requests(&mut self.requests, context);
        let reply = command.reply(context);
        context.activity.read_feed(reply.as_ref().map(|_| command.entries()).map_err(|error| error.code));
        answer(&command.job, reply, context);
    }
}

fn answer(job: &FeedJob, reply: Result<Vec<u8>, Error>, context: &mut PartitionContext) {
    let bytes = reply.unwrap_or_else(|error| error_reply(&error));
    context.answer(job.client, AnswerContent::Read(job.reply_id, bytes.into()));
}
