"""Draws TAOBench's requests from one of its workload files, as Liana's commands."""

import gzip
import itertools
import json
import random
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from resp import block, new_id_on

SHARDS = 50
VALUE_BYTES = 150
EDGE_TYPES = ("unique", "bidirectional", "unique_and_bidirectional", "other")
ONE_WAY_TYPES = ("unique", "other")


class Edge(NamedTuple):
    id1: int
    type: str
    id2: int

    def __str__(self) -> str:
        return f"{self.id1} {self.type} {self.id2}"


# An object's id, or an edge.
Key = int | Edge


@dataclass
class Read:
    commands: list[str]
    keys: list[Key]

    @staticmethod
    def of(keys: list[Key], *options: str) -> "Read":
        items = [f"LINK {key}" if isinstance(key, Edge) else f"OBJ {key}" for key in keys]
        return Read([" ".join(["READ", *items, *options])], keys)


@dataclass
class Write:
    commands: list[str]
    # Each of its values ends with this.
    tag: int
    # For each of its writes and checks, the key that it changes.
    keys: list[Key | None]


def value_of(tag: int) -> str:
    return str(tag).zfill(VALUE_BYTES)


def write_of(tag: int, steps: list[tuple[str, Key | None]], is_transaction: bool) -> Write:
    commands = [command for command, _ in steps]
    commands[0] += f" ONCE {tag}" + " ISOLATED" * is_transaction
    return Write(block(*commands) if len(steps) > 1 else commands, tag, [key for _, key in steps])


class Workload:
    def __init__(self, name: str, rows: int, read_options: list[str]) -> None:
        self.read_options = read_options
        with gzip.open(Path(__file__).parent.parent / f"data/taobench/workload_{name}.json.gz") as file:
            lines = [json.loads(line) for line in file]
        self.choices = {
            line["name"]: (
                line.get("values", range(len(line["weights"]))),
                list(itertools.accumulate(line["weights"])),
            )
            for line in lines
        }
        # A row's shard is drawn by its weight both here and in each request, as in TAOBench.
        self.rows: list[list[Edge]] = [[] for _ in range(SHARDS)]
        for _ in range(rows):
            shard = self.draw("primary_shards")
            self.rows[shard].append(self.new_edge(shard))

    def draw(self, name: str) -> Any:
        values, weights = self.choices[name]
        return random.choices(values, cum_weights=weights)[0]

    def new_edge(self, shard: int) -> Edge:
        return Edge(
            new_id_on(shard, SHARDS), self.draw("edge_types"), new_id_on(self.draw("remote_shards"), SHARDS)
        )

    def loaded_edge(self) -> Edge:
        while not (edges := self.rows[int(self.draw("primary_shards"))]):
            pass
        return random.choice(edges)

    def loading(self) -> list[Write]:
        writes: list[Write] = []
        for edge in itertools.chain(*self.rows):
            for key in edge.id1, edge.id2, edge:
                tag = len(writes)
                command = f"LINK.ADD {key} DATA" if isinstance(key, Edge) else f"OBJ.PUT {key} row"
                writes.append(Write([f"{command} {value_of(tag)}"], tag, [key]))
        return writes

    def request(self, tag: int) -> Read | Write:
        match self.draw("operations"):
            case 0:
                return self.read([self.draw("read_operation_types")])
            case 1:
                return write_of(tag, self.steps(self.draw("write_operation_types"), tag), False)
            case 2:
                return self.read(
                    [self.draw("read_txn_operation_types") for _ in range(self.draw("read_txn_sizes"))]
                )
        operations = [self.draw("write_txn_operation_types") for _ in range(self.draw("write_txn_sizes"))]
        return write_of(tag, [step for operation in operations for step in self.steps(operation, tag)], True)

    def read(self, operations: list[str]) -> Read:
        """TAOBench reads one edge for a range or a count too, since each of its lists has only one."""
        keys: list[Key] = [
            self.loaded_edge().id1 if it == "obj_read" else self.loaded_edge() for it in operations
        ]
        return Read.of(keys, *(self.read_options if len(keys) > 1 else []))

    def steps(self, operation: str, tag: int) -> list[tuple[str, Key | None]]:
        value = value_of(tag)
        match operation:
            case "obj_add":
                id = new_id_on(self.draw("primary_shards"), SHARDS)
                return [(f"OBJ.PUT {id} row {value} IFVERSION 0", id)]
            case "obj_update":
                id = self.loaded_edge().id1
                return [(f"OBJ.UPDATE {id} {value}", id)]
            case "edge_update":
                edge = self.loaded_edge()
                return [(f"LINK.CHECK {edge} EXISTS", None), (f"LINK.ADD {edge} DATA {value}", edge)]
        assert operation == "edge_add", "neither workload deletes"
        edge = self.new_edge(self.draw("primary_shards"))
        # Two ids have one edge in each direction at most, and one in both only if both are bidirectional.
        opposite = EDGE_TYPES if edge.type in ONE_WAY_TYPES else ONE_WAY_TYPES
        absent = [edge._replace(type=type) for type in EDGE_TYPES]
        absent += [Edge(edge.id2, type, edge.id1) for type in opposite]
        checks: list[tuple[str, Key | None]] = [(f"LINK.CHECK {other} ABSENT", None) for other in absent]
        return [
            *checks,
            (f"LINK.ADD {edge} DATA {value}" + " LIMIT 1" * edge.type.startswith("unique"), edge),
        ]
