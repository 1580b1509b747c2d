# The retry of a large retype was acknowledged before its other side was saved

It was found after [an earlier fix](retypes-block-the-outbox.md). It needs a recovery that has left the destination without the link.

A retry was acknowledged although its move had failed, since it waited only for an empty inverse write. A read of the new list could then lack the link for a round trip. The retry of a large retype now carries the link's digest,
and the destination confirms it only if it has that link (`the_retry_of_a_retype_is_acknowledged_only_once_the_destination_has_the_link`). That costs a third kind of outbox row, and a read of the link on each shard.

That check and its test have since been [replaced](retype-after-loss-ends-unknown.md): a retry now waits behind the row that brings the data.
