"""Sessions that wait for each other's locks, on a cluster that several tests share."""

import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
from cluster import wait_until
from outcomes import SUCCESS, fetch_value, try_execute

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"


def try_write(node):
    """Returns whether `node` has applied a log entry that follows the call."""
    try:
        node.execute_sql("SELECT pg_advisory_xact_lock(-1, -1)")
    except psycopg.Error:
        return False
    return True


class LockSessions:
    """Opens connections to the nodes of `cluster`, and closes them when the test ends."""

    def __init__(self, cluster):
        self.cluster = cluster
        sequencer = cluster.find_sequencer()
        # The sequencer is last, so it stays through end_row_locks().
        self.nodes = sorted(cluster.nodes, key=lambda node: node is sequencer)
        self._connection_nodes = {}
        self._executor = ThreadPoolExecutor(8)

    def create_schema(self, statements):
        """Replaces the schema public, and returns once every node has applied `statements`."""
        self.cluster.nodes[0].execute_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        self.cluster.nodes[0].execute_sql(statements)
        for node in self.cluster.nodes:
            node.execute_sql("SELECT FROM pg_class")

    def open_connection(self, node_index=0, statement="SELECT"):
        node = self.nodes[node_index]
        connection = node.open_connection(options="-c statement_timeout=60s")
        self._connection_nodes[connection] = node
        connection.execute(statement)
        return connection

    def begin_block(self, node_index=0, statement=""):
        return self.open_connection(node_index, f"{BEGIN}; {statement}")

    def fetch_rows(self, query):
        """Returns the rows as of all acknowledged commits."""
        return self.cluster.nodes[0].execute_sql(query)

    def submit_call(self, function, *arguments):
        return self._executor.submit(function, *arguments)

    def start_blocked_statement(self, connection, statement, holder):
        """Returns the future Outcome of `statement`, once that waits for `holder`."""
        future = self.submit_call(try_execute, connection, statement)
        self.wait_until_blocked(future, connection, holder)
        return future

    def wait_until_blocked(self, future, connection, holder):
        query = (
            f"SELECT {holder.info.backend_pid}"
            f" = ANY (pg_blocking_pids({connection.info.backend_pid}))"
        )
        with self._connection_nodes[connection].open_connection() as observer:

            def is_blocked():
                assert not future.done(), future.result()
                return fetch_value(observer, query)

            wait_until(is_blocked, "the statement waits for the holder")

    def end_row_locks(self):
        """Pauses node 0 until its row and table locks have ended, and returns once it knows."""
        node = self.nodes[0]

        def has_locks():
            query = "SELECT 1 FROM pg_locks WHERE node_name = %s AND locktype <> 'advisory'"
            outcome = try_execute(observer, query, [node.name])
            return outcome.sqlstate != SUCCESS or outcome.rows

        with self.nodes[1].open_connection() as observer:
            node.send_signal(signal.SIGSTOP)
            try:
                wait_until(lambda: not has_locks(), f"the locks of {node.name} have ended")
            finally:
                node.send_signal(signal.SIGCONT)
        wait_until(lambda: try_write(node), f"{node.name} commits")
        self.cluster.wait_until_synced()

    def close_connections(self):
        for connection in self._connection_nodes:
            if not connection.closed:
                connection.cancel()
        self._executor.shutdown()
        for connection in self._connection_nodes:
            try_execute(connection, "ROLLBACK")
            connection.close()
