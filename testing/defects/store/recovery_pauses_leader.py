"""A recovery reads its whole shard while every worker of the leader is paused. The leader publishes no report meanwhile, so with a large
enough shard it fails its liveness probe.
"""

from cluster import *
import urllib.request

c = Cluster(["a"], 1, "--survive", "nothing", "--shards", 1).boot()
assert c.healthy()
assert C()("LINK.DEFINE", "likes") == "OK"
C().many((enc("LINK.ADD", n // 100_000, "likes", n) for n in range(1_500_000)), batch=2000)
c.stop("a-leader-1")
[os.remove(path) for path in glob.glob(f"{c.data('a-leader-1')}/store/MANIFEST-*")]
c.start("a-leader-1")
assert until(lambda: "--accept-loss" in c.tool("recover")[1], 90, 0.5), "the shard is not lost"

report = lambda: json.load(urllib.request.urlopen(f"http://127.0.0.1:{c.port['a-leader-1'] + 1}/v1/report"))[0]
recovery = threading.Thread(target=c.tool, args=("recover", "--all", "--accept-loss"))
recovery.start()
ages = []
while recovery.is_alive():
    ages.append(report()["age_ms"])
    time.sleep(0.02)
assert c.healthy(), "the recovery has failed"
verdict(max(ages) > 1000, f"the leader's oldest report during the recovery was {max(ages)} ms old")
