"""The long run's workload and check for functions, procedures, triggers and temporary tables."""

from collections import Counter
from collections.abc import Iterator
from random import Random

from promise_long_workloads import read_equal_results
from promise_record import Client, Record
from promise_workloads import ISOLATION_LEVELS, choose_replay_settings

LEDGER_COUNT = 6

ROUTINE_SCHEMA = f"""
CREATE TABLE ledgers (id int PRIMARY KEY, entry_count bigint);
CREATE TABLE entries (
    id bigserial PRIMARY KEY, operation bigint, part int, ledger int, ordinal bigint);
INSERT INTO ledgers SELECT id, 0 FROM generate_series(0, {LEDGER_COUNT - 1}) id;
CREATE FUNCTION count_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE ledgers SET entry_count = entry_count + 1 WHERE id = NEW.ledger
        RETURNING entry_count INTO STRICT NEW.ordinal;
    RETURN NEW;
END $$;
CREATE TRIGGER count_entry BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION count_entry();
CREATE FUNCTION add_entry(bigint, int, int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO entries (operation, part, ledger) VALUES ($1, -1, $3);
    RAISE division_by_zero;
EXCEPTION WHEN OTHERS THEN
    INSERT INTO entries (operation, part, ledger) VALUES ($1, $2, $3);
END $$;
CREATE PROCEDURE commit_entries(bigint, int) LANGUAGE plpgsql AS $$
DECLARE
    part int := 0;
BEGIN
    WHILE part < 2 LOOP
        part := part + 1;
        PERFORM add_entry($1, part, $2);
        COMMIT;
    END LOOP;
    -- This third transaction can fail too, so its outcome must be visible.
    PERFORM add_entry($1, 3, $2);
END $$;
"""

ROUTINE_FINAL_QUERIES = {
    "entries": "SELECT operation, part, ledger, ordinal FROM entries ORDER BY ledger, ordinal"
}


def call_routine(client: Client, generator: Random) -> None:
    """Adds an operation's parts to a ledger, whose trigger numbers its entries."""
    ledger = generator.randrange(LEDGER_COUNT)
    kinds = ["function", "block", "procedure", "temporary", "compare"]
    kind = generator.choices(kinds, [5, 5, 5, 1, 5])[0]
    if kind == "compare":
        queries = [
            f"SELECT entry_count FROM ledgers WHERE id = {ledger}",
            f"SELECT count(*) FROM entries WHERE ledger = {ledger}",
        ]
        read_equal_results(client, generator, "routine", queries)
        return
    settings = choose_replay_settings(generator)
    with client.record_operation("routine", kind, True, **settings) as operation:
        select = f"SELECT add_entry({operation.identifier}, part, {ledger}) FROM"
        if kind == "function":
            client.execute_sql(f"{select} generate_series(1, 2) part")
        elif kind == "procedure":
            client.execute_sql(f"CALL commit_entries({operation.identifier}, {ledger})")
        elif kind == "temporary":
            client.execute_sql(
                "CREATE TEMPORARY TABLE IF NOT EXISTS parts (part int) ON COMMIT DELETE ROWS;"
                f"INSERT INTO parts VALUES (1), (2); {select} parts ORDER BY part"
            )
        else:
            client.begin_block(generator.choice(ISOLATION_LEVELS))
            client.execute_sql(f"{select} (SELECT 1 part) parts")
            client.execute_sql(f"{select} (SELECT 2 part) parts")
            client.commit_block()


def check_routines(record: Record) -> Iterator[str]:
    """Routines and triggers take effect once. A procedure that fails keeps its earlier parts."""
    entry_counts: Counter[int] = Counter()
    parts: dict[int, list[int]] = {}
    for identifier, part, ledger, ordinal in record.get_rows("entries"):
        parts.setdefault(identifier, []).append(part)
        entry_counts[ledger] += 1
        if ordinal != entry_counts[ledger]:
            yield f"ledger {ledger} has ordinal {ordinal}, expected {entry_counts[ledger]}"
    for operation in record.select_operations("routine"):
        stored = parts.pop(operation.identifier, [])
        is_procedure = operation.kind == "procedure"
        complete = [[1, 2, 3]] if is_procedure else [[1, 2]]
        partial = [[], [1], [1, 2]] if is_procedure else [[]]
        expected = {"ok": complete, "failed": partial, "unknown": partial + complete}[
            operation.outcome
        ]
        if operation.is_write and stored not in expected:
            yield f"entries has the parts {stored}, expected one of {expected}, for {operation}"
    if parts:
        yield f"entries has rows that no client wrote: {parts}"
