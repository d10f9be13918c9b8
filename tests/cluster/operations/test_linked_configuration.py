"""A relative path is relative to the configuration file, also if a symbolic link leads to that."""

import shutil

import pytest


@pytest.fixture
def linked_cluster(create_cluster, tmp_path):
    """`links/current` leads to the file's directory, and data_directory begins with `..`."""
    cluster = create_cluster(node_count=1).initialize_cluster()
    cluster.nodes[0].execute_sql("CREATE TABLE t AS SELECT 1 AS id")
    cluster.nodes[0].stop_process()
    release_directory = cluster.directory / "release"
    shutil.copytree(cluster.directory / "credentials", release_directory / "credentials")
    text = cluster.configuration_path.read_text()
    assert '"data/' in text
    (release_directory / "quorate.toml").write_text(text.replace('"data/', '"../data/'))
    (tmp_path / "links").mkdir()
    (tmp_path / "links" / "current").symlink_to(release_directory)
    cluster.configuration_path = tmp_path / "links" / "current" / "quorate.toml"
    return cluster


def test_parent_directory_is_that_of_the_file(linked_cluster):
    linked_cluster.start_nodes()
    assert linked_cluster.nodes[0].execute_sql("TABLE t") == [(1,)]


def test_directory_that_an_earlier_release_used_is_not_abandoned(linked_cluster, tmp_path):
    (node,) = linked_cluster.nodes
    (tmp_path / "links" / "data" / node.name).mkdir(parents=True)
    result = linked_cluster.run_command("start", "--node", node.name, check=False, timeout=30)
    assert result.returncode != 0
    assert "write the absolute path" in result.stderr
