"""Measures the server CPU time of routines and triggers on one Quorate node and on PostgreSQL 15.

PYTHONPATH=tests/library python3 tests/benchmarks/compare_routines.py
"""

import statistics

from compare_queries import compare_statement, start_servers

STEP_COUNT = 20_000
SCHEMA = f"""
    CREATE TABLE items (id int PRIMARY KEY, amount int);
    INSERT INTO items SELECT i, i % 10 FROM generate_series(1, {STEP_COUNT}) i;
    CREATE TABLE stamped (LIKE items INCLUDING ALL);
    CREATE TABLE audited (LIKE items INCLUDING ALL);
    CREATE TABLE audit (LIKE items INCLUDING ALL);
    CREATE FUNCTION add_one(value bigint) RETURNS bigint LANGUAGE plpgsql
        AS 'BEGIN RETURN value + 1; END';
    CREATE FUNCTION add_two(value bigint) RETURNS bigint IMMUTABLE RETURN value + 2;
    CREATE FUNCTION get_amount(item int) RETURNS int STABLE LANGUAGE sql
        AS 'SELECT amount FROM items WHERE id = item';
    CREATE FUNCTION list_numbers() RETURNS SETOF int LANGUAGE plpgsql
        AS 'BEGIN FOR i IN 1..{STEP_COUNT} LOOP RETURN NEXT i; END LOOP; END';
    CREATE FUNCTION stamp_row() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.amount := NEW.amount + 1; RETURN NEW; END';
    CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO audit VALUES (NEW.id, NEW.amount); RETURN NULL; END';
    CREATE TRIGGER stamp BEFORE INSERT ON stamped FOR EACH ROW EXECUTE FUNCTION stamp_row();
    CREATE TRIGGER audit AFTER INSERT ON audited FOR EACH ROW EXECUTE FUNCTION audit_row()"""
LOOP = f"FOR i IN 1..{STEP_COUNT} LOOP {{}}; END LOOP"
ROLLED_BACK = "BEGIN {}; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END"
BODIES = {
    "Arithmetic and `IF`": LOOP.format("IF i % 3 = 0 THEN n := n + i; ELSE n := n - 1; END IF"),
    "Text": LOOP.format("n := n + length(upper('parcel ' || i))"),
    "Array element": LOOP.format("a[i] := i; n := n + a[i]"),
    "PL/pgSQL call": LOOP.format("n := add_one(n)"),
    "PL/pgSQL function in a query": "SELECT sum(add_one(id)) INTO n FROM items",
    "SQL expression function in a query": "SELECT sum(add_two(id)) INTO n FROM items",
    "SQL query function in a query": "SELECT sum(get_amount(id)) INTO n FROM items",
    "`SELECT INTO`": LOOP.format("SELECT amount INTO n FROM items WHERE id = i"),
    "`EXECUTE`": LOOP.format("EXECUTE 'SELECT amount FROM items WHERE id = $1' INTO n USING i"),
    "`FOR` over a query": "FOR r IN TABLE items LOOP n := n + r.amount; END LOOP",
    "`RETURN NEXT`": "SELECT sum(i) INTO n FROM list_numbers() i",
    "Block with a handler": LOOP.format("BEGIN n := n + 1; EXCEPTION WHEN others THEN END"),
    "Handled error": LOOP.format("BEGIN n := i / n; EXCEPTION WHEN others THEN END"),
    "`INSERT`": ROLLED_BACK.format(LOOP.format("INSERT INTO audit VALUES (i, i)")),
    "Row with a `BEFORE` trigger": ROLLED_BACK.format("INSERT INTO stamped TABLE items"),
    "Row with an auditing trigger": ROLLED_BACK.format("INSERT INTO audited TABLE items"),
}


def main() -> None:
    with start_servers() as servers:
        for server in servers:
            server.connection.execute(SCHEMA)
        print("| Step | Quorate, ns | PostgreSQL, ns | Ratio |\n|---|---|---|---|")
        for name, body in BODIES.items():
            for server in servers:
                server.connection.execute(
                    "CREATE OR REPLACE FUNCTION run_steps() RETURNS bigint LANGUAGE plpgsql AS $$"
                    f"DECLARE n bigint := 0; a int[]; r record; BEGIN {body}; RETURN n; END $$"
                )
            quorate, postgres = (
                statistics.median(milliseconds) * 1e6 / STEP_COUNT
                for milliseconds in compare_statement(servers, "SELECT run_steps()", 3)
            )
            print(f"| {name} | {quorate:,.0f} | {postgres:,.0f} | {quorate / postgres:.1f} |")


if __name__ == "__main__":
    main()
