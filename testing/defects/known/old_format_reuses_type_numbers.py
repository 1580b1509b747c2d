"""Until format 10 is finalised, a recovery of the catalog reserves no numbers. So the next type that anyone defines still gets a lost type's links."""

from nodes import *

cluster = TwoLeaders("--format", 9)
person = cluster.pairs[0][0]
saved(PORT, "LINK.ADD", person, "likes", 1)
cluster.kill(cluster.other)
shutil.rmtree(cluster.other)
cluster.start(cluster.other)
until("the loss is reported", lambda: "--empty" in liana("recover", *connect(PORT))[1], every=0.5)
run("recover", "--all", "--empty", "--accept-loss", *connect(PORT))

# A refusal is right, as long as the step that it asks for leads to a type without the lost links.
if "liana upgrade finalize" in str(ask(PORT, "LINK.DEFINE", "blocked")):
    run("upgrade", "finalize", *connect(PORT))
saved(PORT, "LINK.DEFINE", "blocked")
count = saved(PORT, "LINK.COUNT", person, "blocked", "FRESH")[1]
verdict(count, f"a type that was never written has a list of length {count}")
