"""No command works with less than its least role. test_contract.py says how to run these."""

import pytest
from test_contract import CA, LIKES, PASSWORDS, SAVED, Client, link_types, new_id  # noqa: F401

pytestmark = pytest.mark.skipif(not CA, reason="the server has no keys")

WRITES = f"""OBJ.ADD post x | OBJ.NEWID | OBJ.PUT @ post x | OBJ.UPDATE @ x | OBJ.MERGE @ {{}} | OBJ.DEL @
    | OBJ.PURGE @ | LINK.ADD @ {LIKES} 1 | LINK.DEL @ {LIKES} 1 | LINK.RETYPE @ {LIKES} 1 {SAVED}
    | LINK.INCR @ {LIKES} 1 1 | LINK.REPLACE @ {LIKES} 0 | LINK.CLEAR @ {LIKES}"""
ADMINS = f"LINK.DEFINE {LIKES} | SLOWLOG LEN | CLIENT LIST"


@pytest.mark.parametrize(
    "role, commands", [("read", f"{WRITES} | {ADMINS}"), ("write", ADMINS)], ids=["read", "write"]
)
def test_a_role_is_refused_the_commands_of_higher_ones(role, commands):
    db, a = Client(), new_id()
    db.picks_role = False
    assert db("AUTH", PASSWORDS[role]) == b"OK"
    for command in commands.replace("@", str(a)).split("|"):
        assert db(*command.split()) == "NOPERM", command
    assert db("READ", "OBJ", a, "COUNT", a, LIKES, "FRESH") == [None, [0, 0]]
