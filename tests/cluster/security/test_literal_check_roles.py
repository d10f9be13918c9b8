"""Reading a stored composite literal again runs its domains' checks with no higher privilege."""

from sql_workloads import execute_all


def test_check_of_literal_does_not_run_as_administrator(start_cluster):
    cluster = start_cluster(node_count=1)
    administrator = cluster.execute_setup(
        "CREATE ROLE guest", "GRANT ALL ON SCHEMA public TO guest"
    )
    roles = set()
    administrator.add_notice_handler(lambda notice: roles.add(notice.message_primary))
    execute_all(
        administrator,
        "SET ROLE guest",
        """CREATE FUNCTION report_role(int) RETURNS bool LANGUAGE plpgsql
           AS $$ BEGIN RAISE NOTICE '%', current_user; RETURN true; END $$""",
        "CREATE DOMAIN reported AS int CHECK (report_role(VALUE))",
        "CREATE TYPE size AS (width reported)",
        "CREATE FUNCTION get_size() RETURNS text RETURN '(1)'::size::text",
        "CREATE TABLE boxes (label text DEFAULT '(1)'::size::text)",
        "CREATE TABLE copied (LIKE boxes INCLUDING ALL)",
        "DROP TABLE boxes, copied",
        "RESET ROLE",
        "SELECT pg_get_functiondef('get_size'::regproc)",
        "ALTER TYPE size ADD ATTRIBUTE height int",
    )
    assert roles == {"guest"}
    assert administrator.execute("SELECT get_size()").fetchall() == [("(1,)",)]
