#!/usr/bin/env bash
# Builds ethrex from its crates into target/conformance, which takes some minutes and 2 GB.
# It needs micromamba, for a RocksDB that is already compiled.
set -euo pipefail

cd "$(dirname "$0")"
out=$PWD/../../target/conformance
command -v micromamba >/dev/null || { echo "This needs micromamba on PATH." >&2; exit 1; }
[[ -e $out/rocksdb/lib/librocksdb.so ]] || micromamba create -qy -p "$out/rocksdb" -c conda-forge rocksdb=10.10.1 libclang
ROCKSDB_LIB_DIR=$out/rocksdb/lib LIBCLANG_PATH=$out/rocksdb/lib BINDGEN_EXTRA_CLANG_ARGS=-I$(cc -print-file-name=include) \
    cargo build --locked --release --manifest-path ethrex-node/Cargo.toml --target-dir "$out"
