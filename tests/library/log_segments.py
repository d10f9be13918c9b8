"""Reads the segment files of docs/formats/log.md."""

SECTOR_SIZE = 512
SECTOR_PAYLOAD_SIZE = 500


def read_segment_payload(path):
    contents = path.read_bytes()
    offsets = range(0, len(contents), SECTOR_SIZE)
    return b"".join(contents[offset : offset + SECTOR_PAYLOAD_SIZE] for offset in offsets)


def to_file_offset(payload_offset):
    sector_index, offset = divmod(payload_offset, SECTOR_PAYLOAD_SIZE)
    return sector_index * SECTOR_SIZE + offset
