"""Random statements over pairs of features give PostgreSQL's results, rows and notifications.

Of a statement that fails on both servers, the SQLSTATE is not compared: the first of its errors
depends on the order of rows and checks.
"""

import psycopg
from feature_cases import FEATURES, FeatureDatabase, choose_feature_case
from postgres_server import run_postgres
from random_statements import READS, SESSION_SETUP, StatementGenerator, list_seeds
from recorded_session import Result, Session, describe_difference

STATEMENT_COUNT = 40
TABLE_QUERY = """SELECT format('TABLE %s', oid::regclass) FROM pg_class
    WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relispopulated AND relpersistence != 't'"""


class PostgresNode:
    def __init__(self, address):
        self._address = address

    def open_connection(self, **parameters):
        return psycopg.connect(self._address, autocommit=True, **parameters)

    def execute_sql(self, sql):
        with self.open_connection() as connection:
            connection.execute(sql)


def run_statements(database, case, statements):
    database.reset_schema(case.setup)
    with Session(database.node, case.user, database.name) as session:
        session.require_success(SESSION_SETUP)
        results = [session.run_query(statement)[-1] for statement in statements]
    queries = database.session.require_success(TABLE_QUERY)[0].rows
    results += database.session.require_success(b";".join(query for (query,) in queries).decode())
    payloads = tuple(sorted(payload for _, payload in database.receive_payloads()))
    return [Result("error") if result.is_error else result for result in results] + [
        Result("NOTIFY", payloads)
    ]


def test_features_agree_with_postgres(create_cluster):
    subject = FeatureDatabase(create_cluster(node_count=1).initialize_cluster().nodes[0])
    differences = []
    with run_postgres() as address:
        reference = FeatureDatabase(PostgresNode(address))
        for seed in list_seeds(0, len(FEATURES)):
            case = choose_feature_case(seed)
            generator = StatementGenerator(seed)
            # Sequences have gaps here, and citext needs a database with the C collation.
            templates = [
                template
                for template in case.templates + READS
                if "draws" not in template and "citext" not in template
            ]
            statements = [generator.generate_statement(templates) for _ in range(STATEMENT_COUNT)]
            actual, expected = (
                run_statements(database, case, statements) for database in (subject, reference)
            )
            if actual != expected:
                difference = describe_difference(actual, expected)
                differences.append(f"{seed=} {case.name}: {difference} {statements=}")
    assert not differences, "\n".join(differences)
