"""Deeply nested composite types neither stall a node nor overflow its stack."""

import struct

import pytest
from outcomes import SUCCESS, try_execute


def create_nested_types(connection, field_list, depth):
    connection.execute(
        f"""CREATE TYPE c0 AS (a int);
            DO $$BEGIN FOR i IN 1..{depth} LOOP
              EXECUTE format('CREATE TYPE c%s AS ({field_list})', i, i - 1);
            END LOOP; END$$"""
    )


@pytest.mark.parametrize(
    ("field_list", "depth"),
    [("a c%2$s, b c%2$s", 45), ("a c%2$s", 40_000)],
    ids=["shared_types", "deep_types"],
)
def test_result_of_uncommitted_nested_type_is_described(start_cluster, field_list, depth):
    cluster = start_cluster(node_count=1, memory_budget_mib=1024)
    connection = cluster.execute_setup("BEGIN")
    create_nested_types(connection, field_list, depth)
    assert try_execute(connection, f"SELECT NULL::c{depth}").sqlstate == SUCCESS
    cluster.assert_synced()


def send_binary_parameter(connection, depth):
    value = b"".join(
        struct.pack("!iIi", 1, 20_000, level * 12 or -1) for level in reversed(range(depth))
    )
    return connection.pgconn.exec_params(f"SELECT $1::c{depth}".encode(), [value], None, [1])


def assign_nested_field(connection, depth):
    connection.execute(f"CREATE TABLE t (a c{depth})")
    return connection.pgconn.exec_(f"UPDATE t SET a{'.a' * depth} = NULL".encode())


@pytest.mark.parametrize("send_statement", [send_binary_parameter, assign_nested_field])
def test_deep_value_is_refused(start_cluster, send_statement):
    depth = 45_000
    connection = start_cluster(node_count=1, memory_budget_mib=1024).execute_setup("BEGIN")
    create_nested_types(connection, "a c%2$s", depth)
    result = send_statement(connection, depth)
    assert result.error_field(ord("C")) == b"54001", result.error_message
