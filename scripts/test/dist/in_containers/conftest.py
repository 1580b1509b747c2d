import pytest
from harness import eventually, run


@pytest.fixture(autouse=True)
def remove_containers():
    yield
    # Pytest shows these logs if the test has failed.
    print(run("for name in $(podman ps -a --format '{{.Names}}'); do echo $name; podman logs --tail 5 $name; done"))
    # Podman removes containers concurrently, and so may first refuse one that others depend on.
    eventually("podman rm --all --force --time 0")
    run("podman volume prune --force; podman network prune --force")
