"""Generates mutated copies of production sources from planted_bugs.toml.

Usage:
  plant_bugs.py cmake OUTPUT_FILE    writes the list of mutated files and one test per bug
  plant_bugs.py FILE OUTPUT_FILE     writes the mutated copy of src/FILE
"""

import re
import sys
import tomllib
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
BUGS = tomllib.loads((DIRECTORY / "planted_bugs.toml").read_text())


def generate_cmake() -> str:
    files = " ".join(sorted({bug["file"] for bug in BUGS.values()}))
    return f"set(mutated_files {files})\n" + "".join(
        f"add_planted_bug_test({name} {bug['scenario']} {bug['expected']})\n"
        for name, bug in BUGS.items()
    )


def mutate_source(file: str) -> str:
    source = (DIRECTORY.parent.parent / "src" / file).read_text()
    preamble = '#include "planted_bug.h"\n'
    for name, bug in BUGS.items():
        if bug["file"] != file:
            continue
        pattern = r"\s*".join(map(re.escape, "".join(bug["original"].split())))
        matches = list(re.finditer(pattern, source))
        if len(matches) != 1:
            # Only this bug's test fails, so that editing the source never breaks the build.
            print(f"warning: {name} matches {len(matches)} times in {file}", file=sys.stderr)
            continue
        preamble += f'static const bool {name} = quorate::simulation::register_bug("{name}");\n'
        start, end = matches[0].span()
        source = source[:start] + bug["mutated"].replace("PLANTED", name) + source[end:]
    return preamble + source


if __name__ == "__main__":
    target, output_file = sys.argv[1:]
    Path(output_file).write_text(generate_cmake() if target == "cmake" else mutate_source(target))
