"""The program's version tells it from the earlier releases."""

from cluster import get_release_directory, run_program


def read_version(program):
    return [int(part) for part in run_program(program, "--version").stdout.split()[-1].split(".")]


def test_version_is_later_than_that_of_earlier_releases():
    paths = get_release_directory(1).parent.glob("release-[0-9]*/quorate")
    assert read_version("quorate") > max(read_version(path) for path in paths)
