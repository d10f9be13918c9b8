"""Workloads and checks for what READ COMMITTED blocks read under a lock. See docs/locks.md."""

import time
from collections import Counter
from collections.abc import Iterator
from random import Random

from promise_checks import check_writers
from promise_locks import hold_lock
from promise_record import Client, Record
from promise_workloads import get_shared_key

# Each protects the rows of `ordinals` that have its name. None changes a committed row.
LOCK_STATEMENTS = {
    "row": "SELECT FROM guards WHERE id = 0 FOR UPDATE",
    "key": "INSERT INTO guards VALUES (1); DELETE FROM guards WHERE id = 1",
    "advisory": "SELECT FROM pg_advisory_xact_lock(20)",
    "table": "LOCK TABLE guard_table IN EXCLUSIVE MODE",
}
EARLIER_QUERY_COUNT = 6

LOCKED_READ_SCHEMA = """
CREATE TABLE guards (id int PRIMARY KEY);
CREATE TABLE guard_table (id int PRIMARY KEY);
CREATE TABLE visits (id int PRIMARY KEY, n bigint);
CREATE TABLE ordinals (lock text, operation bigint, ordinal bigint);
CREATE INDEX ON ordinals (lock);
CREATE TABLE tallies (id bigint PRIMARY KEY, n bigint);
CREATE TABLE tally_writes (operation bigint, tally bigint, n bigint);
CREATE TABLE stocks (id int PRIMARY KEY, n bigint);
CREATE TABLE stock_writes (operation bigint);
INSERT INTO stocks VALUES (0, 0);
INSERT INTO guards VALUES (0);
INSERT INTO visits VALUES (0, 0);
CREATE FUNCTION take_lock(statement text, visits_first bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE part text;
BEGIN
  IF visits_first THEN PERFORM FROM visits FOR SHARE; END IF;
  FOREACH part IN ARRAY string_to_array(statement, ';') LOOP EXECUTE part; END LOOP;
END $$;
CREATE FUNCTION count_ordinals(name text, statement text, visits_first bool) RETURNS bigint
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM take_lock(statement, visits_first);
  RETURN (SELECT count(*) FROM ordinals WHERE lock = name);
END $$;
CREATE FUNCTION open_count(name text, statement text, visits_first bool) RETURNS refcursor
LANGUAGE plpgsql AS $$
DECLARE result refcursor := 'counted';
BEGIN
  PERFORM take_lock(statement, visits_first);
  OPEN result FOR SELECT count(*) FROM ordinals WHERE lock = name;
  RETURN result;
END $$;
"""
LOCKED_READ_FINAL_QUERIES = {
    "ordinals": "SELECT operation, lock, ordinal FROM ordinals ORDER BY 2, 3, 1",
    "tally_writes": "SELECT operation, tally, n FROM tally_writes ORDER BY 2, 3, 1",
    "stocks": "SELECT n FROM stocks",
    "stock_writes": "SELECT operation FROM stock_writes ORDER BY 1",
}


def count_under_lock(client: Client, generator: Random, form: str, lock: str) -> int:
    """Takes `lock` in the open block, and returns the number of its rows."""
    statement = "SELECT" if client.is_weakened else LOCK_STATEMENTS[lock]
    query = f"SELECT count(*) FROM ordinals WHERE lock = '{lock}'"
    arguments = [lock, statement, generator.random() < 0.5]
    if form == "routine":
        return client.execute_sql("SELECT count_ordinals(%s, %s, %s)", arguments)[0][0]
    if form == "routine-cursor":
        client.execute_sql("SELECT open_count(%s, %s, %s)", arguments)
    else:
        for _ in range(EARLIER_QUERY_COUNT if form == "long" else 0):
            client.execute_sql("SELECT FROM guard_table")
        client.execute_sql(statement)
    if form == "cursor":
        client.execute_sql(f"DECLARE counted CURSOR FOR {query}")
    hold_lock(generator)
    return client.execute_sql("FETCH counted" if "cursor" in form else query)[0][0]


