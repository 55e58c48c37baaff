"""Trains boosted trees on the labeler's examples, and writes them as ONNX.

Usage: train.py FOLDER_OF_PARQUET MODEL.onnx
"""

import sys
from pathlib import Path

import pyarrow.parquet
from skl2onnx import to_onnx
from skl2onnx.common.data_types import FloatTensorType
from sklearn.ensemble import GradientBoostingClassifier


def main(folder: str, model: str) -> None:
    examples = pyarrow.parquet.read_table(folder).sort_by("id").to_pydict()
    features, labels = examples["features"], [int(fraud) for fraud in examples["fraud"]]
    trees = GradientBoostingClassifier(n_estimators=50, random_state=0).fit(features, labels)
    inputs = [("features", FloatTensorType([None, len(features[0])]))]
    onnx = to_onnx(trees, initial_types=inputs, options={"zipmap": False}, target_opset={"": 15, "ai.onnx.ml": 1})
    Path(model).write_bytes(onnx.SerializeToString())
    print(f"Trained on {len(labels)} examples, of which {sum(labels)} are fraud.")


if __name__ == "__main__":
    main(*sys.argv[1:])
