"""A region's three leaders hold all the voters of its shards, until the cluster is made to survive a region. Later that region comes back on whole machines from
before, so its leaders have lost their records of the config too, and at first it is cut off. It forks, and acknowledges writes that the cluster never gets.
When the partition heals, the intact majority takes the fork for evidence of a loss, and refuses until an operator runs `liana recover`."""

import os, runpy

os.environ["MACHINES"] = "1"
runpy.run_path(os.path.join(os.path.dirname(__file__), "restored_region_outvotes_intact_voters.py"))
