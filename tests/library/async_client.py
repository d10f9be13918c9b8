"""A PostgreSQL client on asyncio's streams, cheap enough for thousands of logins."""

import base64
import functools
import hashlib
import hmac
import os
import struct


def send_message(writer, message_type, body):
    writer.write(message_type + struct.pack("!i", len(body) + 4) + body)


async def read_message(reader):
    message_type, size = struct.unpack("!ci", await reader.readexactly(5))
    body = await reader.readexactly(size - 4)
    if message_type == b"E":
        raise ConnectionError(next(field for field in body.split(b"\0") if field[:1] == b"C"))
    return message_type, body


async def wait_until_ready(reader):
    while (await read_message(reader))[0] != b"Z":
        pass


@functools.cache
def derive_client_key(password, salt, iteration_count):
    salted = hashlib.pbkdf2_hmac(
        "sha256", password.encode(), base64.b64decode(salt), iteration_count
    )
    return hmac.digest(salted, b"Client Key", "sha256")


async def log_in(reader, writer, password):
    send_message(writer, b"", struct.pack("!i", 196608) + b"user\0admin\0database\0quorate\0\0")
    await read_message(reader)
    first = b"n=,r=" + base64.b64encode(os.urandom(18))
    send_message(
        writer, b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first
    )
    challenge = (await read_message(reader))[1][4:]
    fields = {field[:1]: field[2:] for field in challenge.split(b",")}
    key = derive_client_key(password, fields[b"s"], int(fields[b"i"]))
    final = b"c=biws,r=" + fields[b"r"]
    signature = hmac.digest(
        hashlib.sha256(key).digest(), b",".join([first, challenge, final]), "sha256"
    )
    proof = bytes(left ^ right for left, right in zip(key, signature, strict=True))
    send_message(writer, b"p", final + b",p=" + base64.b64encode(proof))
    await wait_until_ready(reader)


async def run_query(reader, writer, query):
    send_message(writer, b"Q", query.encode() + b"\0")
    await wait_until_ready(reader)
