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
