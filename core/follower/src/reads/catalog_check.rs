//! Tells a link type that this follower has yet to hear of from one that was never defined.
//!
//! Leaders cannot check that a link's type is defined, so a follower's stolen key can write a link whose type has no name.
//! The feed and scans must get past it. A type is defined before it is used, so it never was if a `FRESH` read of the
//! catalog lacks it, and that read began after the link was seen.

use liana_model::{Key, Millis};
use liana_protocol::resp::Protocol;

use crate::context::PartitionContext;
use crate::gate::RequiredFreshness;
use crate::job::{ClientId, JobKind, PartitionJob, ReadJob};

/// Begins a check for a command of `client`. Returns the request that its [`JobKind::CatalogChecked`] will name.
pub(crate) fn begin(client: ClientId, arrived_at: Millis, context: &mut PartitionContext) -> u64 {
    let request = context.next_request();
    let shard = context.shared.schema().topology.catalog_shard();
    let mut read = ReadJob::new(client, Protocol::Resp2, shard, Key::CATALOG, arrived_at);
    read.demand.required.floor = RequiredFreshness::FRESH;
    read.for_request = Some(request);
    context.jobs.push(PartitionJob(JobKind::Read(read)));
    request
}
