#!/usr/bin/env bash
# Every figure for a GPU, on the first one. It needs PyTorch, and writes its reports to target/gpu.
set -euo pipefail
cd "$(dirname "$0")/../.."
mkdir -p target/gpu

TOLLGATE_TEST_GPU=1 cargo test --release --workspace --test cuda
testing/bench/pytorch.py | tee target/gpu/pytorch.json
cargo bench --workspace --bench gpu | tee target/gpu/tollgate.json
cargo bench --workspace --bench answers | tee target/gpu/answers.json

# The server and the watcher share the GPU. False challengers always use the processor.
for workload in gpu-siege gpu-storm; do
    TOLLGATE_DEVICE=cuda cargo run --release -p tollgate-lab -- load testing/workloads/$workload.json \
        --shipped --judge-cores 2 --report target/gpu/$workload.json
done
