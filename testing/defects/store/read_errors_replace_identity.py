"""A standalone server starts while its two identity files cannot be read, as on a network disk that has timed out; no byte has changed.
It takes them for damaged, and overwrites them with the id of a new cluster. `EIO` does the same once it has lasted for some minutes.
"""

from cluster import *
from failing_disk import *
import errno

DATA = f"{TMP}/data"
disk = FailingDisk(DATA)
cluster_id = lambda: re.search(r'cluster = "(\w+)"', open(f"{DATA}/identity.toml").read())[1]
p = serve()
writer = Writer(most=200)
writer.join()
kill(p)
before = cluster_id()
disk.fail(READ, "identity", errno.ETIMEDOUT, times=10**6)
p = serve(env=disk.env)
assert disk.failures_left() < 10**6, "the files were not read"
print(p.log()[-300:])
kill(p)
p = serve()
found = until(lambda: writer.audit() == {"kept": 200}, 10) if p.ok else None
verdict(cluster_id() != before or not found, f"the cluster's id was {before} and is {cluster_id()}; {'the objects are there' if found else p.log()[-300:]}")
