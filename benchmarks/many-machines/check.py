#!/usr/bin/env python3
"""Compares every batch that a run's readers had with the plain loop's, and exits as 'takt bench --check' does."""
import argparse
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("takt", help="the start script")
    parser.add_argument("files", nargs="+", type=Path, help="what machine.py has packed; the readers' are enough")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        for number, file in enumerate(options.files):
            with tarfile.open(file) as archive:
                if "recording.json" in archive.getnames() and (recording := archive.extractfile("recording.json")):
                    Path(folder, f"{number}.json").write_bytes(recording.read())
        return subprocess.run([options.takt, "bench", "--check", *Path(folder).iterdir()]).returncode


if __name__ == "__main__":
    sys.exit(main())
