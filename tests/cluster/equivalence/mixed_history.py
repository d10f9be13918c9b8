"""Records concurrent statements, batches and reports, and checks them against a serial execution.

Each write inserts a marker, so the change feed gives the order of the commits, also of those whose
outcome no client has learned. The serial execution runs on PostgreSQL.
"""

import re
import time
from dataclasses import dataclass

import psycopg

ACCOUNT_COUNT = 5000
HOT_ACCOUNT_COUNT = 40
# Every update depends on the order. The effects on other rows do not depend on the order of one
# statement's rows, which differs between the servers.
SCHEMA = f"""
    CREATE TABLE branches (id int PRIMARY KEY, total bigint);
    INSERT INTO branches SELECT i, 0 FROM generate_series(0, 499) i;
    CREATE TABLE accounts (
      id int PRIMARY KEY, amount bigint, version int, branch int REFERENCES branches, note text);
    CREATE INDEX ON accounts (amount);
    INSERT INTO accounts SELECT i, i, 0, i % 500 FROM generate_series(1, {ACCOUNT_COUNT}) i;
    CREATE TABLE events (id int, account int, PRIMARY KEY (account, id));
    CREATE TABLE latest (account int PRIMARY KEY, amount bigint);
    CREATE TABLE markers (id int PRIMARY KEY);
    CREATE TABLE reports (id int PRIMARY KEY, total numeric);
    CREATE FUNCTION prepare_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      IF NEW.amount % 11 = 0 THEN RETURN NULL; END IF;
      NEW.version = OLD.version + 1;
      IF NEW.amount % 8 = 1 THEN NEW.note = repeat(NEW.amount::text, NEW.amount::int % 900); END IF;
      IF NEW.amount % 13 = 0 THEN
        UPDATE branches SET total = total + NEW.amount WHERE id = NEW.branch;
      END IF;
      RETURN NEW;
    END $$;
    CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE FUNCTION record_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      IF NEW.amount % 3 = 0 THEN
        INSERT INTO latest VALUES (NEW.id, OLD.amount)
          ON CONFLICT (account) DO UPDATE SET amount = latest.amount + OLD.amount;
      ELSIF NEW.amount % 7 = 0 THEN
        DELETE FROM latest WHERE account = NEW.id;
      END IF;
      RETURN NULL;
    END $$;
    CREATE TRIGGER kept BEFORE DELETE ON accounts FOR EACH ROW WHEN (OLD.id % 2 = 0)
      EXECUTE FUNCTION skip_row();
    CREATE TRIGGER early BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION prepare_update();
    CREATE TRIGGER late AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION record_update();
    CREATE FUNCTION move_amount(source int, step int) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE moved bigint;
    BEGIN
      UPDATE accounts SET amount = (amount * 3 + step) % 100003 WHERE id = source
        RETURNING amount INTO moved;
      UPDATE accounts SET amount = amount + moved % 5 WHERE id = moved % {HOT_ACCOUNT_COUNT};
      RETURN moved;
    END $$"""
