"""Compares sessions that retry their blocks with a serial execution in the order of the commits.

A retry starts with the state that its conflict left: implicit locks, and exempt statements. Every
block writes and uses only certified reads, so the order of the commits is a serial order.
"""

import itertools
import time
from dataclasses import dataclass, field

from cluster import DEFAULT_TIMEOUT
from comparisons import choose_settings, open_session
from random_statements import CERTIFIED_TOPICS, SNAPSHOT_LEVELS, WORKER_STEPS, StatementGenerator
from recorded_session import Result, describe_difference, is_aborted

WORKLOAD_NAMES = [*CERTIFIED_TOPICS, "queue"]
BLOCK_COUNT = 5
# After this long without a result, the other session may proceed. Any order is valid.
POLL_SECONDS = 0.02


@dataclass
class Block:
    statements: list[str]
    # Those of the latest attempt, for each statement that has ended.
    results: list[list[Result]] = field(default_factory=list)
    # When the latest statement was sent, and when its result was read.
    send_time: float = 0
    receive_time: float = 0


def generate_block(generator, workload):
    if workload == "queue":
        statements = [generator.generate_statement([step]) for step in WORKER_STEPS]
    else:
        count = generator.random.choice([1, 1, 2])
        statements = [
            generator.generate_statement(CERTIFIED_TOPICS[workload]) for _ in range(count)
        ]
    marker = generator.generate_statement(["INSERT INTO uses VALUES (0, TAG)"])
    return Block(["BEGIN", *statements, marker, "COMMIT"])


def run_blocks(sessions, block_lists, random):
    """Alternates the statements at random, and repeats each block until it is not aborted."""
    queues = [list(blocks) for blocks in block_lists]
    waiting_indexes = set()
    deadline = time.monotonic() + DEFAULT_TIMEOUT
    while indexes := [index for index, queue in enumerate(queues) if queue]:
        assert time.monotonic() < deadline, f"no progress with {queues=}"
        index = random.choice(indexes)
        session, block = sessions[index], queues[index][0]
        if index not in waiting_indexes:
            block.send_time = time.monotonic()
            session.send_query(block.statements[len(block.results)])
            waiting_indexes.add(index)
        if not (results := session.poll_results(POLL_SECONDS)):
            continue
        waiting_indexes.remove(index)
        block.receive_time = time.monotonic()
        block.results.append(results)
        if is_aborted(results):
            session.end_transaction()
            session.abort_count += 1
            block.results.clear()
            continue
        assert not results[-1].is_error, block
        if len(block.results) == len(block.statements):
            queues[index].pop(0)


def list_commit_orders(blocks):
    """Yields each order that agrees with the times of the COMMIT statements."""
    if not blocks:
        yield []
    for block in blocks:
        others = [other for other in blocks if other is not block]
        if all(other.receive_time > block.send_time for other in others):
            yield from ([block, *order] for order in list_commit_orders(others))


def run_serially(reference, order):
    """Returns the recorded results of the blocks in `order`, and those of the reference."""
    reference.reset_schema()
    actual, expected = [], []
    with open_session(reference.node, "admin", "serializable") as session:
        for block in order:
            for statement, results in zip(block.statements, block.results, strict=True):
                # SKIP LOCKED may skip a row, but must not return an outdated one.
                if "SKIP LOCKED" not in statement or results[0].rows:
                    actual += results
                    expected += session.run_query(statement)
    return actual, expected + reference.read_state()


def compare_commit_order(subject, reference, nodes, workload, seed):
    generator = StatementGenerator(seed)
    level = SNAPSHOT_LEVELS[seed % len(SNAPSHOT_LEVELS)]
    block_lists = [
        [generate_block(generator, workload) for _ in range(BLOCK_COUNT)] for _ in range(2)
    ]
    settings = choose_settings(generator)
    subject.reset_schema()
    with (
        open_session(generator.random.choice(nodes), "admin", level, **settings) as first,
        open_session(generator.random.choice(nodes), "admin", level, **settings) as second,
    ):
        run_blocks([first, second], block_lists, generator.random)
    state = subject.read_state()

    differences = []
    for order in list_commit_orders(list(itertools.chain(*block_lists))):
        actual, expected = run_serially(reference, order)
        if actual + state == expected:
            yield "retried" if first.abort_count + second.abort_count else "independent", ""
            return
        differences.append(describe_difference(actual + state, expected))
    yield "different", f"{seed=} {level=} {settings=} {order=} {differences=}"
