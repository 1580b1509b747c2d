import pytest
from harness import artifact, run


@pytest.fixture(scope="session")
def prefix(tmp_path_factory):
    """A folder into which the release archive was unpacked, as it would be into /usr/local."""
    folder = tmp_path_factory.mktemp("prefix")
    run(f"tar -xf {artifact('*-linux-*.tar.gz')} -C {folder} --strip-components 1")
    return folder
