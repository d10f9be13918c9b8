"""The program's version tells it from the earlier releases."""

from cluster import run_program
from release_upgrades import get_old_binary_directory


def read_version(program):
    return [int(part) for part in run_program(program, "--version").stdout.split()[-1].split(".")]


def test_version_is_later_than_that_of_earlier_releases():
    paths = get_old_binary_directory().parent.glob("release-[0-9]*/quorate")
    assert read_version("quorate") > max(read_version(path) for path in paths)
