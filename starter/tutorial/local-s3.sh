#!/usr/bin/env bash
# Source this file. It starts SeaweedFS on loopback with its data in ./s3, creates the bucket
# "backups", and points this shell's AWS settings at it. "kill $S3_PID" stops it.
# It takes the eight ports from S3_PORT on.

: "${S3_PORT:=9410}"
unset AWS_PROFILE AWS_SESSION_TOKEN AWS_ENDPOINT_URL_S3
export AWS_ENDPOINT_URL=http://127.0.0.1:$S3_PORT AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
export AWS_ACCESS_KEY_ID=tutorial AWS_SECRET_ACCESS_KEY=tutorial

s3_put() {
  curl -sf -m 5 -o /dev/null -X PUT --aws-sigv4 "aws:amz:$AWS_REGION:s3" \
    -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" \
    -H "Content-Type: text/plain" --data-binary "$2" "$AWS_ENDPOINT_URL/$1"
}

s3_start() {
  # 0A is the state of a socket that listens.
  if grep -sq ":$(printf %04X "$S3_PORT") [0:]* 0A" /proc/net/tcp /proc/net/tcp6; then
    echo "Port $S3_PORT is in use. Set S3_PORT to the first of eight free ports." >&2
    return 1
  fi
  mkdir -p s3
  weed server -dir="$PWD/s3" -ip=127.0.0.1 -master.telemetry=false -master.peers=none \
    -master.volumeSizeLimitMB=64 -volume.max=100 -volume.preStopSeconds=0 \
    -s3 -s3.port.iceberg=0 -s3.port="$S3_PORT" -s3.port.grpc=$((S3_PORT + 1)) \
    -master.port=$((S3_PORT + 2)) -master.port.grpc=$((S3_PORT + 3)) \
    -volume.port=$((S3_PORT + 4)) -volume.port.grpc=$((S3_PORT + 5)) \
    -filer.port=$((S3_PORT + 6)) -filer.port.grpc=$((S3_PORT + 7)) >s3/log 2>&1 &
  S3_PID=$!
  for _ in $(seq 120); do
    sleep 0.5
    kill -0 "$S3_PID" 2>/dev/null || break
    s3_put backups "" || true
    if s3_put backups/ready yes; then return 0; fi
  done
  echo "SeaweedFS has not started. See s3/log." >&2
  return 1
}

s3_start