NEXT_AMOUNT = "(accounts.amount * 3 + TAG) % 100003"
STATEMENTS = [
    f"UPDATE accounts SET amount = {NEXT_AMOUNT} WHERE id = KEY RETURNING amount, version",
    "SELECT move_amount(KEY, TAG)",
    "DELETE FROM accounts WHERE id = KEY AND amount % 9 = 0",
    "UPDATE branches SET total = total + 1 WHERE id = KEY",
]
BATCHES = [
    f"UPDATE accounts SET amount = {NEXT_AMOUNT} WHERE id = ANY (IDS) AND amount % 5 <> 0",
    f"""UPDATE accounts SET amount = {NEXT_AMOUNT} + position, branch = amount % 500
        FROM unnest(IDS) WITH ORDINALITY AS batch (id, position)
        WHERE accounts.id = batch.id AND amount % 4 <> 0 RETURNING accounts.*, position""",
    f"""WITH inserted AS (
          INSERT INTO events SELECT TAG / 8, unnest(IDS) ON CONFLICT DO NOTHING RETURNING account)
        UPDATE accounts SET amount = {NEXT_AMOUNT} + counts.n
        FROM (SELECT account, count(*) AS n FROM inserted GROUP BY 1) AS counts
        WHERE id = counts.account""",
    f"""INSERT INTO accounts SELECT id, TAG, 0, id % 500 FROM unnest(IDS) AS id
        ON CONFLICT (id) DO UPDATE SET amount = {NEXT_AMOUNT} RETURNING id, amount""",
    """UPDATE accounts SET amount = (accounts.amount + latest.amount) % 100003
       FROM unnest(IDS) AS batch (id), latest
       WHERE accounts.id = batch.id AND latest.account = batch.id""",
    "DELETE FROM accounts WHERE id = ANY (IDS) AND amount % 17 = 0 RETURNING amount",
    f"""MERGE INTO accounts USING unnest(IDS) AS batch (id) ON accounts.id = batch.id
        WHEN MATCHED AND amount % 19 = 0 THEN DELETE
        WHEN MATCHED THEN UPDATE SET amount = {NEXT_AMOUNT}
        WHEN NOT MATCHED THEN INSERT VALUES (batch.id, TAG, 0, 0)""",
    f"""UPDATE accounts SET amount = {NEXT_AMOUNT}
        WHERE id BETWEEN KEY AND KEY + 60 AND amount % 3 <> 0""",
]
# Each scans enough entries for the rounds on its origin.
SCANS = [
    f"""UPDATE accounts SET amount = {NEXT_AMOUNT}
        WHERE (id < 30 OR id % 97 = KEY) AND amount % 3 > 0""",
    f"""UPDATE accounts SET amount = {NEXT_AMOUNT}, branch = amount % 500
        WHERE id <= 1500 AND (amount + TAG) % 40 = 0 RETURNING id, amount""",
    f"""UPDATE accounts SET amount = {NEXT_AMOUNT}
        WHERE amount BETWEEN 50 * KEY AND 50 * KEY + 1600 AND id % 30 = KEY % 30""",
    "DELETE FROM accounts WHERE id < 2000 AND amount % 301 = KEY RETURNING id",
]
BATCHES += SCANS
# Its row is never deleted. An absent one has no lock, so the block would be serial elsewhere.
LOCKING_BLOCK = f"""BEGIN ISOLATION LEVEL READ COMMITTED;
    SELECT amount FROM accounts WHERE id = 2 * KEY FOR UPDATE;
    UPDATE accounts SET amount = {NEXT_AMOUNT} WHERE id = 2 * KEY; MARKER; COMMIT"""
TOTAL = "SELECT sum(amount * id + version) FROM accounts"
# Each is followed by the query of its result.
REPORTS = [
    (f"CREATE TABLE report_TAG AS {TOTAL}", "TABLE report_TAG"),
    (f"CREATE TEMP TABLE report_TAG AS {TOTAL}", "TABLE report_TAG"),
    (
        f"SET TRANSACTION ISOLATION LEVEL READ COMMITTED;INSERT INTO reports SELECT TAG, ({TOTAL})",
        "SELECT total FROM reports WHERE id = TAG",
    ),
]
TABLE_NAMES = ["branches", "accounts", "events", "latest", "markers"]


@dataclass
class Request:
    tag: int
    sql: str
    # Set for a report.
    result_query: str | None = None
    send_time: float = 0
    receive_time: float = float("inf")
    # Set once it is acknowledged.
    results: list | None = None
    # Set if it has certainly not committed.
    sqlstate: str | None = None


