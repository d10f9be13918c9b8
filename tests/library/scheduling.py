"""A pytest plugin that orders the tests and assigns them to parallel workers.

With `--dist loadgroup`, a worker runs all tests of one group. `--record-durations` rewrites the
durations that decide the order.
"""

import collections
import fcntl
import json
import os
from collections.abc import Iterator
from dataclasses import dataclass, field

import pytest
from cluster import REPOSITORY_DIRECTORY

DURATIONS_PATH = REPOSITORY_DIRECTORY / "tests/durations.json"
# Tests and the background builds of .ci/run lock it in shared mode, exclusive tests alone.
EXCLUSIVE_LOCK_PATH = REPOSITORY_DIRECTORY / "build/exclusive.lock"

_DEFAULT_SECONDS = 1
_MIN_RECORDED_SECONDS = 5
_MAX_MODULE_GROUP_SECONDS = 30
_WORKERS_PER_INTENSIVE_TEST = 6


@dataclass
class Group:
    items: list[pytest.Item] = field(default_factory=list)
    seconds: float = 0


def uses_module_fixture(item: pytest.Item) -> bool:
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope == "module" for overrides in definitions)


def build_groups(items: list[pytest.Item], worker_count: int) -> list[Group]:
    """Returns the groups in the order of their start: longest first, and exclusive tests last."""
    durations = json.loads(DURATIONS_PATH.read_text())
    exclusive_group = Group()
    intensive_group_count = max(worker_count // _WORKERS_PER_INTENSIVE_TEST, 1)
    intensive_groups = [Group() for _ in range(intensive_group_count)]
    groups = list(intensive_groups)
    open_group_by_module = {}
    for item in items:
        seconds = durations.get(item.nodeid, _DEFAULT_SECONDS)
        if item.get_closest_marker("exclusive"):
            group = exclusive_group
        elif item.get_closest_marker("resource_intensive"):
            group = min(intensive_groups, key=lambda group: group.seconds)
        elif uses_module_fixture(item):
            group = open_group_by_module.get(item.path)
            if group is None or group.seconds + seconds > _MAX_MODULE_GROUP_SECONDS:
                groups.append(group := Group())
                open_group_by_module[item.path] = group
        else:
            groups.append(group := Group())
        group.items.append(item)
        group.seconds += seconds
    return [*sorted(groups, key=lambda group: -group.seconds), exclusive_group]


# pytest-xdist's own hook reads the markers.
@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if not hasattr(config, "workerinput"):
        return
    groups = build_groups(items, config.workerinput["workercount"])
    items[:] = [item for group in groups for item in group.items]
    for index, group in enumerate(groups):
        for item in group.items:
            item.add_marker(pytest.mark.xdist_group(str(index)))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Iterator[None]:
    """Makes a test that is marked `exclusive` wait until no other test or build is running."""
    if not hasattr(item.config, "workerinput"):
        yield
        return
    with EXCLUSIVE_LOCK_PATH.open("a") as lock_file:
        is_exclusive = item.get_closest_marker("exclusive") is not None
        fcntl.flock(lock_file, fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH)
        if is_exclusive:
            os.sync()
        yield
        # Forked children may share the descriptor, so closing it is not enough.
        fcntl.flock(lock_file, fcntl.LOCK_UN)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help=f"rewrite {DURATIONS_PATH}")


def pytest_terminal_summary(terminalreporter, config: pytest.Config) -> None:
    if not config.getoption("record_durations"):
        return
    seconds_by_test = collections.Counter()
    for reports in terminalreporter.stats.values():
        for report in reports:
            if isinstance(report, pytest.TestReport):
                seconds_by_test[report.nodeid.rpartition("@")[0]] += report.duration
    durations = {
        name: round(seconds)
        for name, seconds in sorted(seconds_by_test.items())
        if seconds >= _MIN_RECORDED_SECONDS
    }
    DURATIONS_PATH.write_text(json.dumps(durations, indent=0) + "\n")
