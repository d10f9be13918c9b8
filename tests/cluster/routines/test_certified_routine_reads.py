"""What a routine reads on behalf of a write is certified, and its errors are confirmed."""

import pytest
from node_operations import delay_lagging_node
from outcomes import SUCCESS, execute_with_retry, try_execute
from sql_workloads import LAGGING_NODE

LAGGING_SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, is_shipped bool);
    CREATE TABLE shipments (id int);
    CREATE SEQUENCE last_order;
    CREATE FUNCTION find_order(int) RETURNS int STABLE LANGUAGE sql
    AS 'SELECT id FROM orders WHERE id = $1';
    CREATE FUNCTION ship_order(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
      IF find_order($1) IS NULL THEN RETURN false; END IF;
      UPDATE orders SET is_shipped = true WHERE id = $1;
      RETURN true;
    END $$;
    CREATE FUNCTION ship_latest() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
      IF NOT EXISTS (SELECT FROM orders WHERE is_shipped IS NULL) THEN RETURN false; END IF;
      UPDATE orders SET is_shipped = true;
      RETURN true;
    END $$;
    CREATE FUNCTION set_last_order(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
      IF find_order($1) IS NULL THEN RETURN false; END IF;
      RETURN setval('last_order', $1) = $1;
    END $$;
    CREATE VIEW shipment AS SELECT ship_latest();
    CREATE FUNCTION read_shipment() RETURNS bool STABLE LANGUAGE sql AS 'TABLE shipment';
    CREATE FUNCTION ship_from_stable(int) RETURNS bool STABLE LANGUAGE sql
    AS 'SELECT ship_order($1)';
    CREATE FUNCTION ship_dynamically(int) RETURNS bool STABLE LANGUAGE plpgsql AS $$
    DECLARE result bool;
    BEGIN EXECUTE 'SELECT ship_order($1)' INTO result USING $1; RETURN result; END $$;
    CREATE FUNCTION get_argument(bool DEFAULT ship_latest()) RETURNS bool LANGUAGE sql
    AS 'SELECT $1';
    CREATE FUNCTION ship_row(shipments) RETURNS bool LANGUAGE sql AS 'SELECT ship_order($1.id)';
    CREATE FUNCTION require_order() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      IF find_order(NEW.id) IS NULL THEN RAISE 'no order' USING ERRCODE = '53400'; END IF;
      RETURN NEW;
    END $$;
    CREATE TRIGGER require_order BEFORE INSERT ON shipments
    FOR EACH ROW EXECUTE FUNCTION require_order()"""
# Each returns true if it has found the order.
LAGGING_STATEMENTS = [
    "TABLE shipment",
    "SELECT read_shipment()",
    "SELECT ship_from_stable({})",
    "SELECT ship_dynamically({})",
    "SELECT get_argument()",
    "SELECT s.ship_row FROM unnest(ARRAY[ROW({})::shipments]) s",
    "SELECT set_last_order({})",
    "INSERT INTO shipments VALUES ({}) RETURNING true",
    "EXECUTE ship(find_order({}))",
    "EXECUTE echo(ship_order({}))",
]


def test_write_on_lagging_node_finds_acknowledged_row(start_cluster):
    cluster = start_cluster(emulate_network=True)
    writer = cluster.execute_setup(LAGGING_SCHEMA)
    lagging = cluster.open_connection(LAGGING_NODE)
    delay_lagging_node(cluster)
    lagging.execute("SET default_transaction_isolation = 'repeatable read'")
    lagging.execute(
        "PREPARE ship (int) AS UPDATE orders SET is_shipped = true WHERE id = $1 RETURNING true"
    )
    lagging.execute("PREPARE echo (bool) AS SELECT $1")
    results = {}
    for order_id, statement in enumerate(LAGGING_STATEMENTS, start=1):
        assert execute_with_retry(lagging, "DELETE FROM orders", 20).sqlstate == SUCCESS
        assert execute_with_retry(writer, f"INSERT INTO orders VALUES ({order_id})", 20).message
        outcome = execute_with_retry(lagging, statement.format(order_id), 20)
        results[statement] = outcome.rows or outcome.sqlstate
    assert results == {statement: [(True,)] for statement in LAGGING_STATEMENTS}


def test_trigger_of_set_constraints_is_certified(sessions):
    sessions.create_schema(
        """CREATE TABLE loads (id int PRIMARY KEY);
        CREATE FUNCTION check_load_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF (SELECT count(*) FROM loads) > 1 THEN RAISE 'too many loads'; END IF;
          RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER load_count AFTER INSERT ON loads INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION check_load_count()"""
    )
    statements = """BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO loads VALUES ({});
                    SET CONSTRAINTS ALL IMMEDIATE"""
    blocks = [sessions.open_connection(index, statements.format(index)) for index in range(2)]
    assert [try_execute(block, "COMMIT").sqlstate for block in blocks] == [SUCCESS, "40001"]


def test_retry_certifies_search_of_its_trigger(sessions):
    sessions.create_schema(
        """CREATE TABLE routes (id int PRIMARY KEY, depot int);
        CREATE TABLE parcels (id int PRIMARY KEY, route int);
        INSERT INTO routes VALUES (1, 1), (2, 2);
        CREATE FUNCTION delete_parcels() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN DELETE FROM parcels WHERE route = OLD.id; RETURN NULL; END';
        CREATE TRIGGER delete_parcels AFTER DELETE ON routes
        FOR EACH ROW EXECUTE FUNCTION delete_parcels()"""
    )
    block, writer = sessions.open_connection(), sessions.open_connection()
    for change in ["UPDATE routes SET depot = 3 WHERE id = 2", "INSERT INTO parcels VALUES (1, 1)"]:
        block.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM routes WHERE depot = 1")
        writer.execute(change)
        assert try_execute(block, "COMMIT").sqlstate == "40001", change


@pytest.mark.parametrize("statement", ["UPDATE stock SET quantity = 1", "DELETE FROM stock"])
@pytest.mark.parametrize(
    "partitioning",
    ["", "PARTITION BY RANGE (id); CREATE TABLE all_stock PARTITION OF stock DEFAULT"],
    ids=["plain", "partitioned"],
)
def test_before_trigger_gets_no_outdated_row(sessions, statement, partitioning):
    """The trigger of row 1 changes row 2, whose trigger would archive OLD and skip the row."""
    sessions.create_schema(
        f"""CREATE TABLE stock (id int PRIMARY KEY, quantity int) {partitioning};
        CREATE TABLE archive (quantity int);
        INSERT INTO stock VALUES (1, 0), (2, 0);
        CREATE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF pg_trigger_depth() > 1 THEN RETURN NEW; END IF;
          UPDATE stock SET quantity = 100 WHERE id = 2 AND OLD.id = 1;
          INSERT INTO archive VALUES (OLD.quantity);
          RETURN NULL;
        END $$;
        CREATE TRIGGER archive BEFORE UPDATE OR DELETE ON stock
        FOR EACH ROW EXECUTE FUNCTION archive_row()"""
    )
    assert try_execute(sessions.open_connection(), statement).sqlstate == "27000"
