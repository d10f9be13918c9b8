"""Comparisons of a cluster under concurrency with a single node that has none.

Each takes a seed and yields one (outcome, description) pair per case. The outcome "different" is a
wrong answer. The others count how often the case had the concurrency that it was meant to have.
"""

import itertools
import time

from cluster import DEFAULT_TIMEOUT
from random_statements import (
    PARAMETER_WRITES,
    READS,
    SESSION_QUERY,
    SESSION_SETUP,
    SESSION_STATEMENTS,
    SNAPSHOT_LEVELS,
    TYPE_CHANGES,
    StatementGenerator,
)
from recorded_session import Session, describe_difference, is_aborted

STEP_COUNT = 12
INCREMENT = "UPDATE public.counter SET amount = amount + 1 WHERE id = 1"
# These use session state that a rollback does not restore.
NONTRANSACTIONAL_WORDS = ("setval", "lastval", "currval", "PREPARE", "DEALLOCATE", "DISCARD")
# These tell a pipeline from a Query message, as in PostgreSQL.
GROUP_WORDS = ("DECLARE", "DISCARD", "LOCK", "PREPARE")
# A statement without a result after this long is assumed to wait for the other transaction.
LOCK_WAIT_SECONDS = 0.2


def open_session(node, user, level, **settings):
    # A linearizable read makes the node apply the schema before the session uses it.
    node.execute_sql("TABLE public.counter")
    session = Session(node, user, default_transaction_isolation=level, **settings)
    session.require_success(SESSION_SETUP)
    return session


def choose_settings(generator):
    return {"quorate.replay_transactions": generator.random.choice(["on", "off"])}


def choose_reference_protocol(request, protocol):
    """A pipeline around an INCREMENT must equal the same statements in one Query message."""
    is_comparable = INCREMENT in request and not any(word in request for word in GROUP_WORDS)
    return "query" if protocol == "pipeline" and is_comparable else protocol


def compare_steps(subject, reference, lagging_node, seed, case, generate_step):
    """Runs steps of a change through `subject`, then a request on `lagging_node`."""
    generator = StatementGenerator(seed)
    level, user = case.level, case.user
    settings = choose_settings(generator)
    subject.reset_schema(case.setup)
    reference.reset_schema(case.setup)
    with (
        open_session(lagging_node, user, level, dbname=subject.name, **settings) as subject_session,
        open_session(reference.node, user, level, dbname=reference.name) as reference_session,
    ):

        def run_step(database, session, change, request, protocol):
            results = database.session.run_with_retries(change)
            results += session.run_with_retries(request, protocol)
            return results + session.run_query(SESSION_QUERY) + database.read_state()

        for index in range(STEP_COUNT):
            step = generate_step(generator, case.templates)
            conflict_count = lagging_node.get_metrics()["quorate_conflicts_total"]
            abort_count = subject_session.abort_count
            actual = run_step(subject, subject_session, *step)
            change, request, protocol = step
            reference_protocol = choose_reference_protocol(request, protocol)
            expected = run_step(reference, reference_session, change, request, reference_protocol)
            has_conflict = lagging_node.get_metrics()["quorate_conflicts_total"] > conflict_count
            is_retried = subject_session.abort_count > abort_count
            if is_retried and any(word in step[1] for word in NONTRANSACTIONAL_WORDS):
                # As in PostgreSQL, the client's own retry starts from another session state.
                yield "retried", ""
                return
            if actual != expected:
                difference = describe_difference(actual, expected)
                yield "different", f"{seed=} {case.name} {index=} {level=} {step=}: {difference}"
                return
            yield "retried" if is_retried else "rerun" if has_conflict else "independent", ""


def generate_request(generator, templates):
    """One statement, alone or in a block."""
    request_format = generator.random.choice(
        ["{}", "{}", "BEGIN; {}; END", "BEGIN; SELECT; {}; END", "BEGIN; SAVEPOINT s; {}; END"]
    )
    return request_format.format(generator.generate_statement(templates))


