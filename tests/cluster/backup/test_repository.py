"""Backup repositories, and reading a backup beside its archiver: docs/backup.md."""

import contextlib
import json
import secrets
import shutil
import subprocess
import time
from urllib.parse import urlsplit

import pytest
from backup_repository import configure_repository, get_error, list_backups, run_command
from cluster import wait_until
from disk_damage import flip_bit
from object_storage import CREDENTIALS, create_certificate, put_objects, run_s3_server

SUMMARY = "SELECT count(*), md5(string_agg(md5(label), '' ORDER BY id)) FROM parcels"


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    node = shared_cluster.nodes[0]
    node.execute_sql("CREATE TABLE parcels (id serial PRIMARY KEY, label text)")
    insert_parcels(shared_cluster, 50_000)
    (shared_cluster.directory / "key").write_text(f"\ufeff{secrets.token_hex(32)}\r\n\r\n")
    return shared_cluster


@pytest.fixture
def repository(cluster, tmp_path):
    """The directory of the encrypted repository "main"."""
    configure_repository(cluster, directory=tmp_path / "main", key_file=cluster.directory / "key")
    yield tmp_path / "main"
    shutil.rmtree(tmp_path / "main", ignore_errors=True)


def insert_parcels(cluster, row_count=100):
    node = cluster.nodes[0]
    node.execute_sql(
        "INSERT INTO parcels (label) SELECT encode(sha512(random()::text::bytea), 'base64')"
        f" FROM generate_series(1, {row_count})"
    )
    return node.execute_sql(SUMMARY)


@contextlib.contextmanager
def run_until_killed(cluster, *arguments):
    command = [
        cluster.binary_directory / "quorate",
        *arguments,
        "--config",
        cluster.configuration_path,
    ]
    with subprocess.Popen(command) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture
def restore_summary(cluster, create_cluster):
    """A function that restores into a new cluster, and returns SUMMARY or the refusal."""

    def restore_cluster(*arguments):
        target = create_cluster(node_count=1)
        text = cluster.configuration_path.read_text()
        with target.configuration_path.open("a") as file:
            file.write(text[text.index("[[repositories]]") :])
        node = target.nodes[0]
        result = run_command(target, "restore", "--node", node.name, *arguments, check=False)
        if result.returncode != 0:
            return result.stderr
        target.start_nodes()
        summary = node.execute_sql(SUMMARY)
        node.kill_process()
        return summary

    return restore_cluster


def measure_size(directory):
    return sum(path.stat().st_size for path in directory.iterdir())


@pytest.mark.sanitizer
def test_backups_share_files_and_pruning_keeps_the_rest_restorable(
    cluster, repository, restore_summary
):
    (repository / "lost+found").mkdir(parents=True)
    run_command(cluster, "backup")
    first_size = measure_size(repository / "files")
    between = insert_parcels(cluster)
    cluster.nodes[0].execute_sql(
        "COMMENT ON TABLE parcels IS 'plain text'; DELETE FROM parcels WHERE id < 9"
    )
    [(deletion,)] = cluster.nodes[0].execute_sql(
        "SELECT max(sequence_number) FROM quorate.audit_events"
    )
    run_command(cluster, "backup")
    assert first_size < measure_size(repository / "files") < 1.2 * first_size
    latest = insert_parcels(cluster)
    run_command(cluster, "archive", "--once")
    assert not any(b"plain text" in path.read_bytes() for path in repository.glob("*/*"))
    first, second = list_backups(cluster)
    assert first["first_sequence_number"] < deletion <= second["first_sequence_number"]
    assert first["last_time"] == second["last_time"] > second["first_time"]
    assert restore_summary("--before", deletion) == between

    object_count = len(list(repository.glob("files/*")))
    run_command(cluster, "backup", "prune", "--keep", 1)
    assert len(list(repository.glob("files/*"))) < object_count
    assert list_backups(cluster) == [second]
    run_command(cluster, "backup", "check")
    assert "the backup covers" in restore_summary("--before", deletion)
    assert restore_summary("--time", second["last_time"]) == latest


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_damaged_and_missing_objects_are_reported(
    cluster, repository, restore_summary, is_encrypted
):
    if not is_encrypted:
        configure_repository(cluster, directory=repository)
    run_command(cluster, "backup")
    for _ in range(2):
        expected = insert_parcels(cluster)
        run_command(cluster, "archive", "--once")
    for group in ("files", "log", "backups"):
        path = min((repository / group).iterdir())
        original = path.read_bytes()
        for damage_file in (lambda path: flip_bit(path, 30), lambda path: path.unlink()):
            damage_file(path)
            for message in (get_error(cluster, "backup", "check"), restore_summary()):
                assert any(text in message for text in ("damaged", "missing", "no complete backup"))
        path.write_bytes(original)
    assert restore_summary() == expected


