"""Builds libraries for LD_PRELOAD."""

import subprocess


def compile_library(source, library_path, **macros):
    """Compiles the C code in source, with each of macros defined as a string."""
    definitions = [f'-D{name}="{value}"' for name, value in macros.items()]
    command = ["cc", "-shared", "-fPIC", *definitions, "-o", library_path, "-xc", "-"]
    subprocess.run(command, input=source, text=True, check=True)
