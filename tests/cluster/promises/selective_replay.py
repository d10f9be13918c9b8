"""The long run's workload and check for transactions of which only some statements are replayed.

A write increments its row's version, and each statement stores the versions that it read and wrote.
Those versions give the dependencies between transactions, which must form no cycle.
"""

import graphlib
import itertools
from collections import defaultdict
from collections.abc import Iterator
from random import Random

from checks import check_writers
from client import Client
from history import Operation, Record
from workloads import ISOLATION_LEVELS

HOT_KEYS = range(2)
# Some writers of these keys overlap, so that the sequencer adds statements to a replay.
WARM_KEYS = range(10, 18)
COLD_KEYS = range(100, 1000)
# One transaction uses this many adjacent cold keys.
OWN_KEY_COUNT = 3

SELECTIVE_SCHEMA = f"""
CREATE TABLE versions (key int PRIMARY KEY, version bigint NOT NULL);
CREATE TABLE accesses (operation bigint, statement int, is_write bool, key int, version bigint,
    PRIMARY KEY (operation, statement, is_write, key));
CREATE TABLE selective_writes (operation bigint);
INSERT INTO versions SELECT key, 0 FROM generate_series(0, {COLD_KEYS.stop}) key;
"""

SELECTIVE_FINAL_QUERIES = {
    "versions": "SELECT key, version FROM versions ORDER BY key",
    "accesses": "SELECT * FROM accesses ORDER BY operation, statement, is_write, key",
    "selective_writes": "SELECT operation FROM selective_writes ORDER BY 1",
}

INCREMENT = "UPDATE versions SET version = version + 1 WHERE key"
INSERT = "INSERT INTO accesses SELECT {prefix}"
# The cold key that an indirect statement uses depends on the version that it reads first. A replay
# can thus move its access to a row that another statement of the transaction has used.
INDIRECT = "WITH r AS (SELECT * FROM versions WHERE key = {key}), w AS"
TARGET = f"(SELECT {{first_own_key}} + version % {OWN_KEY_COUNT} FROM r)"
STATEMENTS = {
    "write": f"WITH w AS ({INCREMENT} = {{key}} RETURNING *) {INSERT}, true, * FROM w",
    "split-write": f"{INCREMENT} = {{key}}; {INSERT}, true, * FROM versions WHERE key = {{key}}",
    "read": f"{INSERT}, false, * FROM versions WHERE key = {{key}}",
    "range-read": f"{INSERT}, false, * FROM versions WHERE key BETWEEN {{key}} AND {{key}} + 1",
    "indirect-write": f"{INDIRECT} ({INCREMENT} = {TARGET} RETURNING *) "
    f"{INSERT}, false, * FROM r UNION ALL SELECT {{prefix}}, true, * FROM w",
    "indirect-read": f"{INDIRECT} (SELECT * FROM versions WHERE key = {TARGET}) "
    f"{INSERT}, false, * FROM r UNION ALL SELECT {{prefix}}, false, * FROM w",
    "select": "SELECT version FROM versions WHERE key = {key}",
}
ACCESS_COUNTS = {"range-read": 2, "indirect-write": 2, "indirect-read": 2}


def use_hot_and_cold_rows(client: Client, generator: Random) -> None:
    """Runs up to five statements, each on a hot, a warm or a cold row."""
    # Release 0.1.0 certifies the rows that a write reads only at SERIALIZABLE.
    levels = [] if client.record.is_upgrade else ISOLATION_LEVELS
    level = generator.choice([None, "SERIALIZABLE", *levels])
    # The other levels do not certify a plain SELECT.
    kinds = [kind for kind in STATEMENTS if kind != "select" or level == "SERIALIZABLE"]
    first_own_key = generator.choice(COLD_KEYS[:-OWN_KEY_COUNT])
    own_keys = range(first_own_key, first_own_key + OWN_KEY_COUNT)
    steps = []
    for kind in generator.choices(kinds, k=generator.randint(2, 5)):
        # The first key of an indirect statement sorts before its target in `accesses`.
        key_ranges = [HOT_KEYS, WARM_KEYS, *[own_keys] * (0 if "indirect" in kind else 2)]
        steps.append((kind, generator.choice(generator.choice(key_ranges))))
    settings = {"replay_transactions": generator.choice(["on", "on", "on", "off"])}
    with client.record_operation("selective", level or "implicit", True, **settings) as operation:
        operation.values |= {"steps": steps, "first_own_key": first_own_key, "selected": []}
        statements = [
            STATEMENTS[kind].format(
                prefix=f"{operation.identifier}, {index}", key=key, first_own_key=first_own_key
            )
            for index, (kind, key) in enumerate(steps)
        ]
        statements.append(f"INSERT INTO selective_writes VALUES ({operation.identifier})")
        if level is None:
            client.execute_sql(";".join(statements))
            return
        client.begin_block(level)
        for index, statement in enumerate(statements):
            for (version,) in client.execute_sql(statement):
                operation.values["selected"].append([index, False, steps[index][1], version])
        client.commit_block()