def test_guards_refuse(cluster, repository, tmp_path):
    assert "does not exist" in get_error(cluster, "backup", "list")
    run_command(cluster, "backup")
    first_files = set(repository.glob("files/*"))
    insert_parcels(cluster)
    (repository / "pruning").touch()
    assert "prune` is running" in get_error(cluster, "backup")
    assert "--keep" in get_error(cluster, "backup", "prune", "--keep", 0)
    run_command(cluster, "backup", "prune", "--keep", 1)
    run_command(cluster, "backup")
    (set(repository.glob("files/*")) - first_files).pop().unlink()
    assert "is missing" in get_error(cluster, "backup", "prune", "--keep", 1)
    assert len(list_backups(cluster)) == 2

    (tmp_path / "other").write_text(secrets.token_hex(32))
    (tmp_path / "short").write_text("password")
    s3_keys = {"s3_region": "test", "s3_credentials_file": tmp_path / "short"}
    for keys, expected_text in [
        ({"directory": repository}, "created with a key_file"),
        ({"directory": repository, "key_file": tmp_path / "other"}, "another key"),
        ({"directory": repository, "key_file": tmp_path / "short"}, "64 hexadecimal digits"),
        ({"s3_url": f"s3://{cluster.host}/x"} | s3_keys, "expected the endpoint"),
        ({"s3_url": f"http://{cluster.host}:1/x"} | s3_keys, "expected https"),
        ({"s3_url": f"https://{cluster.host}:1/x"} | s3_keys, "ACCESS_KEY_ID:SECRET"),
        ({"s3_url": f"https://{cluster.host}:1/x", "s3_region": "test"}, "missing key"),
    ]:
        configure_repository(cluster, **keys)
        assert expected_text in get_error(cluster, "backup")


def test_second_cluster_displaces_no_backup(cluster, repository, create_cluster, restore_summary):
    expected = insert_parcels(cluster)
    run_command(cluster, "backup")
    other = create_cluster(node_count=1).initialize_cluster()
    configure_repository(other, directory=repository, key_file=cluster.directory / "key")
    run_command(other, "backup")
    prune = ["backup", "prune", "--keep", 1]
    run_command(cluster, *prune)
    first, second = list_backups(cluster)
    assert "several clusters" in restore_summary()
    assert restore_summary("--backup", first["name"]) == expected
    prune += ["--remove-cluster", first["cluster_id"]]
    assert "the running cluster" in get_error(cluster, *prune)
    with run_until_killed(cluster, "archive", "--repository", "main") as archiver:
        insert_parcels(cluster)
        wait_until(lambda: any(repository.glob("log/*")), "the archiver")
        run_command(other, *prune)
        assert archiver.wait(60) == 1
    assert list_backups(cluster) == [second]


def test_killed_backup_is_refused_and_then_resumes(cluster, repository, restore_summary):
    expected = insert_parcels(cluster)
    for pattern in ("repository", "pending/*", "unfinished-objects/*", "files/*", "backups/*"):
        with run_until_killed(cluster, "backup", "--repository", "main") as process:
            while process.poll() is None and not any(repository.glob(pattern)):
                time.sleep(0.0005)
        result = restore_summary()
        assert result == expected or "no complete backup" in result or "does not exist" in result
        stored = {path: path.stat().st_ino for path in repository.glob("files/*")}
        is_pending = any(repository.glob("pending/*"))
        expected = insert_parcels(cluster)
        assert ("Resuming" in run_command(cluster, "backup").stdout) == is_pending
        assert stored == {path: path.stat().st_ino for path in stored}
        assert restore_summary() == expected
        shutil.rmtree(repository)


