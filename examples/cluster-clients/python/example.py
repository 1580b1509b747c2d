"""Liana through redis-py's cluster client: `python example.py HOST PORT`.

It adds a post and a like, and then prints the data of each id that it is given on standard input. For a
cluster with keys, set LIANA_CA and LIANA_PASSWORD.
"""

import os
import sys
import uuid

from redis import RedisError
from redis.cluster import RedisCluster

host, port = sys.argv[1], int(sys.argv[2])
authority, password = os.environ.get("LIANA_CA"), os.environ.get("LIANA_PASSWORD")
security = {"ssl": True, "ssl_ca_certs": authority, "password": password} if authority else {}

liana = RedisCluster(host, port, socket_timeout=6, reinitialize_steps=1, **security)
token = ""  # Keep one for each user, in a cookie.


def write(*command):
    global token
    result, _version, token = liana.execute_command(*command, "SESSION", token, "ONCE", uuid.uuid4().hex)
    return result


def read(*command):
    return liana.execute_command(*command, "SESSION", token)


liana.execute_command("LINK.DEFINE", "likes", "INVERSE", "liked_by")
post = write("OBJ.ADD", "post", "Hello")
write("LINK.ADD", 9007199254740993, "likes", post)
_version, _count, links = read("LINK.RANGE", post, "liked_by", 0, 10)
print("liked by", links[0][0], flush=True)

for line in sys.stdin:
    try:
        found = read("OBJ.GET", int(line))
        print(found[2].decode() if found else "nil", flush=True)
    except RedisError as error:
        print("error:", repr(error), flush=True)
