"""A ONCE key reaches its shard only through an unkeyed XXH3 hash, so whoever chooses two keys can make them collide. If the commands are the same,
the second is then taken for a retry of the first, and is never made.
"""

from nodes import *
import struct

assert serve().ok
# XXH3 mixes bytes 16 to 31 of its input by their sum, and by a product with these two words of its public secret.
SECRET = struct.unpack("<QQ", bytes.fromhex("cb79e64eccc0e578825ad07dccff7221"))
difference = SECRET[0] ^ SECRET[1]
key = lambda *words: b"k" * 15 + struct.pack("<QQ", *words) + b"k" * 33
keys = key(0, 2**64 - 1), key(2**64 - 1 ^ difference, difference)
first, second = [saved(PORT, "OBJ.ADD", "t", "x" * 20, "ONCE", key)[0] for key in keys]
verdict(first == second, f"two adds with different keys got the ids {first} and {second}")
