"""Commands for a cluster's backup repository, which is called "main"."""

import json
import subprocess
from typing import Any

from cluster import Cluster


def configure_repository(cluster: Cluster, **keys: object) -> None:
    cluster.write_configuration()
    with cluster.configuration_path.open("a") as file:
        file.write('[[repositories]]\nname = "main"\n')
        file.writelines(f'{key} = "{value}"\n' for key, value in keys.items())


def run_command(
    cluster: Cluster, *arguments: object, check: bool = True
) -> subprocess.CompletedProcess[str]:
    return cluster.run_command(*arguments, "--repository", "main", check=check)


def get_error(cluster: Cluster, *arguments: object) -> str:
    result = run_command(cluster, *arguments, check=False)
    assert result.returncode != 0
    return result.stdout + result.stderr


def list_backups(cluster: Cluster) -> Any:
    return json.loads(run_command(cluster, "backup", "list", "--json").stdout)