@pytest.mark.parametrize("option", ["--directory", "--repository"])
def test_dropped_table_is_extracted_while_the_archiver_runs(cluster, repository, tmp_path, option):
    node = cluster.nodes[0]
    location = [option, "main" if option == "--repository" else repository]
    node.execute_sql(
        "CREATE SCHEMA depot; CREATE TYPE depot.size AS ENUM ('small');"
        'CREATE TABLE depot."Rates" (size depot.size, "a b" text,'
        " price numeric(5, 2)[], day timestamptz)"
    )
    cluster.run_command("backup", *location)
    with run_until_killed(cluster, "archive", *location) as archiver:
        node.execute_sql(
            """INSERT INTO depot."Rates" VALUES ('small', %s, '{1.5}', now()),"""
            " (NULL, '', NULL, NULL)",
            ["é\n\\.\n\\! false"],
        )
        expected = node.execute_sql('TABLE depot."Rates"')
        node.execute_sql('DROP TABLE depot."Rates"')
        [(drop,)] = node.execute_sql("SELECT max(sequence_number) FROM quorate.audit_events")

        def is_archived():
            output = cluster.run_command("backup", "list", "--json", *location).stdout
            return json.loads(output)[0]["last_sequence_number"] >= drop

        wait_until(is_archived, "the archive")
        script = cluster.run_command(
            "backup",
            "extract",
            *location,
            "--before",
            drop,
            "--table",
            'depot."Rates"',
            "--as",
            "depot.restored",
            "--work-directory",
            tmp_path,
        ).stdout
        assert archiver.poll() is None
        shutil.move(repository, tmp_path / "moved")
        assert archiver.wait(60) == 1
    subprocess.run(
        ["psql", "-X", node.get_connection_string()], input=script, text=True, check=True
    )
    assert node.execute_sql("TABLE depot.restored") == expected
    assert not any(tmp_path.glob("extraction-*"))
    node.execute_sql("DROP SCHEMA depot CASCADE")


def test_s3_repository(cluster, restore_summary, tmp_path):
    with run_s3_server(tmp_path) as (url, plaintext_url):
        credentials_file = tmp_path / "credentials"
        credentials_file.write_text(CREDENTIALS + "x")
        certificate = tmp_path / "s3.crt"

        def configure_s3(bucket_url=url, **keys):
            configure_repository(
                cluster,
                s3_url=f"{bucket_url}/carrier/main",
                s3_region="test",
                s3_credentials_file=credentials_file,
                key_file=cluster.directory / "key",
                **keys,
            )

        other_certificate = create_certificate(tmp_path / "other.crt", urlsplit(url).hostname)
        for keys in ({}, {"s3_ca_file": other_certificate}, {"s3_ca_file": tmp_path / "absent"}):
            configure_s3(**keys)
            assert "check s3_url and s3_ca_file" in get_error(cluster, "backup")
        configure_s3(s3_ca_file=certificate)
        assert "status 403" in get_error(cluster, "backup")
        credentials_file.write_text(CREDENTIALS + "\r\n")
        for _ in range(2):
            run_command(cluster, "backup")
            expected = insert_parcels(cluster)
            run_command(cluster, "archive", "--once")
        # A listing has pages of 1,000 objects, and these names come first.
        assert put_objects(f"{url}/carrier/main/files/-[1-1000]", certificate)
        output = run_command(cluster, "backup", "prune", "--keep", 1).stdout
        assert int(output.split()[-2]) > 1000
        run_command(cluster, "backup", "check")
        assert restore_summary() == expected
        configure_s3(plaintext_url)
        assert len(list_backups(cluster)) == 1
