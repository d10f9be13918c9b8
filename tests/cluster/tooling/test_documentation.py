"""The manual agrees with the programs."""

import re
import subprocess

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
    assert keys - {"nodes", "client_rules", "repositories"} == set(
        re.findall(r"^\| `(\w+)` \|", manual, re.MULTILINE)
    )


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_relative_links_resolve():
    broken_links = []
    for path in [*REPOSITORY_DIRECTORY.glob("*.md"), *DOCS_DIRECTORY.rglob("*.md")]:
        for name, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", path.read_text()):
            target = path.parent / name if name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{path.name}: {name}#{anchor}")
    assert broken_links == []


def test_named_source_files_exist():
    text = "".join(path.read_text() for path in DOCS_DIRECTORY.rglob("*.md"))
    names = set(re.findall(r"(?<![\w/])(?:src|tests|tools|packaging|examples)/[\w./-]*\w", text))
    assert [name for name in names if not (REPOSITORY_DIRECTORY / name).exists()] == []


def test_journal_index_lists_every_entry():
    directory = REPOSITORY_DIRECTORY / "journal"
    listed_names = set(re.findall(r"\]\(([\w.-]+\.md)\)", (directory / "README.md").read_text()))
    assert listed_names == {path.name for path in directory.glob("*.md")} - {"README.md"}
