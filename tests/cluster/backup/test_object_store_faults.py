"""Repository commands against an object store that fails: docs/backup.md."""

import base64
import hashlib
import itertools
import secrets
import time

import pytest
from backup_repository import configure_repository, get_error, list_backups, run_command
from s3_mock import make_error, run_mock_store

REFUSAL = make_error(403, "AccessDenied")
ROW_IDS = itertools.count(1000001)


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    shared_cluster.nodes[0].execute_sql("CREATE TABLE scans (id int PRIMARY KEY)")
    (shared_cluster.directory / "key").write_text(secrets.token_hex(32))
    return shared_cluster


@pytest.fixture
def store(cluster):
    (cluster.directory / "s3-credentials").write_text("id:secret\n")
    with run_mock_store(cluster.host) as mock_store:
        configure_store(cluster, mock_store)
        yield mock_store


def configure_store(cluster, store, **keys):
    configure_repository(
        cluster,
        s3_url=store.url,
        s3_region="test",
        s3_credentials_file=cluster.directory / "s3-credentials",
        key_file=cluster.directory / "key",
        **keys,
    )


def insert_row(cluster):
    row_id = next(ROW_IDS)
    cluster.nodes[0].execute_sql(f"INSERT INTO scans VALUES ({row_id})")
    return str(row_id)


def extract_rows(cluster):
    """The lines of the newest backup's script, or the error."""
    arguments = ["--table", "scans", "--as", "copied", "--work-directory", cluster.directory]
    result = run_command(cluster, "backup", "extract", *arguments, check=False)
    return result.stdout.splitlines() if result.returncode == 0 else result.stderr


def fail_backup(cluster, store, group):
    """Runs a backup whose writes to `group` are refused."""
    store.inject_reply = lambda request: (
        REFUSAL if request.method == "PUT" and request.key.startswith(group) else None
    )
    assert "AccessDenied" in get_error(cluster, "backup")
    store.inject_reply = lambda _: None


def list_keys(store, group):
    return sorted(key for key in store.objects if key.startswith(group))


def test_resumed_backup_is_incomplete_until_it_has_caught_up(cluster, store):
    fail_backup(cluster, store, "backups/")
    row = insert_row(cluster)
    fail_backup(cluster, store, "log/")
    assert "no complete backup" in get_error(cluster, "backup", "check")
    assert "Resuming" in run_command(cluster, "backup").stdout
    run_command(cluster, "backup", "check")
    assert row in extract_rows(cluster)


def test_resumed_backup_fails_its_check_without_its_log(cluster, store):
    fail_backup(cluster, store, "backups/")
    insert_row(cluster)
    run_command(cluster, "backup")
    del store.objects[list_keys(store, "log/")[-1]]
    assert "are missing" in get_error(cluster, "backup", "check")
    assert "are missing" in extract_rows(cluster)


def test_failed_resumption_leaves_the_earlier_backup_intact(cluster, store):
    row = insert_row(cluster)
    run_command(cluster, "backup")
    for _ in range(2):
        insert_row(cluster)
        fail_backup(cluster, store, "backups/")
    assert list_keys(store, "log/")
    run_command(cluster, "backup", "check")
    assert row in extract_rows(cluster)
    run_command(cluster, "backup")
    run_command(cluster, "archive", "--once")
    run_command(cluster, "backup", "check")


def test_loss_of_the_last_log_object_fails_the_check(cluster, store):
    run_command(cluster, "backup")
    row = insert_row(cluster)
    run_command(cluster, "archive", "--once")
    del store.objects[list_keys(store, "log/")[-1]]
    assert "are missing" in get_error(cluster, "backup", "check")
    assert "are missing" in extract_rows(cluster)
    run_command(cluster, "archive", "--once")
    run_command(cluster, "backup", "check")
    assert row in extract_rows(cluster)


def test_unavailable_record_is_not_skipped_as_damaged(cluster, store):
    for _ in range(2):
        run_command(cluster, "backup")
    newest_key = list_keys(store, "backups/")[-1]
    store.inject_reply = lambda request: REFUSAL if request.key == newest_key else None
    assert "AccessDenied" in get_error(cluster, "backup", "list")


def test_commands_outlast_an_outage_until_the_retry_timeout(cluster, store):
    slow_down = make_error(503, "SlowDown", "Reduce the request rate")
    end_time = time.monotonic() + 8
    store.inject_reply = lambda _: slow_down if time.monotonic() < end_time else None
    assert "retrying" in run_command(cluster, "backup").stderr
    configure_store(cluster, store, s3_retry_timeout="300ms")
    store.inject_reply = lambda _: slow_down
    assert "Reduce the request rate" in get_error(cluster, "backup", "check").splitlines()[-1]


@pytest.mark.parametrize(
    ("is_listing", "reply"),
    [
        (True, (200, b"<ListBucketResult><Contents>")),
        (True, make_error(200, "InternalError")),
        (False, make_error(409, "OperationAborted")),
    ],
)
def test_transient_reply_is_retried(cluster, store, is_listing, reply):
    replies = [reply]
    store.inject_reply = lambda request: (
        replies.pop() if replies and request.is_listing == is_listing else None
    )
    run_command(cluster, "backup")
    assert not replies


@pytest.mark.parametrize("token", ["", "<NextContinuationToken>1</NextContinuationToken>"])
def test_endless_listing_is_refused(cluster, store, token):
    page = f"<ListBucketResult><IsTruncated>true</IsTruncated>{token}</ListBucketResult>".encode()
    store.inject_reply = lambda request: (200, page) if request.is_listing else None
    assert "continuation token" in get_error(cluster, "backup")


def test_every_upload_has_content_md5(cluster, store):
    run_command(cluster, "backup")
    uploads = [request for request in store.requests if request.method == "PUT"]
    assert uploads
    for request in uploads:
        expected = base64.b64encode(hashlib.md5(request.body).digest()).decode()
        assert request.headers["Content-MD5"] == expected


@pytest.mark.parametrize("refusal", [REFUSAL, make_error(400, "ExpiredToken")])
def test_renewed_session_token_is_read_after_a_refusal(cluster, store, refusal):
    path = cluster.directory / "s3-credentials"
    path.write_text("id:secret\r\nold-token\r\n")

    def expire_old_token(request):
        assert "x-amz-security-token" in request.headers["Authorization"]
        if request.headers["x-amz-security-token"] == "new-token":
            return None
        path.write_text("id:secret\nnew-token\n")
        return refusal

    store.inject_reply = expire_old_token
    run_command(cluster, "backup")
    assert store.requests[0].headers["x-amz-security-token"] == "old-token"


def test_archiver_and_restore_list_only_the_log_after_the_newest_backup(cluster, store):
    run_command(cluster, "backup")
    run_command(cluster, "archive", "--once")
    old_keys = set(list_keys(store, "log/"))
    run_command(cluster, "backup")
    run_command(cluster, "archive", "--once")
    row = insert_row(cluster)
    store.listed_keys.clear()
    run_command(cluster, "archive", "--once")
    assert row in extract_rows(cluster)
    assert old_keys
    assert old_keys.isdisjoint(store.listed_keys)
    first, second = list_backups(cluster)
    assert first["last_sequence_number"] == second["last_sequence_number"]
