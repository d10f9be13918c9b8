"""The Debian package and `cmake --install`."""

import os
import pwd
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from cluster import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, reserve_loopback_address


def install_with_cmake(root):
    subprocess.run(["cmake", "--install", BINARY_DIRECTORY, "--prefix", root / "usr"], check=True)


def extract_package(root):
    configuration = BINARY_DIRECTORY / "CPackConfig.cmake"
    subprocess.run(["cpack", "-G", "DEB", "--config", configuration, "-B", root], check=True)
    [package] = root.glob("quorate_*.deb")
    dependencies = subprocess.check_output(["dpkg-deb", "--field", package, "Depends"], text=True)
    assert "libpq5" in dependencies
    subprocess.run(["dpkg-deb", "--extract", package, root], check=True)


@pytest.fixture
def root():
    """A directory outside the checkout that other users can enter."""
    with tempfile.TemporaryDirectory() as directory:
        yield Path(directory)


@pytest.mark.parametrize("install", [install_with_cmake, extract_package])
def test_installed_programs_run_the_benchmark_without_root(root, install):
    install(root)
    root.chmod(0o755)
    for path in [
        "lib/systemd/system/quorate@.service",
        "share/doc/quorate/examples/quorate.toml",
        "share/doc/quorate/CHANGELOG.md",
        "share/doc/quorate/NOTICE",
    ]:
        assert (root / "usr" / path).is_file()
    [manual] = root.glob("usr/share/man/man1/quorate.1*")
    page = subprocess.run(["man", "--warnings", "-l", manual], capture_output=True, text=True)
    assert "certs create" in page.stdout and page.stderr == ""

    working_directory = root / "work"
    working_directory.mkdir()
    identity = {}
    if os.geteuid() == 0:
        nobody = pwd.getpwnam("nobody")
        identity = {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": []}
        shutil.chown(working_directory, nobody.pw_uid)

    def run_installed(command):
        environment = {"PATH": str(root / "usr/bin")}
        arguments = [*command.split(), "--directory", "cluster"]
        subprocess.run(arguments, cwd=working_directory, env=environment, check=True, **identity)

    host, reservation = reserve_loopback_address()
    try:
        run_installed(f"quorate dev up --host {host} --base-port 18600 --set memory_budget=512MiB")
        run_installed(
            "quorate-bench evening-sort --rate 300 --parcels 5000 --connections 20 --duration 2 "
            "--warmup 0"
        )
    finally:
        run_installed("quorate dev down")
        reservation.close()


@pytest.mark.parametrize("name", ["quorate", "quorate-archive"])
def test_systemd_accepts_the_unit(tmp_path, name):
    text = (REPOSITORY_DIRECTORY / f"packaging/{name}@.service").read_text()
    unit = tmp_path / f"{name}@east-1.service"
    unit.write_text(text.replace("ExecStart=", f"ExecStart={BINARY_DIRECTORY}/"))
    command = ["systemd-analyze", "verify", "--man=no", "--recursive-errors=no", unit]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0 and "quorate" not in result.stderr, result.stderr
