"""A busy standalone server begins a new MANIFEST every two seconds, and is killed again and again while it does. No start may find damage,
and no acknowledged write may be lost."""

from cluster import *
from growing_manifest import *

DATA, KILLS = f"{TMP}/data", 15
env = {**os.environ, **growing_manifest()}
p = serve(env=env)
w = Writer(size=2000, pause=0.005)
for _ in range(KILLS):
    time.sleep(random.uniform(2.5, 4.5))
    assert until(lambda: glob.glob(f"{DATA}/scratch-*"), 10, 0.0005), "set-up: the MANIFEST is not renewed"
    time.sleep(random.uniform(0, 0.05))
    kill(p)
    errors = [line for line in p.log().splitlines() if "ERROR" in line]
    p = serve(env=env)
    if errors or not p.ok or glob.glob(f"{DATA}/damaged-*"):
        verdict(True, f"an intact store failed: {errors or p.log()[-500:]}")
found = w.stop().audit()
verdict(found != {"kept": len(w.acked)}, f"after {KILLS} kills: {found} of {len(w.acked)}; errors {dict(w.errors)}")
