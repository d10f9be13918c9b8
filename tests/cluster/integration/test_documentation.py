"""The manual agrees with the programs."""

import re
import subprocess

import pytest
from cluster import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, reserve_loopback_address, run_program

DOCS_DIRECTORY = REPOSITORY_DIRECTORY / "docs"


def test_getting_started_commands_work(tmp_path):
    text = (DOCS_DIRECTORY / "getting-started.md").read_text()
    lines = "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL)).splitlines()
    script = "\n".join(line for line in lines if not line.startswith("make "))
    host, reservation = reserve_loopback_address()
    script = script.replace("127.0.0.1", host).replace("$PWD/build/release", str(BINARY_DIRECTORY))
    script = script.replace("dev up", f"dev up --host {host} --set memory_budget=512MiB")
    try:
        output = subprocess.check_output(["bash", "-ec", script], cwd=tmp_path)
    finally:
        run_program("quorate", "dev", "down", "--directory", tmp_path / "cluster")
        reservation.close()
    assert b"1 | received" in output and b"All 5 nodes agree" in output


def test_every_configuration_key_is_documented(tmp_path):
    path = tmp_path / "quorate.toml"
    text = (REPOSITORY_DIRECTORY / "examples/quorate.toml").read_text()
    keys = set()
    for invalid_text in ("unknown = 1\n" + text, text + "unknown = 1\n"):
        path.write_text(invalid_text)
        message = run_program("quorate", "config", "check", "--config", path, check=False).stderr
        keys.update(message.strip().split("expected one of ")[1].split(", "))
    manual = (DOCS_DIRECTORY / "configuration.md").read_text()
    assert keys - {"nodes"} == set(re.findall(r"^\| `(\w+)` \|", manual, re.MULTILINE))


def get_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_relative_links_resolve():
    paths = [*REPOSITORY_DIRECTORY.glob("*.md"), *DOCS_DIRECTORY.rglob("*.md")]
    for path in [*paths, *REPOSITORY_DIRECTORY.glob("journal/*.md")]:
        for target, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", path.read_text()):
            target_path = path.parent / target if target else path
            assert target_path.exists(), f"{path} links to {target}"
            assert not anchor or anchor in get_anchors(target_path), f"{path}: {target}#{anchor}"


@pytest.mark.parametrize(
    ("index_name", "directory_name"),
    [
        ("README.md", "docs"),
        ("docs/formats/README.md", "docs/formats"),
        ("journal/README.md", "journal"),
    ],
)
def test_index_lists_every_page(index_name, directory_name):
    index_path = REPOSITORY_DIRECTORY / index_name
    targets = re.findall(r"\]\(([\w./-]+)\)", index_path.read_text())
    listed_paths = {index_path, *(index_path.parent / target for target in targets)}
    assert set((REPOSITORY_DIRECTORY / directory_name).glob("*.md")) - listed_paths == set()


def test_every_documented_metric_is_exported(cluster):
    text = "".join(path.read_text() for path in DOCS_DIRECTORY.glob("*.md"))
    _, metrics = cluster.nodes[0].fetch_http("/metrics")
    exported_names = set(re.findall(r"^# TYPE (\w+)", metrics, re.MULTILINE))
    assert set(re.findall(r"`(quorate_\w+)`", text)) - exported_names == set()
