"""A standalone server restarts on an earlier copy of its data folder, and refuses a read with the token of a lost write. A write to the same shard
takes that token all the same. Its reply's token must cover the lost write too, but a read with it gets the older value.
"""

from nodes import *

server = serve()
saved(PORT, "OBJ.PUT", 1, "t", "old")
stop(server)
shutil.copytree("data", "copy")
server = serve()
token = saved(PORT, "OBJ.PUT", 1, "t", "new")[2]
stop(server)
shutil.rmtree("data")
shutil.copytree("copy", "data")
server = serve()
saved(PORT, "OBJ.GET", 1, "FRESH")
reply = ask(PORT, "OBJ.ADD", "t", "other", "NEAR", 1, "SESSION", token)
read = "refused" if isinstance(reply, Err) else data(ask(PORT, "OBJ.GET", 1, "SESSION", reply[2]))
verdict(read == "old", f"a read whose token covers the value 'new' and a later write was answered with: {read}")
