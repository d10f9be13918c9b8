"""With CI=true, a test that lacks root, a tool or a release fails instead of being skipped."""

import os
import subprocess
import sys

import pytest
from cluster import REPOSITORY_DIRECTORY

# Runs the project's own tests as if the user were not root, and no earlier release existed.
SCRIPT = """
import os, pathlib, sys, pytest, cluster
os.geteuid = lambda: 1
cluster.REPOSITORY_DIRECTORY = pathlib.Path(sys.argv[1])
pytest.main(["-q", "--tb=no", "-p", "no:cacheprovider", "--basetemp", *sys.argv[1:]])
"""


@pytest.mark.parametrize(
    "paths",
    [
        ["tests/cluster/faults/test_disk_faults.py", "tests/cluster/faults/test_network_faults.py"],
        [
            "tests/cluster/promises/test_promises.py",
            "tests/cluster/promises/test_promise_upgrade.py",
        ],
        [
            "tests/cluster/tooling/test_emulator.py",
            "tests/cluster/upgrades/test_mixed_release_names.py",
        ],
    ],
    ids=["faults", "promises", "emulator_and_release"],
)
@pytest.mark.parametrize("ci_value", ["true", ""], ids=["ci", "control"])
def test_skipped_fault_test_fails_only_in_ci(tmp_path, paths, ci_value):
    environment = os.environ | {"CI": ci_value, "PYTHONPATH": "tests/library"}
    command = [sys.executable, "-c", SCRIPT, tmp_path, *paths]
    output = subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY, env=environment, text=True)
    summary = output.splitlines()[-1]
    assert ("skipped" in summary) == (not ci_value), output
    assert ("error" in summary or "failed" in summary) == bool(ci_value), output
