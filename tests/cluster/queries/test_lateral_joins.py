"""A worker of a parallel scan runs the joins of a LATERAL subquery."""

import pytest
from sql_workloads import execute_all

REPORTS = {
    "above_average": (
        """SELECT weight - mean AS excess FROM parcels,
             (SELECT avg(weight) AS mean FROM parcels WHERE depot = depots.id) average
           WHERE depot = depots.id ORDER BY excess DESC LIMIT 2""",
        [(depot, excess) for depot in range(1, 21) for excess in (49970, 49990)],
    ),
    "heaviest_by_status": (
        """SELECT count(status) FROM statuses LEFT JOIN
             (SELECT status FROM parcels WHERE depot = depots.id ORDER BY weight DESC LIMIT 10) top
           ON status = statuses.id GROUP BY statuses.id""",
        [(depot, 2) for depot in range(1, 21) for _ in range(5)],
    ),
}


@pytest.mark.parametrize("report_name", REPORTS)
def test_worker_joins_large_correlated_input(create_cluster, report_name):
    subquery, expected_rows = REPORTS[report_name]
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    with node.open_connection() as connection:
        execute_all(
            connection,
            "CREATE TABLE depots (id int PRIMARY KEY)",
            "CREATE TABLE statuses (id int PRIMARY KEY)",
            "CREATE TABLE parcels (id int PRIMARY KEY, depot int, status int, weight int)",
            "INSERT INTO depots SELECT generate_series(1, 20)",
            "INSERT INTO statuses SELECT generate_series(1, 5)",
            """INSERT INTO parcels
               SELECT n, n % 20 + 1, n / 20 % 5 + 1, n FROM generate_series(0, 99999) n""",
        )
        query = f"SELECT * FROM depots, LATERAL ({subquery}) report ORDER BY 1, 2"
        assert connection.execute(query).fetchall() == expected_rows
