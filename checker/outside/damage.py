"""Damages the data of a node that is not running. Each function returns what it did."""

import random
from pathlib import Path


def data_files(disk: Path) -> list[Path]:
    return sorted(path for path in (disk / "data").rglob("*") if path.is_file())


def harm(kind: str, disk: Path, draw: random.Random) -> list[str]:
    """Harms half of the files."""
    files = data_files(disk)
    action = {"flipped-bits": flip_bit, "missing-files": remove}[kind]
    return [action(path, draw) for path in draw.sample(files, (len(files) + 1) // 2)]


def flip_bit(path: Path, draw: random.Random) -> str:
    """Passes over the zeros at the end, which may only be room for more."""
    with path.open("r+b") as file:
        written = file.read().rstrip(b"\0")
        if not written:
            return f"{path} is empty"
        position, bit = draw.randrange(len(written)), draw.randrange(8)
        file.seek(position)
        file.write(bytes([written[position] ^ 1 << bit]))
    return f"flipped bit {bit} of byte {position} of {len(written)} in {path}"


def remove(path: Path, _: random.Random) -> str:
    path.unlink()
    return f"removed {path}"
