"""The functions that a subscription calls have their owners' roles, and can only change rows."""

import pytest
from cluster import wait_until

CREATE_PARCELS = "CREATE TABLE parcels (id int PRIMARY KEY)"


@pytest.fixture
def subscribe_table(create_cluster):
    """Its trigger runs the PL/pgSQL `action`, and belongs to clerk. Returns the target's node."""

    def subscribe(action):
        source, target = (create_cluster(node_count=1).initialize_cluster().nodes[0] for _ in "st")
        source.execute_sql(f"{CREATE_PARCELS}; CREATE PUBLICATION feed FOR TABLE parcels")
        source.execute_sql("INSERT INTO parcels VALUES (1)")
        target.execute_sql(
            f"""CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk;
                CREATE FUNCTION get_role() RETURNS name LANGUAGE plpgsql
                  AS 'BEGIN RETURN current_user; END';
                SET ROLE clerk;
                CREATE FUNCTION get_creator() RETURNS name LANGUAGE plpgsql
                  AS 'BEGIN RETURN get_role(); END';
                {CREATE_PARCELS};
                ALTER TABLE parcels ADD creator name DEFAULT get_creator();
                CREATE TABLE audit (id serial, note text);
                CREATE FUNCTION run_action() RETURNS trigger LANGUAGE plpgsql
                  AS $$ BEGIN {action}; RETURN NULL; END $$;
                CREATE TRIGGER audited AFTER INSERT ON parcels
                  FOR EACH ROW EXECUTE FUNCTION run_action();
                ALTER TABLE parcels ENABLE ALWAYS TRIGGER audited"""
        )
        target.execute_sql(
            f"CREATE SUBSCRIPTION feed CONNECTION $${source.get_connection_string()}$$"
            " PUBLICATION feed"
        )
        source.execute_sql("INSERT INTO parcels VALUES (2)")
        return target

    return subscribe


def test_functions_lack_role_of_subscription(subscribe_table):
    target = subscribe_table(
        """INSERT INTO audit (note) VALUES (concat(get_role(), current_setting('a.b', true)));
           BEGIN
             INSERT INTO audit (note) VALUES ('undone');
             PERFORM 1 / 0;
           EXCEPTION WHEN division_by_zero THEN NULL;
           END"""
    )
    wait_until(lambda: len(target.execute_sql("TABLE parcels")) == 2, "both rows are applied")
    assert target.execute_sql("SELECT creator FROM parcels") == [("clerk",)] * 2
    assert target.execute_sql("SELECT note FROM audit") == [("clerk",)] * 2


@pytest.mark.parametrize(
    ("action", "name"),
    [
        ("SET search_path = public", "a command"),
        ("DECLARE items refcursor; BEGIN OPEN items FOR SELECT 1; END", "a cursor"),
    ],
    ids=["command", "cursor"],
)
def test_no_handler_catches_a_refusal(subscribe_table, action, name):
    target = subscribe_table(f"BEGIN {action}; EXCEPTION WHEN OTHERS THEN NULL; END")
    message = f"{name} in a function that a subscription calls"
    wait_until(lambda: message in target.read_log(), "the worker logs the refusal")
    assert target.execute_sql("TABLE parcels") == []
