"""Copies that follow the cluster through its faults: a backup repository and a standby cluster."""

import contextlib
import json
import shutil
import subprocess
import threading
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

from change_feed import parse_lsn
from cluster import BINARY_DIRECTORY, Cluster, run_program, wait_until
from promise_faults import execute_with_retry
from promise_feed import read_published_rows
from promise_record import Record

REPOSITORY_OPTIONS = ["--repository", "main"]
MAXIMUM_INTERRUPTION_INTERVAL = 20


@contextlib.contextmanager
def repeat_in_thread(
    record: Record, action: Callable[[], None], generator: Random
) -> Iterator[None]:
    """Calls `action` at random intervals, and records its exception as a violation."""
    is_stopping = threading.Event()

    def repeat_action() -> None:
        try:
            while not is_stopping.wait(generator.uniform(0, MAXIMUM_INTERRUPTION_INTERVAL)):
                action()
        except Exception:
            record.violations.append(f"{action.__name__} failed: {traceback.format_exc()}")

    thread = threading.Thread(target=repeat_action, daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()


class Repository:
    """Takes backups and archives the log. Both programs are killed at random times."""

    def __init__(self, cluster: Cluster, record: Record, seed: int) -> None:
        self._cluster = cluster
        self._record = record
        self._generator = Random(f"{seed} repository")
        self._directory = cluster.directory / "data" / "repository"
        self._log_path = cluster.directory / "repository.log"
        self._archiver: subprocess.Popen[bytes] | None = None

    def _write_configuration(self, cluster: Cluster) -> Path:
        path = cluster.directory / "repository.toml"
        path.with_suffix(".new").write_text(
            cluster.configuration_path.read_text()
            + f'[[repositories]]\nname = "main"\ndirectory = "{self._directory}"\n'
        )
        return path.with_suffix(".new").rename(path)

    def _run_command(self, cluster: Cluster, *arguments: str) -> str:
        configuration_path = self._write_configuration(cluster)
        options = [*REPOSITORY_OPTIONS, "--config", configuration_path]
        return run_program("quorate", *arguments, *options).stdout

    def _start_command(self, name: str) -> subprocess.Popen[bytes]:
        command = [str(BINARY_DIRECTORY / "quorate"), name, *REPOSITORY_OPTIONS]
        command += ["--config", str(self._write_configuration(self._cluster))]
        with self._log_path.open("ab") as log_file:
            return subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def _end_process(self, name: str, process: subprocess.Popen[bytes]) -> None:
        process.kill()
        self._record.observations.append(f"{name} exited with {process.wait()}")

    def _interrupt_commands(self) -> None:
        assert self._archiver is not None
        self._end_process("archive", self._archiver)
        self._archiver = self._start_command("archive")
        backup = self._start_command("backup")
        with contextlib.suppress(subprocess.TimeoutExpired):
            backup.wait(self._generator.choice([0.2, 0.5, 1, 10]))
        self._end_process("backup", backup)

    @contextlib.contextmanager
    def follow_cluster(self) -> Iterator[None]:
        self._run_command(self._cluster, "backup")
        self._archiver = self._start_command("archive")
        try:
            with repeat_in_thread(self._record, self._interrupt_commands, self._generator):
                yield
        finally:
            self._end_process("archive", self._archiver)

    def record_restored_rows(self, final_queries: dict[str, str]) -> None:
        """Restores the first and the last backup. Their rows count as a node's in final_rows."""
        self._run_command(self._cluster, "archive", "--once")
        self._run_command(self._cluster, "backup", "check")
        backups = json.loads(self._run_command(self._cluster, "backup", "list", "--json"))
        for name in {backups[0]["name"], backups[-1]["name"]}:
            with Cluster(self._cluster.directory / f"restored-{name}", node_count=1) as target:
                (node,) = target.nodes
                self._run_command(target, "restore", "--node", node.name, "--backup", name)
                target.start_nodes()
                target.verify_data()
                self._record.final_rows[f"backup {name}"] = {
                    table: node.execute_sql(query) for table, query in final_queries.items()
                }
            shutil.rmtree(target.directory / "data")


class Standby:
    """Three nodes that subscribe to the publication, and are killed at random times."""

    def __init__(self, cluster: Cluster, record: Record, seed: int) -> None:
        self._cluster = cluster
        self._record = record
        self._generator = Random(f"{seed} standby")
        self._standby = Cluster(cluster.directory / "standby")

    def _subscribe_to_cluster(self) -> None:
        source, target = self._cluster.nodes[0], self._standby.nodes[0]
        dump_command = ["pg_dump", "--schema-only", "--no-publications", "--no-comments"]
        schema = subprocess.check_output([*dump_command, source.get_connection_string()])
        load_command = ["psql", "-q", "-v", "ON_ERROR_STOP=1", target.get_connection_string()]
        subprocess.run(load_command, input=schema, check=True, stdout=subprocess.DEVNULL)
        target.execute_sql(
            f"CREATE SUBSCRIPTION standby CONNECTION '{self._get_source()}' PUBLICATION promises"
        )

    def _get_source(self) -> str:
        nodes = self._cluster.nodes
        return nodes[0].get_connection_string(
            host=",".join(node.host for node in nodes),
            port=",".join(str(node.sql_port) for node in nodes),
            connect_timeout=2,
        )

    def _restart_nodes(self) -> None:
        nodes = self._generator.sample(self._standby.nodes, self._generator.choice([1, 1, 3]))
        for node in nodes:
            assert node.is_running(), f"node {node.name} exited:\n{node.read_log()[-4000:]}"
            node.kill_process()
        self._standby.start_nodes(nodes)
        self._record.observations.append(f"kill {len(nodes)} of the standby's nodes")

    @contextlib.contextmanager
    def follow_cluster(self) -> Iterator[None]:
        """On exit, waits for the last commit, and records the rows. No client may be writing."""
        with self._standby:
            self._standby.initialize_cluster()
            self._subscribe_to_cluster()
            with repeat_in_thread(self._record, self._restart_nodes, self._generator):
                yield
            target = self._standby.nodes[0]
            execute_with_retry(
                target, f"ALTER SUBSCRIPTION standby CONNECTION '{self._get_source()}'"
            )
            self._wait_for_last_commit()
            tables = list(self._record.final_published_rows)
            self._record.standby_rows = read_published_rows(target, tables)
            self._standby.verify_data()
        shutil.rmtree(self._standby.directory / "data")

    def _wait_for_last_commit(self) -> None:
        ((lsn,),) = execute_with_retry(self._cluster.nodes[0], "SELECT pg_current_wal_lsn()::text")
        query = "SELECT applied_lsn::text, * FROM quorate.subscriptions"
        target = self._standby.nodes[0]
        try:
            wait_until(
                lambda: (
                    parse_lsn(execute_with_retry(target, query)[0][0] or "0/0") >= parse_lsn(lsn)
                ),
                f"the standby applies lsn={lsn}",
            )
        except TimeoutError as error:
            error.add_note(str(execute_with_retry(target, query)))
            raise


def check_standby(record: Record) -> Iterator[str]:
    """The subscriber ends with the published tables' rows."""
    for table, rows in record.final_published_rows.items():
        if sorted(record.standby_rows[table], key=repr) != sorted(rows, key=repr):
            yield f"{table} on the standby differs from the source"
