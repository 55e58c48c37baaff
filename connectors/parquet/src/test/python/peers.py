"""Writes and reads Parquet files with PyArrow and DuckDB, for the tests beside this folder.

peers.py write FOLDER    makes the golden files that src/test/resources/takt/parquet has
peers.py read FOLDER     prints a sink's types and rows as each of the two sees them
"""

import sys
import uuid
from datetime import date, datetime, timezone
from decimal import Decimal
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 60


def payments() -> pa.Table:
    """What ParquetSourceTest.payment gives."""
    all_ = range(ROWS)
    return pa.table(
        {
            "id": pa.array(all_, pa.int64()),
            "Card Name": [None if i % 7 == 0 else f"ü{i % 5}" for i in all_],
            "ignored": pa.array([b"x"] * ROWS),
            "ok": [i % 3 == 0 for i in all_],
            "score": pa.array([i / 4 for i in all_], pa.float32()),
            "amount": pa.array([Decimal(i - 30) / 100 for i in all_], pa.decimal128(9, 2)),
            "at": pa.array([i * 1000 - 5000 for i in all_], pa.timestamp("us", "UTC")),
            "features": [
                None if i % 9 == 0 else [None if j == 2 else j + 0.5 for j in range(i % 4)]
                for i in all_
            ],
            "counts": pa.array(
                [[(f"k{j}", i) for j in range(i % 3)] for i in all_],
                pa.map_(pa.string(), pa.int32()),
            ),
            "visits": pa.array(
                [
                    [{"shop": j, "items": [f"i{k}" for k in range(j)]} for j in range(i % 4)]
                    for i in all_
                ],
                pa.list_(pa.struct([("shop", pa.int32()), ("items", pa.list_(pa.string()))])),
            ),
        }
    )


def write(folder: Path) -> None:
    table = payments()
    small = {"row_group_size": 25, "store_schema": False, "write_statistics": False}
    pq.write_table(table, folder / "pyarrow-default.parquet")
    pq.write_table(
        table,
        folder / "pyarrow-v2-zstd.parquet",
        compression="zstd",
        data_page_version="2.0",
        data_page_size=40,
        write_batch_size=7,
        write_page_checksum=True,
        store_decimal_as_integer=True,
        **small,
    )
    pq.write_table(
        table,
        folder / "pyarrow-delta.parquet",
        compression="none",
        use_dictionary=False,
        column_encoding={
            "id": "DELTA_BINARY_PACKED",
            "Card Name": "DELTA_BYTE_ARRAY",
            "score": "BYTE_STREAM_SPLIT",
            "ok": "RLE",
        },
        **small,
    )
    pq.write_table(
        table,
        folder / "pyarrow-spark-gzip.parquet",
        compression="gzip",
        use_deprecated_int96_timestamps=True,
        use_compliant_nested_type=False,
    )
    pq.write_table(table, folder / "pyarrow-lz4.parquet", compression="lz4")
    pq.write_table(table.slice(0, 0), folder / "no-rows.parquet")
    pq.write_table(table.select(["id"]), folder / "brotli.parquet", compression="brotli")
    for name, options in ("default", ""), ("v2", "(parquet_version v2, compression uncompressed)"):
        rows = f"from '{folder}/pyarrow-default.parquet'"
        duckdb.sql(f"copy ({rows}) to '{folder}/duckdb-{name}.parquet' {options}")
    edges = pa.table(
        {
            "u32": pa.array([1, 2**32 - 1], pa.uint32()),
            "u64": pa.array([1, 2**64 - 1], pa.uint64()),
            "big": pa.array([1, 2**53 + 1], pa.int64()),
            "naive": pa.array([datetime(2025, 1, 2)] * 2, pa.timestamp("us")),
            "nanos": pa.array([1, -1], pa.timestamp("ns", "UTC")),
            "millis": pa.array(
                [datetime(1970, 1, 1, 0, 0, 1, tzinfo=timezone.utc)] * 2, pa.timestamp("ms", "UTC")
            ),
            "day": [date(1970, 1, 3)] * 2,
            "uuid": pa.array([uuid.UUID(int=255).bytes] * 2, pa.uuid()),
            "nothing": pa.nulls(2),
            "by_number": pa.array([[(7, "a")], []], pa.map_(pa.int64(), pa.string())),
        }
    )
    pq.write_table(edges, folder / "edges.parquet", store_schema=False)


def read(folder: Path) -> None:
    table = pq.read_table(folder, page_checksum_verification=True)
    print(", ".join(f"{field.name} {field.type}" for field in table.schema))
    for row in table.to_pylist():
        print(" | ".join(str(value) for value in row.values()))
    rows = duckdb.sql(f"from '{folder}/*.parquet'")
    print(", ".join(str(type_) for type_ in rows.types))
    for row in rows.select("columns(*)::varchar").fetchall():
        print(" | ".join(str(value) for value in row))


if __name__ == "__main__":
    {"write": write, "read": read}[sys.argv[1]](Path(sys.argv[2]))