def list_accesses(record: Record) -> dict[Operation, list[list[int]]]:
    """By committed transaction: its [statement, is_write, key, version] lists, in order."""
    stored = defaultdict(list)
    for identifier, *access in record.get_rows("accesses"):
        stored[identifier].append(access)
    committed = {*stored, *(row[0] for row in record.get_rows("selective_writes"))}
    return {
        operation: sorted(stored[operation.identifier] + operation.values["selected"])
        for operation in record.select_operations("selective")
        if operation.identifier in committed
    }


def check_statements(operation: Operation, accesses: list[list[int]]) -> Iterator[str]:
    """Every statement took effect once, and saw the results of the earlier ones."""
    first_own_key = operation.values["first_own_key"]
    for index, (kind, _) in enumerate(operation.values["steps"]):
        found = [access for access in accesses if access[0] == index]
        if len(found) != ACCESS_COUNTS.get(kind, 1):
            yield f"statement {index} stored the accesses {found}: {operation}"
        elif "indirect" in kind and found[1][2] != first_own_key + found[0][3] % OWN_KEY_COUNT:
            yield f"statement {index} used the key of another version, {found}: {operation}"
    versions: dict[int, int] = {}
    for _, is_write, key, version in accesses:
        if key in versions and version != versions[key] + is_write:
            yield f"the versions of key {key} are inconsistent in {accesses}: {operation}"
        versions[key] = version


def check_dependencies(
    accesses: dict[Operation, list[list[int]]], writers: dict[tuple[int, int], Operation]
) -> Iterator[str]:
    """The dependencies and the order in real time allow one serial order."""
    graph: graphlib.TopologicalSorter[object] = graphlib.TopologicalSorter()
    for operation, own_accesses in accesses.items():
        for _, is_write, key, version in own_accesses:
            earlier = writers.get((key, version - is_write))
            later = writers.get((key, version + 1))
            for first, second in [(earlier, operation), (operation, later)]:
                if first and second and first is not second:
                    graph.add(second, first)
    # Each time is a vertex, which follows the acknowledgements and precedes the starts at it.
    times = sorted({time for each in accesses for time in (each.start_time, each.end_time)})
    for earlier_time, later_time in itertools.pairwise(times):
        graph.add(later_time, earlier_time)
    for operation in accesses:
        graph.add(operation, operation.start_time)
        if operation.outcome == "ok":
            graph.add(operation.end_time, operation)
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        cycle = [(each, accesses[each]) for each in error.args[1] if isinstance(each, Operation)]
        yield f"no serial order explains these transactions: {cycle[:6]}"


def check_selective_replays(record: Record) -> Iterator[str]:
    """Transactions are atomic and strictly serializable, whichever statements were replayed."""
    yield from check_writers(record, {"selective_writes": ("selective", "")})
    accesses = list_accesses(record)
    writers = {}
    written_versions = defaultdict(list)
    for operation, own_accesses in accesses.items():
        if operation.outcome == "failed":
            yield f"a failed transaction is visible: {operation}"
        yield from check_statements(operation, own_accesses)
        for _, is_write, key, version in own_accesses:
            if is_write:
                writers[key, version] = operation
                written_versions[key].append(version)
    for key, final_version in record.get_rows("versions"):
        if sorted(written_versions[key]) != list(range(1, final_version + 1)):
            yield f"the writes of key {key} are not the versions 1 to {final_version}, once each"
    yield from check_dependencies(accesses, writers)
