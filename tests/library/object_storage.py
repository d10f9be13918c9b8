"""A SeaweedFS server on a loopback address. .ci/run installs it."""

import contextlib
import json
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import REPOSITORY_DIRECTORY, reserve_loopback_address, wait_until

PROGRAM = REPOSITORY_DIRECTORY / "build/seaweedfs/bin/weed"
CREDENTIALS = "test-key:test-secret"


def put_objects(url: str, certificate: Path) -> bool:
    """Creates a bucket, or an empty object for each number of a range such as [1-9]."""
    request = ["curl", "--disable", "--silent", "--fail", "--noproxy", "*", "--request", "PUT"]
    request += ["--aws-sigv4", "aws:amz:test:s3", "--user", CREDENTIALS]
    request += ["--cacert", str(certificate), url]
    return subprocess.call(request) == 0


def create_certificate(path: Path, host: str) -> Path:
    """Writes a self-signed certificate for the address `host`, and its key beside it."""
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
    command += ["-noenc", "-subj", f"/CN={path.stem}", "-addext", f"subjectAltName=IP:{host}"]
    command += ["-out", str(path), "-keyout", str(path.with_suffix(".key"))]
    subprocess.run(command, check=True, capture_output=True)
    return path


@contextlib.contextmanager
def run_s3_server(directory: Path) -> Iterator[tuple[str, str]]:
    """Yields the HTTPS and HTTP URLs of an empty bucket, which requires CREDENTIALS.

    The server's certificate is s3.crt in `directory`.
    """
    if not PROGRAM.exists():
        pytest.skip("SeaweedFS is not installed")
    host, reservation = reserve_loopback_address()
    credentials = dict(zip(("accessKey", "secretKey"), CREDENTIALS.split(":"), strict=True))
    identity = {"name": "test", "credentials": [credentials], "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    command = [str(PROGRAM), "server", "-dir=.", f"-ip={host}", f"-ip.bind={host}"]
    command += ["-master.telemetry=false", f"-master.telemetry.url=http://{host}:1/"]
    command += ["-master.volumeSizeLimitMB=64", "-volume.max=100", "-volume.minFreeSpace=0"]
    command += ["-master.peers=none", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]
    command += ["-filer.localSocket=filer.socket", "-s3.localSocket=s3.socket"]
    # The services also use sockets in /tmp, whose names have the port but not the address.
    first_port = random.SystemRandom().randrange(10000, 18000, 10)
    for index, service in enumerate(("s3", "master", "volume", "filer")):
        port = first_port + 2 * index
        command += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 1}"]
    certificate = create_certificate(directory / "s3.crt", host)
    command += [f"-s3.port.https={first_port + 8}", "-s3.cert.file=s3.crt", "-s3.key.file=s3.key"]
    url = f"https://{host}:{first_port + 8}/backups"
    with (
        reservation,
        subprocess.Popen(command, cwd=directory, env={"HOME": str(directory)}) as server,
    ):
        try:
            wait_until(lambda: put_objects(url, certificate), "the bucket")
            yield url, f"http://{host}:{first_port}/backups"
        finally:
            server.kill()
            for port in range(first_port, first_port + 8):
                for path in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                    path.unlink()
