"""A leader is replaced under the same name while its machine hangs. The machine then wakes, or is rebooted, and a supervisor starts the old
process again. The old process must stop and say why each time, and its successor must go on."""

from operator_tools import *

cluster = Nodes("a", 3, "--survive", "node", "--shards", 4).boot()
atexit.register(cluster.kill)
time.sleep(1)
cluster.signal(signal.SIGSTOP, "a-leader-3")
shutil.copytree("a-leader-3", "rebooted")
time.sleep(3)
must(tool(*cluster.add("a-leader-3", "--no-wait", key="new")))
successor = cluster.start("a-leader-3", key="new")
assert healthy(), "set-up: the new machine did not catch up"


def is_told(process):
    stopped = until(lambda: process.poll() is not None, 10)
    kill(process)
    return bool(stopped) and "taken this leader's place" in process.log()


cluster.signal(signal.SIGCONT, "a-leader-3")
told = {"woken": is_told(cluster.running["a-leader-3"])}
told["restarted"] = is_told(cluster.start("a-leader-3"))
told["rebooted before it woke"] = is_told(cluster.start("a-leader-3", key="rebooted"))
goes_on = successor.poll() is None and bool(healthy())
verdict(not (all(told.values()) and goes_on), f"the old process was told to stop: {told}; its successor goes on: {goes_on}")