def generate_request(random, tag, kind):
    key = random.randint(1, HOT_ACCOUNT_COUNT)
    ids = random.sample(range(1, HOT_ACCOUNT_COUNT), 15)
    ids += random.sample(range(HOT_ACCOUNT_COUNT, ACCOUNT_COUNT), random.randint(20, 60))
    random.shuffle(ids)

    def fill_template(template):
        template = template.replace("MARKER", "INSERT INTO markers VALUES (TAG)")
        template = template.replace("IDS", f"'{set(ids)}'::int[]")
        return template.replace("KEY", str(key)).replace("TAG", str(tag))

    if kind == "report":
        return Request(tag, *map(fill_template, random.choice(REPORTS)))
    if kind == "block":
        return Request(tag, fill_template(LOCKING_BLOCK))
    statements = [random.choice(BATCHES if kind == "batch" else STATEMENTS), "MARKER"]
    if random.random() < 0.2:
        statements.append(random.choice(STATEMENTS))
    random.shuffle(statements)
    return Request(tag, fill_template("; ".join(statements)))


def fetch_results(connection, sql):
    cursor = connection.execute(sql)
    results = []
    while True:
        rows = sorted(cursor.fetchall(), key=repr) if cursor.description else None
        results.append((cursor.statusmessage, rows))
        if not cursor.nextset():
            return results


def run_request(connection, request):
    """Records the outcome. Raises psycopg.Error unless the connection can be used again."""
    request.send_time = time.monotonic()
    try:
        results = fetch_results(connection, request.sql)
    except psycopg.errors.SerializationFailure as error:
        request.sqlstate = error.sqlstate
        connection.rollback()
        return
    request.receive_time = time.monotonic()
    if request.result_query:
        results = connection.execute(request.result_query).fetchone()[0]
    request.results = results


def summarize_changes(changes):
    """A branch's totals before its last one depend on the order of the statement's rows."""
    last_changes = {change.partition(" total")[0]: change for change in changes}
    return sorted(last_changes[change.partition(" total")[0]] for change in changes)


def read_feed(connection, slot_name):
    """Returns a dictionary from each committed marker, in order, to the sorted changes."""
    transactions = {}
    for (line,) in connection.execute(
        "SELECT data FROM pg_logical_slot_get_changes(%s, NULL, NULL)", [slot_name]
    ):
        if line.startswith("BEGIN"):
            changes = []
        elif line.startswith("table "):
            # Whether an unchanged note is shown depends on how the server has stored it.
            changes.append(line.partition(" note[text]")[0])
        elif marker := re.search(r"markers: INSERT: id\[integer\]:(\d+)", "\n".join(changes)):
            assert int(marker[1]) not in transactions, f"marker {marker[1]} has committed twice"
            transactions[int(marker[1])] = summarize_changes(changes)
    return transactions


def read_tables(connection):
    """The last query reads the secondary index."""
    queries = [f"TABLE {name}" for name in TABLE_NAMES]
    queries.append("SELECT id FROM accounts WHERE amount BETWEEN 0 AND 2000")
    return fetch_results(connection, ";".join(queries))


def find_violations(requests, feed, tables, reference):
    """`reference` is a connection to PostgreSQL, in a database with nothing but SCHEMA."""
    reference.execute("SELECT pg_create_logical_replication_slot('serial', 'test_decoding', true)")
    by_tag = {request.tag: request for request in requests}
    order = [by_tag[tag] for tag in feed]
    for request in requests:
        if not request.result_query and request.results and request.tag not in feed:
            yield f"lost: {request}"
    totals = [reference.execute(TOTAL).fetchone()[0]]
    for request in order:
        expected = fetch_results(reference, request.sql)
        totals.append(reference.execute(TOTAL).fetchone()[0])
        if request.sqlstate or request.results not in (None, expected):
            yield f"wrong result: {request}, {expected=}"
    for tag, changes in read_feed(reference, "serial").items():
        if changes != feed[tag]:
            yield f"wrong changes: {by_tag[tag]}, {set(changes) ^ set(feed[tag])}"
    if tables != read_tables(reference):
        yield "wrong tables"
    for report in requests:
        if report.result_query and report.results:
            earlier_count = max(
                (n for n, write in enumerate(order, 1) if write.receive_time < report.send_time),
                default=0,
            )
            if report.results not in totals[earlier_count:]:
                yield f"wrong report: {report}"
