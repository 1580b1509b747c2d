"""A standalone server's clock was once an hour ahead, so its versions rise by one and leave no gap at a restart. It then restarts on an earlier copy
of its data folder, and uses the lost versions again. A read with the token of a lost write must be refused, but gets the older value.
"""

from nodes import *
from shifted_clock import clock_shifted_by

server = serve(env=None if "control" in sys.argv else clock_shifted_by(3_600_000))
saved(PORT, "OBJ.PUT", 1, "t", "old")
stop(server)
shutil.copytree("data", "copy")
server = serve()
token = saved(PORT, "OBJ.PUT", 1, "t", "new")[2]
stop(server)
shutil.rmtree("data")
shutil.copytree("copy", "data")
server = serve()
put(PORT, range(2, 20_000), "other")
read = data(ask(PORT, "OBJ.GET", 1, "SESSION", token))
verdict(read == "old", f"a read whose token covers the value 'new' was answered with: {read}")
