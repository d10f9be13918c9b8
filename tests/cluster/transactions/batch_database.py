"""A database in which a batch meets a concurrent change at a known point."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_until
from outcomes import try_execute
from sql_workloads import SET_LINEARIZABLE

ROW_COUNT = 3000
SCHEMA = f"""
    CREATE TABLE parcels (id int PRIMARY KEY, total int, code int UNIQUE, note text);
    INSERT INTO parcels SELECT i, 0, i FROM generate_series(1, {4 * ROW_COUNT}) i;
    CREATE TABLE rates (id int PRIMARY KEY, rate int);
    INSERT INTO rates SELECT i, 1 FROM generate_series(1, {4 * ROW_COUNT}) i;
    CREATE TABLE history (id int, total int, PRIMARY KEY (id, total));
    CREATE SEQUENCE runs"""
SOURCE = f"generate_series(1, {ROW_COUNT}) AS batch (id)"
JOINED = f"FROM {SOURCE} WHERE parcels.id = batch.id"
INCREMENT = f"UPDATE parcels SET total = total + 1 {JOINED}"
CHANGE = "UPDATE parcels SET total = 10 WHERE id = 7"
_database_numbers = itertools.count()


class BatchDatabase:
    """A new database that has SCHEMA."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.name = f"batches_{next(_database_numbers)}"
        cluster.nodes[0].execute_sql(f"CREATE DATABASE {self.name}")
        self.client, self.other, self.observer = (
            cluster.nodes[0].open_connection(dbname=self.name) for _ in range(3)
        )
        self.other.execute(f"{SET_LINEARIZABLE}; {SCHEMA}")

    def sum_metric(self, name):
        return sum(node.get_metrics()[f"quorate_{name}_total"] for node in self.cluster.nodes)

    def run_beside_change(self, statement, change=CHANGE, parameters=None):
        """Returns the outcome, the rows replayed and the restarts of the transaction.

        `change` holds its locks while `statement` runs, and commits while the commit of that waits.
        """
        names = ["replayed_rows", "transaction_retries", "forwarded_transactions"]
        initial = {name: self.sum_metric(name) for name in names}
        self.other.execute(f"BEGIN; SELECT FROM parcels WHERE id = 7 FOR UPDATE; {change}")
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(try_execute, self.client, statement, parameters)
            wait_until(
                lambda: (
                    self.sum_metric(names[2]) > initial[names[2]]
                    or self.observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount
                ),
                "the commit waits for the lock",
            )
            self.other.execute("COMMIT")
            outcome = future.result()
        return outcome, *(self.sum_metric(name) - initial[name] for name in names[:2])

    def create_trigger(self, timing, body, level="ROW"):
        self.other.execute(
            f"""CREATE FUNCTION run_body() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  IF current_setting('application_name') = 'batch' THEN {body}; END IF;
                  RETURN NEW;
                END $$;
                CREATE TRIGGER changed {timing} FOR EACH {level} EXECUTE FUNCTION run_body()"""
        )
        self.client.execute("SET application_name = batch")

    def fetch_rows(self, query):
        return self.other.execute(query).fetchall()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for connection in (self.client, self.other, self.observer):
            connection.close()
