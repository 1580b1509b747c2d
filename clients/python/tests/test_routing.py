from liana._core.routing import Router

NAMES = {str(number): f"oregon-follower-{number}" for number in (1, 2, 3)}


def test_ids_go_where_the_protocols_examples_say():
    assert [Router(NAMES, {}).choose(id, NAMES) for id in (1, 5, 1000, 2**63 - 1)] == ["2", "3", "1", "2"]
    assert Router(NAMES, {}).choose(1, {"1", "3"}) == "1"
    assert Router(NAMES, {9842: "oregon-follower-3"}).choose(1, NAMES) == "3"


def test_many_clients_spread_a_hot_id():
    def settled(router):
        return [router.choose(1, NAMES) for _ in range(800)][-1]

    assert {settled(Router(NAMES, {})) for _ in range(60)} == set(NAMES)


def test_substitutes_and_warm_ids_stay_in_the_owners_cell_and_a_celebrity_does_not():
    names = {str(number): f"f{number}" for number in range(12)}
    owners = {slot: f"f{slot * 12 // 16384}" for slot in range(16384)}
    cells = [[f"f{number}" for number in range(first, first + 4)] for first in (0, 4, 8)]
    # The id 1 is in the slot 9842, whose owner is the last of the second cell.
    assert Router(names, owners, cells).choose(1, set(names) - {"7"}) in {"4", "5", "6"}
    assert Router(names, owners, cells).choose(1, {"0"}) == "0"

    def settled(one_in):
        router = Router(names, owners, cells)
        for step in range(800):
            router.choose(step if step % one_in else 1, names)
        return router.choose(1, names)

    assert {settled(10) for _ in range(80)} == {"7", "4", "5"}
    assert len({settled(1) for _ in range(80)}) > 8


def test_a_lent_slot_goes_to_the_follower_that_would_have_it_if_the_lender_were_down():
    # The slot of id 1 is in the last of the four parts.
    owners = {9842: "oregon-follower-2"}
    chosen = [Router(NAMES, owners, lent={"oregon-follower-2": n}).choose(1, NAMES) for n in (3, 4)]
    assert chosen == ["2", "1"]
