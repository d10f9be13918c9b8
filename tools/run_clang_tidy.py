#!/usr/bin/python3
"""Runs clang-tidy on one file of build/test, unless it has passed with the same input before.

The input is the compile command, every included file, .clang-tidy and clang-tidy's version.
"""

import hashlib
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / "build/test"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", "~/.cache")).expanduser() / "quorate-tidy"
CLANG_TIDY = "clang-tidy-19"


def list_input_paths(arguments: list[str]) -> list[Path]:
    output_index = arguments.index("-o")
    command = [
        *arguments[:output_index],
        *arguments[output_index + 2 :],
        "-M",
        "-Qunused-arguments",
    ]
    rule = subprocess.check_output(command, cwd=BUILD_DIRECTORY, text=True)
    return [BUILD_DIRECTORY / name for name in shlex.split(rule.replace("\\\n", ""))[1:]]


def compute_input_hash(source_path: Path) -> str:
    digest = hashlib.sha256(subprocess.check_output([CLANG_TIDY, "--version"]))
    digest.update((REPOSITORY_DIRECTORY / ".clang-tidy").read_bytes())
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    commands = [entry["command"] for entry in entries if Path(entry["file"]) == source_path]
    if not commands:
        sys.exit(f"error: {source_path} is not in {BUILD_DIRECTORY}/compile_commands.json")
    for command in commands:
        # Lets checkouts in different directories share results.
        digest.update(command.replace(str(REPOSITORY_DIRECTORY), "").encode())
        for path in list_input_paths(shlex.split(command)):
            digest.update(hashlib.sha256(path.read_bytes()).digest())
    return digest.hexdigest()


def main() -> int:
    source_path = Path(sys.argv[1]).resolve()
    result_path = CACHE_DIRECTORY / compute_input_hash(source_path)
    if result_path.exists():
        return 0
    exit_status = subprocess.call([CLANG_TIDY, "-p", BUILD_DIRECTORY, "--quiet", source_path])
    # A file may have been edited during the check.
    if exit_status == 0 and compute_input_hash(source_path) == result_path.name:
        CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        result_path.touch()
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
