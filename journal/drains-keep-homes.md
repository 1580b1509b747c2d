# A drain moves primaries, and not homes

## The problem

Every drain in the check of the promises had adds that got `UNAVAILABLE` with no fault. Each named the drained region with `HOME`. An add through that region without `HOME` was acknowledged, and homed in another.

We had called this [impossible to fix](bugs/drained-home-is-refused.md): a drain moves every home away, so no id can be homed there. The argument was sound, but its premise was our own. One function, the region of the best-ranked voter,
answered two questions: where the primary should be now, and which region a client's object belongs to. A failover already separates them. With a region killed, `HOME` with that region works, and `LOCATE` names it as the home beside a primary elsewhere.

## The options

| Option | Result |
|---|---|
| Refuse `HOME` during a drain (commit d155d02d) | An ordinary task refuses writes. |
| Accept the add on a shard that will return, while `LOCATE` names the stand-in (a4fffd42) | [A wrong answer](bugs/drained-home-was-acknowledged.md). |
| Keep the home only while the region is marked as drained | Not built. The mark goes before the shards return, so the refusals would come back during each `undrain`. To tell that from a move of the home, the config would need another field. |
| **With `survive = "region"`, the home is the one that the config assigns** | Chosen. It is one rule, and changes nothing that is stored or sent. It also lets a region that is still being added take `HOME`. |

`Topology::home` now serves clients: `LOCATE`, and the choice of a shard for a new id. `Topology::primary_region` serves handovers, the choice of a source, readiness and the status, so a drained cluster still counts as healthy.

With `survive = "node"` or `"nothing"`, all of a shard's voters are in one region, and promise 6 ties its writes to the home. There the home really moves, and the refusal stays.

## The cost

After `liana reconfigure home`, `LOCATE` names the new home before the primary has arrived, and an add that is homed there takes a round trip until it has.

## Tests

`add_for_drained_region_is_refused_or_homed_elsewhere.py` passes unchanged. A story adds objects through a drained region whose leader is switched off, and catches the planted defect `drain-moves-homes`.
The two process tests of the refusal now run with `survive = "node"`.
