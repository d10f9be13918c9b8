import psycopg
import pytest
from postgres_server import run_postgres


@pytest.fixture(scope="module")
def compared_connections(shared_cluster):
    """A connection to Quorate, and one to PostgreSQL."""
    with (
        run_postgres() as connection_string,
        psycopg.connect(connection_string, autocommit=True) as postgres,
        shared_cluster.nodes[0].open_connection() as quorate,
    ):
        yield quorate, postgres
