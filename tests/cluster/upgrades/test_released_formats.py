"""No change redefines a format that a release has stored.

tools/record-formats wrote each fixture with the program of its release.
"""

import json
import re
import tarfile
import tomllib
from pathlib import Path

import pytest
from cluster import REPOSITORY_DIRECTORY, run_program
from format_samples import run_probe
from release_upgrades import LATEST_CLUSTER_VERSION

DIRECTORY = Path(__file__).parent
RELEASES = range(1, LATEST_CLUSTER_VERSION)
INVENTORY = tomllib.loads((DIRECTORY / "structures.toml").read_text())


def extract_fixture(release, directory):
    with tarfile.open(DIRECTORY / f"fixtures/releases/0.{release}.0.tar.xz") as archive:
        archive.extractall(directory)
    return directory


def decode_log(fixture_directory):
    """Returns the names of the structures that occur, without namespaces or template arguments."""
    output = run_program("decode_stored_log", fixture_directory / "data/east-1/log").stdout
    return {re.sub(r"<.*|\b[a-z_]+::", "", line) for line in output.splitlines()}


def list_serialized_structures():
    """Returns the body of each serialize() in src/, by the qualified name of its class.

    A name that occurs again gets the name of its directory as a prefix.
    """
    bodies = {}
    for path in sorted((REPOSITORY_DIRECTORY / "src").rglob("*.[ch]*")):
        text = re.sub(r"//.*", "", path.read_text())
        for method in re.finditer(r"^( +)void serialize\(.*?\{(.*\}$|(?s:.*?)^\1\})", text, re.M):
            names = [
                re.findall(
                    rf"^ {{{indent}}}(?:struct|class) ([\w:]+)[^;\n]*\{{$",
                    text[: method.start()],
                    re.M,
                )[-1]
                for indent in range(0, len(method[1]), 2)
            ]
            name = "::".join(names)
            if name in bodies:
                name = f"{path.parent.name}/{name}"
            bodies[name] = " ".join(method[2].removesuffix("}").split())
    return bodies


@pytest.mark.parametrize("release", RELEASES)
def test_logged_structures_encode_to_their_recorded_bytes(tmp_path, release):
    assert {"View", "Relation", "Role"} <= decode_log(extract_fixture(release, tmp_path))


@pytest.mark.parametrize("source", ["data_directory", "backup"])
@pytest.mark.parametrize("release", RELEASES)
def test_stored_objects_behave_as_in_their_release(create_cluster, release, source):
    cluster = create_cluster(node_count=1)
    directory = extract_fixture(release, cluster.directory / "fixture")
    if source == "backup":
        cluster.run_command("restore", "--node", "east-1", "--directory", directory / "backup")
    else:
        (directory / "data").rename(cluster.directory / "data")
    cluster.start_nodes()
    cluster.verify_data()
    expected = json.loads((directory / "results.json").read_text())
    with cluster.nodes[0].open_connection() as connection:
        for statement, result in expected:
            assert run_probe(connection, statement) == result, statement
    cluster.nodes[0].open_connection(user="clerk", password="clerk-password").close()
    cluster.verify_data()


def test_inventory_lists_every_serialized_structure():
    listed_names = [
        *INVENTORY["logged"],
        *INVENTORY["field_lists"],
        *INVENTORY["unreleased"],
        *INVENTORY["transient"],
    ]
    assert sorted(listed_names) == sorted(list_serialized_structures()), "edit structures.toml"
    assert INVENTORY["unreleased_version"] == LATEST_CLUSTER_VERSION


def test_fixtures_hold_every_logged_structure(tmp_path):
    names = set()
    for release in RELEASES:
        names |= decode_log(extract_fixture(release, tmp_path / str(release)))
    assert names == set(INVENTORY["logged"])


def test_other_stored_structures_keep_their_fields():
    bodies = list_serialized_structures()
    expected = {name: " ".join(body.split()) for name, body in INVENTORY["field_lists"].items()}
    assert {name: bodies.get(name) for name in expected} == expected
