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


def apply_bug(source: str, name: str, bug: dict[str, str | list[str]]) -> str | None:
    """Returns None unless each original text occurs exactly once."""
    originals, mutations = (
        [text] if isinstance(text, str) else text for text in (bug["original"], bug["mutated"])
    )
    for original, mutated in zip(originals, mutations, strict=True):
        pattern = r"\s*".join(map(re.escape, "".join(original.split())))
        parts = re.split(pattern, source)
        if len(parts) != 2:
            return None
        source = mutated.replace("PLANTED", name).join(parts)
    return f'static const bool {name} = quorate::simulation::register_bug("{name}");\n' + source


def mutate_source(file: str) -> str:
    source = (DIRECTORY.parent.parent / "src" / file).read_text()
    for name, bug in BUGS.items():
        if bug["file"] == file:
            mutated_source = apply_bug(source, name, bug)
            # Only this bug's test fails, so that editing the source does not break the build.
            if mutated_source is None:
                print(f"warning: {name} does not match {file}", file=sys.stderr)
            source = mutated_source or source
    return '#include "planted_bug.h"\n' + source


if __name__ == "__main__":
    target, output_file = sys.argv[1:]
    Path(output_file).write_text(generate_cmake() if target == "cmake" else mutate_source(target))
