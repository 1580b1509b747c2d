"""The catalog is lost twice, and the second recovery cannot reach the only leader that has stored a type from after the first.
Nothing tells it of that type's number, so a new type gets the number, and the lists.
"""

from nodes import *

cluster = TwoLeaders()
person = cluster.pairs[0][0]


def lose_and_recover_catalog(*flags):
    cluster.kill(cluster.other)
    shutil.rmtree(cluster.other)
    cluster.start(cluster.other)
    until("the loss is reported", lambda: "--empty" in liana("recover", *connect(PORT))[1], every=0.5)
    if flags:
        cluster.kill(cluster.source)
    run("recover", "--all", "--empty", "--accept-loss", *flags, *connect(PORT))


lose_and_recover_catalog()
saved(PORT, "LINK.DEFINE", "blocked")
saved(PORT, "LINK.ADD", person, "blocked", 1)
lose_and_recover_catalog("--ignore-unreachable")
cluster.start(cluster.source)

saved(PORT, "LINK.DEFINE", "friend")
count = saved(PORT, "LINK.COUNT", person, "friend", "FRESH")[1]
verdict(count, f"a type that was never written has a list of length {count}")
