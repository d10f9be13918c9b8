"""A NULL literal beside a NOT NULL domain is a valid argument of a polymorphic SQL function."""

import pytest
from outcomes import try_execute

SCHEMA = """
CREATE DOMAIN weight AS int NOT NULL;
CREATE DOMAIN net_weight AS weight;
CREATE TABLE parcels AS SELECT 1::weight AS gross, 2::net_weight AS net;
CREATE FUNCTION pick_first({0}, {0}) RETURNS {0} LANGUAGE sql AS 'SELECT coalesce($1, $2)';
CREATE FUNCTION pick_second({0}, {0}) RETURNS {0} LANGUAGE sql AS 'SELECT $2'
"""


@pytest.mark.parametrize("parameter_type", ["anyelement", "anycompatible"])
def test_null_literal_is_accepted_and_not_stored(sessions, parameter_type):
    sessions.create_schema(SCHEMA.format(parameter_type))
    connection = sessions.open_connection()
    query = "SELECT pick_first(gross, NULL), pick_first(net, NULL) FROM parcels"
    assert try_execute(connection, query).rows == [(1, 2)]
    update = "UPDATE parcels SET gross = pick_second(gross, NULL)"
    assert try_execute(connection, update).sqlstate == "23502"