def write_ordinal(client: Client, generator: Random) -> None:
    """Inserts the number of earlier rows. Changes of `visits` make the routines run again."""
    form = generator.choice(["query", "long", "cursor", "routine", "routine-cursor", "visit"])
    if form == "visit":
        with client.record_operation("visit", form):
            client.execute_sql("UPDATE visits SET n = n + 1")
        return
    lock = generator.choice(list(LOCK_STATEMENTS))
    with client.record_operation("ordinal", form) as operation:
        client.begin_block("READ COMMITTED")
        row = [lock, operation.identifier, count_under_lock(client, generator, form, lock)]
        hold_lock(generator)
        client.execute_sql("INSERT INTO ordinals VALUES (%s, %s, %s)", row)
        client.commit_block()


def increment_tally(client: Client, generator: Random) -> None:
    """Races other blocks to insert and increment one row, and then reads two tables at once."""
    key = get_shared_key(0.5)
    with client.record_operation("tally", "block") as operation:
        client.begin_block("READ COMMITTED")
        upsert = """INSERT INTO tallies VALUES (%s, 1)
                    ON CONFLICT (id) DO UPDATE SET n = tallies.n + 1 RETURNING n"""
        row = [operation.identifier, key, client.execute_sql(upsert, [key])[0][0]]
        time.sleep(generator.choice([0, 0.01]))
        client.execute_sql("INSERT INTO tally_writes VALUES (%s, %s, %s)", row)
        client.commit_block()
    with client.record_operation("tally-total", "read", False) as operation:
        client.begin_block("READ COMMITTED")
        operation.values["difference"] = client.execute_sql(
            "SELECT (SELECT coalesce(sum(n), 0)::bigint FROM tallies) - count(*) FROM tally_writes"
        )[0][0]
        client.commit_block()


def increment_stock(client: Client, generator: Random) -> None:
    """Its update may follow an undecided commit of the same node, which a query must then see."""
    with client.record_operation("stock", "block") as operation:
        client.begin_block("READ COMMITTED")
        client.execute_sql("UPDATE stocks SET n = n + 1 WHERE id = 0")
        client.execute_sql("INSERT INTO stock_writes VALUES (%s)", [operation.identifier])
        if generator.random() < 0.2:
            operation.values["difference"] = client.execute_sql(
                "SELECT n - (SELECT count(*) FROM stock_writes) FROM stocks"
            )[0][0]
        client.commit_block()


def check_stocks(record: Record) -> Iterator[str]:
    """The row counts every committed block, and each holder sees all earlier ones."""
    yield from check_writers(record, {"stock_writes": ("stock", "")})
    write_count = len(record.get_rows("stock_writes"))
    if (stock := record.get_rows("stocks")[0][0]) != write_count:
        yield f"the stock is {stock} after {write_count} increments"
    for block in record.select_operations("stock", outcome="ok"):
        if block.values.get("difference", 0) != 0:
            yield f"the stock differs from its writes in {block}"


def check_tallies(record: Record) -> Iterator[str]:
    """Each increment takes effect once or aborts, and each statement reads one snapshot."""
    yield from check_writers(record, {"tally_writes": ("tally", "")})
    counts: Counter[int] = Counter()
    for identifier, key, value in record.get_rows("tally_writes"):
        counts[key] += 1
        if value != counts[key]:
            yield f"operation {identifier} got {value} as increment {counts[key]} of tally {key}"
    for read in record.select_operations("tally-total", outcome="ok"):
        if read.values["difference"] != 0:
            yield f"the tallies differ from their writes in {read}"


def check_ordinals(record: Record) -> Iterator[str]:
    """Each holder that commits has counted the rows of all earlier holders."""
    yield from check_writers(record, {"ordinals": ("ordinal", "")})
    rows = record.get_rows("ordinals")
    for (lock, ordinal), count in Counter((lock, ordinal) for _, lock, ordinal in rows).items():
        if count > 1:
            forms = [
                operation.kind
                for operation in record.select_operations("ordinal")
                if (operation.identifier, lock, ordinal) in rows
            ]
            yield f"holders of lock {lock} have committed ordinal {ordinal} as {forms}"


LOCKED_READ_WORKLOADS = {
    "ordinal": write_ordinal,
    "tally": increment_tally,
    "stock": increment_stock,
}
LOCKED_READ_CHECKS = [check_ordinals, check_tallies, check_stocks]