def generate_lagging_step(generator, templates):
    """A request that depends on the change before it."""
    change = generator.generate_statement(templates)
    request = generate_request(generator, templates)
    return change, request, generator.random.choice(["query", "pipeline", "prepared"])


def generate_parameter_step(generator, _):
    """A write whose parameter gets its type from the column that was just changed."""
    change = generator.generate_statement(TYPE_CHANGES)
    request = generate_request(generator, PARAMETER_WRITES)
    return change, request, generator.random.choice(["pipeline", "prepared", "cached", "cached"])


def generate_rerun_step(generator, templates):
    """A transaction whose first attempt loses on a row that it does not return."""
    templates = generator.random.choice(
        [templates + READS, SESSION_STATEMENTS[:3], SESSION_STATEMENTS]
    )
    statements = [
        generator.generate_statement(templates) for _ in range(generator.random.randint(1, 4))
    ]
    statements.insert(generator.random.randint(0, len(statements)), INCREMENT)
    if generator.random.random() < 0.3:
        return INCREMENT, ";".join(["BEGIN", *statements, "COMMIT"]), "prepared"
    return INCREMENT, ";".join(statements), generator.random.choice(["query", "pipeline"])


def run_interleaved(sessions, transactions, random):
    """Sends the statements in a random order, and returns the results of each transaction."""
    queues = [list(statements) for statements in transactions]
    results = [[] for _ in transactions]
    waiting_indexes = set()
    deadline = time.monotonic() + DEFAULT_TIMEOUT
    while indexes := [index for index, queue in enumerate(queues) if queue]:
        assert time.monotonic() < deadline, f"no progress with {queues=} of {transactions=}"
        index = random.choice(indexes)
        if index not in waiting_indexes:
            sessions[index].send_query(queues[index][0])
            waiting_indexes.add(index)
        if statement_results := sessions[index].poll_results(LOCK_WAIT_SECONDS):
            waiting_indexes.remove(index)
            results[index] += statement_results
            queues[index].pop(0)
            if statement_results[-1].is_error:
                sessions[index].end_transaction()
                queues[index].clear()
    return results


def compare_interleaving(subject, reference, nodes, seed, case):
    """Two interleaved blocks must equal a serial order of those that were not aborted."""
    generator = StatementGenerator(seed)
    random = generator.random
    level, user = case.level, case.user
    # The weaker levels permit anomalies of plain reads, and phantoms.
    if case.reads_ranges:
        level = "serializable"
    elif level not in SNAPSHOT_LEVELS:
        level = "repeatable read"
    # As documented, a write to the source of a materialized view does not abort its refresh.
    templates = [template for template in case.templates if "MATERIALIZED" not in template]
    templates += [INCREMENT] * 3 + READS * (level == "serializable")
    transactions = [
        [
            "BEGIN; SELECT",
            *(generator.generate_statement(templates) for _ in range(count)),
            "COMMIT",
        ]
        for count in random.choices([1, 2, 3], k=2)
    ]
    users = ["admin", user]
    settings = {"dbname": subject.name, **choose_settings(generator)}

    subject.reset_schema(case.setup)
    with (
        open_session(random.choice(nodes), users[0], level, **settings) as first,
        open_session(random.choice(nodes), users[1], level, **settings) as second,
    ):
        results = run_interleaved([first, second], transactions, random)
    indexes = [index for index in range(2) if not is_aborted(results[index])]
    actual = [result for index in indexes for result in results[index]] + subject.read_state()

    differences = []
    for order in itertools.permutations(indexes):
        reference.reset_schema(case.setup)
        with (
            open_session(reference.node, users[0], level, dbname=reference.name) as first,
            open_session(reference.node, users[1], level, dbname=reference.name) as second,
        ):
            serial_results = {
                index: [first, second][index].run_with_retries(";".join(transactions[index]))
                for index in order
            }
        expected = [result for index in indexes for result in serial_results[index]]
        expected += reference.read_state()
        if actual == expected:
            yield ("both aborted", "one aborted", "none aborted")[len(indexes)], ""
            return
        differences.append(f"{order=}: {describe_difference(actual, expected)}")
    yield "different", f"{seed=} {case.name} {level=} {transactions=} {differences=}"
