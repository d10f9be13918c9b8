"""The checks of nested domains obey statement_timeout."""

from outcomes import try_execute


def test_timeout_ends_checks_that_cast_to_other_domains(start_cluster):
    """The value needs 2^45 checks."""
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE DOMAIN d0 AS int",
        """DO $$BEGIN FOR i IN 1..45 LOOP
             EXECUTE format('CREATE DOMAIN d%s AS d%s CHECK (VALUE::int::d%2$s > 0)', i, i - 1);
           END LOOP; END$$""",
        "SET statement_timeout = '1s'",
    )
    assert try_execute(connection, "SELECT 1::d45").sqlstate == "57014"
